#include "tools/provision/host_clashes.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "common/input/input_error.hpp"
#include "core/wire/datagram.hpp"

namespace plantain {
namespace {

enum class Kind { kUdp, kTcp, kPath, kDevice };

struct Claim {
  Kind kind;
  Endpoint socket;
  std::string name;     // Of a path or a device.
  std::string setting;  // For messages.
};

std::string host_of(const ConfigFile& file) {
  const IpAddress& address = file.config.listen.address;
  const std::vector<PortSettings>& ports = file.config.router.ports;
  if (!is_wildcard(address)) return is_loopback(address) ? "loopback" : to_string(address);
  const bool local = std::any_of(ports.begin(), ports.end(), [](const PortSettings& port) {
    return is_loopback(port.neighbor_address.address);
  });
  return local ? "loopback" : "the host of " + file.path.native();
}

std::vector<Claim> claims_of(const RouterConfig& config) {
  std::vector<Claim> claims;
  const auto claim_socket = [&](Kind kind, std::string_view key, const std::optional<Endpoint>& socket) {
    if (socket) claims.push_back({kind, *socket, "", fmt::format("{} {}", key, to_string(*socket))});
  };
  const auto claim_path = [&](std::string_view key, const std::filesystem::path& path) {
    claims.push_back({Kind::kPath,
                      {},
                      (path / "").lexically_normal(),
                      fmt::format("{} {}", key, printable(path.native()))});
  };
  for (const Channel channel : {Channel::kControl, Channel::kBeat, Channel::kData}) {
    claims.push_back({Kind::kUdp, endpoint_of(config.listen, channel), "",
                      "the three UDP ports from " + to_string(config.listen)});
  }
  claim_socket(Kind::kUdp, "access.listen", config.access.listen);
  claim_socket(Kind::kTcp, "metrics", config.metrics);
  claim_path("state_dir", config.state_dir);
  claim_path("control_socket", config.control_socket);
  if (const std::string& tun = config.access.tun; !tun.empty())
    claims.push_back({Kind::kDevice, {}, tun, "access.tun " + printable(tun)});
  return claims;
}

// `socket`, and those that listen on every address and so take its port too. [::] takes IPv4 as well.
std::set<Endpoint> sockets_covering(const Endpoint& socket) {
  return {socket, {socket.address.masked(0), socket.port}, {{IpFamily::kV6}, socket.port}};
}

void find_sending_to_itself(const ConfigFile& file, std::vector<std::string>& problems) {
  const RouterConfig& config = file.config;
  const std::vector<Claim> claims = claims_of(config);
  const auto judge = [&](std::string_view key, const Endpoint& to) {
    const bool local = is_loopback(to.address) || to.address == config.listen.address;
    const std::set<Endpoint> receivers = local ? sockets_covering(to) : std::set{to};
    for (const Claim& claim : claims) {
      if (claim.kind != Kind::kUdp || !receivers.contains(claim.socket)) continue;
      problems.push_back(fmt::format("{}: {} {} leads back to this router, to {}",
                                     printable(file.path.native()), key, to_string(to), claim.setting));
    }
  };
  if (config.access.peer) judge("access.peer", *config.access.peer);
  for (const PortSettings& port : config.router.ports)
    judge(fmt::format("port {}: neighbor", raw(port.number)), port.neighbor_address);
}

void find_shared(const std::vector<const ConfigFile*>& on_host, std::vector<std::string>& problems) {
  std::vector<std::pair<const ConfigFile*, Claim>> claims;
  std::map<std::tuple<Kind, Endpoint, std::string>, std::size_t> first_claims;
  for (const ConfigFile* file : on_host) {
    for (Claim& claim : claims_of(file->config)) {
      first_claims.emplace(std::tuple(claim.kind, claim.socket, claim.name), claims.size());
      claims.emplace_back(file, std::move(claim));
    }
  }
  for (std::size_t i = 0; i < claims.size(); ++i) {
    const auto& [file, claim] = claims[i];
    for (const Endpoint& socket : sockets_covering(claim.socket)) {
      const auto first = first_claims.find({claim.kind, socket, claim.name});
      if (first == first_claims.end() || first->second == i) continue;
      const auto& [other_file, other] = claims[first->second];
      problems.push_back(fmt::format(
          "{}: {} must not overlap {} of {}", printable(file->path.native()), claim.setting, other.setting,
          other_file == file ? "this router" : printable(other_file->path.native())));
    }
  }
}

}  // namespace

std::vector<std::string> find_host_clashes(std::span<const ConfigFile> files) {
  std::vector<std::string> problems;
  std::map<std::string, std::vector<const ConfigFile*>> hosts;
  for (const ConfigFile& file : files) {
    find_sending_to_itself(file, problems);
    hosts[host_of(file)].push_back(&file);
  }
  for (const auto& [host, on_host] : hosts) find_shared(on_host, problems);
  problems.erase(std::unique(problems.begin(), problems.end()), problems.end());  // Three ports, one mistake.
  return problems;
}

}  // namespace plantain
