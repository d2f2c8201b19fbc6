#include "lab/runner/customer_host.hpp"

#include <fmt/format.h>

#include "lab/runner/child_process.hpp"
#include "lab/scenario/network_state.hpp"

namespace plantain {
namespace {

void run_ip(std::vector<std::string> words, const std::filesystem::path& log) {
  words.insert(words.begin(), "ip");
  const std::string ending = ChildProcess::execute(words, log).reap(ChildProcess::Wait::kYes).value_or("");
  if (ending.empty()) return;
  throw std::runtime_error(fmt::format("`{}` {} (hosts need root and iproute2): {}", fmt::join(words, " "),
                                       ending, last_line(log)));
}

}  // namespace

CustomerHost::CustomerHost(std::string name, RouterIndex router, std::filesystem::path log)
    : name_(std::move(name)), router_(router), log_(std::move(log)) {
  run_ip({"netns", "add", name_}, log_);
}

CustomerHost::~CustomerHost() {
  try {
    remove_namespace(name_, log_);
  } catch (const std::exception& error) {
    std::fputs(error.what(), stderr);
  }
}

IpAddress CustomerHost::address(IpFamily family) const {
  IpAddress address = lab_prefix(router_, family).address;
  address.bytes[address.bits() / 8 - 1] = 1;
  return address;
}

void CustomerHost::attach(const std::string& device) const {
  run_ip({"link", "set", device, "netns", name_}, log_);
  run_ip({"-n", name_, "link", "set", "lo", "up"}, log_);
  run_ip({"-n", name_, "link", "set", device, "up"}, log_);
  // Each address's prefix covers the whole lab, so it is also the route to every other host.
  run_ip({"-n", name_, "address", "add", to_string(address(IpFamily::kV4)) + "/8", "dev", device}, log_);
  run_ip({"-n", name_, "address", "add", to_string(address(IpFamily::kV6)) + "/32", "dev", device, "nodad"},
         log_);
}

void remove_namespace(const std::string& name, const std::filesystem::path& log) {
  ChildProcess::execute({"ip", "netns", "delete", name}, log).reap(ChildProcess::Wait::kYes);
}

}  // namespace plantain
