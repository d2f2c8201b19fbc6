#include "daemon/history/names.hpp"

#include <fmt/format.h>
#include <netinet/in.h>

#include "common/input/input_error.hpp"

namespace plantain {
namespace {

std::string protocol_name(std::uint8_t protocol) {
  if (protocol == IPPROTO_TCP) return "tcp";
  if (protocol == IPPROTO_UDP) return "udp";
  if (protocol == IPPROTO_ICMP) return "icmp";
  return protocol == IPPROTO_ICMPV6 ? "icmp6" : fmt::format("protocol {}", protocol);
}

}  // namespace

std::string Names::router(RouterId id) const {
  const std::string name = name_of(id);
  return name.empty() ? fmt::format("router {}", raw(id)) : printable(name);
}

std::string Names::routers(std::span<const RouterId> named, std::size_t count) const {
  std::vector<std::string> words;
  for (const RouterId id : named) words.push_back(router(id));
  return fmt::format("{}{}", fmt::join(words, ", "),
                     count > named.size() ? fmt::format(" and {} more", count - named.size()) : "");
}

std::string Names::description(Address near, Address far) const {
  const std::string text = description_of(near);
  return text.empty() ? description_of(far) : text;
}

std::string Names::link(Address near, Address far, std::string_view joint) const {
  const std::string text = description(near, far);
  return fmt::format("{}:{} {} {}:{}{}", router(near.router), raw(near.port), joint, router(far.router),
                     raw(far.port), text.empty() ? "" : fmt::format(" ({})", printable(text)));
}

std::string Names::packet(const LossSample& sample) const {
  const auto end = [](const IpAddress& address, std::uint16_t port) {
    return port != 0 ? to_string(Endpoint{address, port}) : to_string(address);
  };
  std::string text = sample.has_flow ? fmt::format("{} {} -> {}", protocol_name(sample.protocol),
                                                   end(sample.source, sample.source_port),
                                                   end(sample.destination, sample.destination_port))
                                     : "a packet";
  if (sample.egress != RouterId::kNone) text += " for " + router(sample.egress);
  if (sample.port != PortNumber::kNone) text += fmt::format(" by port {}", raw(sample.port));
  return text;
}

}  // namespace plantain
