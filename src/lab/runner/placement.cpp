#include "lab/runner/placement.hpp"

#include <fmt/core.h>
#include <netdb.h>

#include <algorithm>
#include <charconv>
#include <sstream>

#include "common/input/input_error.hpp"
#include "common/input/text_file.hpp"
#include "runtime/base/socket_address.hpp"

namespace plantain {
namespace {

constexpr std::uint8_t kFirstBlock = 100;
constexpr std::uint8_t kLastBlock = 254;
constexpr std::size_t kPortsPerRouter = 3;
constexpr unsigned kMostCores = 4096;
constexpr unsigned kMostMbit = 1'000'000;

UdpSocket claim_loopback_block() {
  for (std::uint8_t block = kFirstBlock;; ++block) {
    try {
      return UdpSocket({{IpFamily::kV4, {127, block, 0, 0}}, kFirstLabPort});
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::address_in_use || block == kLastBlock) throw;
    }
  }
}

// Whether `word` is KEY=N, for a key that was not given before.
bool read_capacity(std::string_view word, std::string_view key, unsigned most,
                   std::optional<unsigned>& value) {
  if (value || !word.starts_with(key)) return false;
  unsigned number = 0;
  const auto [end, error] = std::from_chars(word.begin() + key.size(), word.end(), number);
  if (end == word.end() && number >= 1 && number <= most) value = number;
  return value.has_value();
}

// ADDRESS, NAME, or either with :PORT.
std::optional<Endpoint> find_host(const std::string& word) {
  if (const auto address = IpAddress::parse(word)) return Endpoint{*address, kFirstLabPort};
  if (const auto endpoint = Endpoint::parse(word)) return endpoint;
  const std::string name = word.substr(0, word.find(':'));
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '.';
  };
  auto found = name == word ? Endpoint{.port = kFirstLabPort}
                            : Endpoint::parse("192.0.2.0" + word.substr(name.size()));
  const addrinfo wanted{.ai_family = AF_INET};
  addrinfo* answers = nullptr;
  if (!found || std::isalpha(static_cast<unsigned char>(word[0])) == 0 ||
      !std::ranges::all_of(name, is_plain) || getaddrinfo(name.c_str(), nullptr, &wanted, &answers) != 0)
    return std::nullopt;
  found->address = to_endpoint({.any = *answers->ai_addr}).address;
  freeaddrinfo(answers);
  return found;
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
    const auto first = find_host(word);
    if (!first)
      throw InputError(file, number,
                       in_quotes(word) + " is no IP address or known name, with or without :PORT");
    if (!hosts.empty() && is_loopback(hosts.front().first.address) != is_loopback(first->address))
      throw InputError(file, number,
                       "either this host or the first is on loopback, where the other cannot reach it");
    LabHost host{*first};
    while (words >> word) {
      if (read_capacity(word, "cores=", kMostCores, host.cores) ||
          read_capacity(word, "mbit=", kMostMbit, host.mbit))
        continue;
      throw InputError(file, number,
                       fmt::format("write one host a line, and after it only cores=1 to {} and mbit=1 to {}",
                                   kMostCores, kMostMbit));
    }
    if (std::any_of(hosts.begin(), hosts.end(), [&](const LabHost& other) { return other.first == *first; }))
      throw InputError(file, number, "this host is listed twice");
    if (!hosts.empty() && hosts.front().cores.has_value() != host.cores.has_value())
      throw InputError(file, number, "give cores= for every host or for none");
    hosts.push_back(host);
  }
  if (hosts.empty()) throw InputError(file, "it lists no host");
  return hosts;
}

HostPlan plan_hosts(const Scenario& scenario, const std::vector<LabHost>& hosts) {
  std::vector<HostCapacity> capacities;
  capacities.reserve(hosts.size());
  for (const LabHost& host : hosts) capacities.push_back({host.cores.value_or(1), host.mbit});
  const ExpectedLoad load = expected_load(scenario);
  HostPlan plan{assign_hosts(scenario.topology, load, capacities)};
  plan.demands = demands_of(plan.host_of, scenario.topology, load, hosts.size());
  for (std::size_t host = 0; host < hosts.size(); ++host) {
    const auto compare = [&](double needs, std::optional<unsigned> has, std::string_view unit) {
      if (has && needs > *has)
        plan.excesses.push_back(
            fmt::format("host {} is expected to need {:.1f} {}, and has {}", host, needs, unit, *has));
    };
    compare(plan.demands[host].cores(), hosts[host].cores, "cores");
    compare(plan.demands[host].mbit(), hosts[host].mbit, "Mbit/s");
    const std::size_t end = hosts[host].first.port + kPortsPerRouter * plan.demands[host].routers + 1;
    if (end > UINT16_MAX)
      plan.excesses.push_back(fmt::format("host {} has too few ports for its routers", host));
    for (std::size_t other = 0; other < hosts.size(); ++other) {
      const Endpoint& next = hosts[other].first;
      if (next.address == hosts[host].first.address && hosts[host].first.port < next.port && next.port < end)
        plan.excesses.push_back(fmt::format("host {}'s ports run into those of host {}", host, other));
    }
  }
  return plan;
}

Placement::Placement(const Scenario& scenario, const std::vector<LabHost>& hosts, std::size_t own_index)
    : claim_(claim_loopback_block()),
      block_(claim_.local_endpoint().address.bytes[1]),
      own_index_(own_index),
      plan_(hosts.empty() ? HostPlan{HostOfRouter(scenario.topology.routers().size())}
                          : plan_hosts(scenario, hosts)) {
  std::vector<LabHost> next = hosts;
  for (RouterIndex router = 0; router < plan_.host_of.size(); ++router) {
    if (is_local(router)) local_.push_back(router);
    if (hosts.empty()) {
      listen_.push_back(on_loopback(router, kFirstLabPort));
      continue;
    }
    Endpoint& address = next[plan_.host_of[router]].first;
    if (address.port + kPortsPerRouter > UINT16_MAX) {
      throw InputError(fmt::format("host {} has too few ports for its routers",
                                   to_string(hosts[plan_.host_of[router]].first)));
    }
    listen_.push_back(address);
    address.port += kPortsPerRouter;
  }
  for (const LabHost& host : next) pulse_ports_.push_back(host.first);
}

Endpoint Placement::on_loopback(RouterIndex router, std::uint16_t port) const {
  const std::uint16_t id = raw(router_id(router));
  return {{IpFamily::kV4, {127, block_, static_cast<std::uint8_t>(id >> 8), static_cast<std::uint8_t>(id)}},
          port};
}

}  // namespace plantain
