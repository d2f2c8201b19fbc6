#include "lab/placement.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <sstream>

#include "input/input_error.hpp"
#include "input/text_file.hpp"

namespace plantain {
namespace {

constexpr std::uint8_t kFirstBlock = 100;
constexpr std::uint8_t kLastBlock = 254;
constexpr std::size_t kPortsPerRouter = 3;
constexpr std::string_view kCoresKey = "cores=";
constexpr unsigned kMostCores = 4096;

UdpSocket claim_loopback_block() {
  for (std::uint8_t block = kFirstBlock;; ++block) {
    try {
      return UdpSocket({{IpFamily::kV4, {127, block, 0, 0}}, kFirstLabPort});
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::address_in_use || block == kLastBlock) throw;
    }
  }
}

std::optional<unsigned> parse_cores(std::string_view word) {
  if (!word.starts_with(kCoresKey)) return std::nullopt;
  unsigned cores = 0;
  const auto [end, error] = std::from_chars(word.begin() + kCoresKey.size(), word.end(), cores);
  return end == word.end() && cores >= 1 && cores <= kMostCores ? std::optional(cores) : std::nullopt;
}

HostOfRouter place(const Scenario& scenario, const std::vector<LabHost>& hosts) {
  if (hosts.size() <= 1) return HostOfRouter(scenario.topology.routers().size());
  std::vector<unsigned> cores(hosts.size());
  std::transform(hosts.begin(), hosts.end(), cores.begin(),
                 [](const LabHost& host) { return host.cores.value_or(1); });
  return assign_hosts(scenario.topology, expected_load(scenario), cores);
}

}  // namespace

std::vector<LabHost> load_hosts(const std::filesystem::path& file) {
  std::istringstream lines(read_text_file(file, kMebibyte));
  std::vector<LabHost> hosts;
  std::size_t number = 0;
  for (std::string line; std::getline(lines, line);) {
    ++number;
    std::istringstream words(line.substr(0, line.find('#')));
    std::string word;
    if (!(words >> word)) continue;
    const auto address = IpAddress::parse(word);
    const auto first = address ? Endpoint{*address, kFirstLabPort} : Endpoint::parse(word);
    if (!first)
      throw InputError(file, number, in_quotes(word) + " is neither an IP address nor ADDRESS:PORT");
    const bool has_more = static_cast<bool>(words >> word);
    const LabHost host{*first, has_more ? parse_cores(word) : std::nullopt};
    if (has_more && (!host.cores || words >> word)) {
      throw InputError(file, number,
                       fmt::format("write one host a line, and after it only cores=1 to {}", kMostCores));
    }
    if (std::any_of(hosts.begin(), hosts.end(), [&](const LabHost& other) { return other.first == *first; }))
      throw InputError(file, number, "this host is listed twice");
    if (!hosts.empty() && hosts.front().cores.has_value() != has_more)
      throw InputError(file, number, "give cores= for every host or for none");
    hosts.push_back(host);
  }
  if (hosts.empty()) throw InputError(file, "it lists no host");
  return hosts;
}

Placement::Placement(const Scenario& scenario, const std::vector<LabHost>& hosts, std::size_t own_index)
    : claim_(claim_loopback_block()),
      block_(claim_.local_endpoint().address.bytes[1]),
      own_index_(own_index),
      host_of_(place(scenario, hosts)) {
  std::vector<LabHost> next = hosts;
  for (RouterIndex router = 0; router < host_of_.size(); ++router) {
    if (is_local(router)) local_.push_back(router);
    if (hosts.empty()) {
      listen_.push_back(on_loopback(router, kFirstLabPort));
      continue;
    }
    Endpoint& address = next[host_of_[router]].first;
    if (address.port + kPortsPerRouter > UINT16_MAX) {
      throw InputError(
          fmt::format("host {} has too few ports for its routers", to_string(hosts[host_of_[router]].first)));
    }
    listen_.push_back(address);
    address.port += kPortsPerRouter;
  }
}

Endpoint Placement::on_loopback(RouterIndex router, std::uint16_t port) const {
  const std::uint16_t id = raw(router_id(router));
  return {{IpFamily::kV4, {127, block_, static_cast<std::uint8_t>(id >> 8), static_cast<std::uint8_t>(id)}},
          port};
}

}  // namespace plantain
