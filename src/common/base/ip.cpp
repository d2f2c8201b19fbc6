#include "common/base/ip.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <charconv>

#include "common/base/bytes.hpp"

namespace plantain {
namespace {

template <typename Number>
std::optional<Number> parse_number(std::string_view text) {
  Number number{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc{} || end != text.data() + text.size()) return std::nullopt;
  return number;
}

int socket_family(IpFamily family) { return family == IpFamily::kV4 ? AF_INET : AF_INET6; }

}  // namespace

std::optional<IpAddress> IpAddress::parse(std::string_view text) {
  IpAddress address{.family = text.find(':') == std::string_view::npos ? IpFamily::kV4 : IpFamily::kV6};
  if (inet_pton(socket_family(address.family), std::string(text).c_str(), address.bytes.data()) != 1) {
    return std::nullopt;
  }
  return address;
}

IpAddress IpAddress::masked(unsigned length) const {
  IpAddress result = *this;
  for (unsigned i = length / 8; i < bytes.size(); ++i) {
    result.bytes[i] &= i == length / 8 ? 0xff00U >> (length % 8) : 0;
  }
  return result;
}

std::optional<IpPrefix> IpPrefix::parse(std::string_view text) {
  const std::size_t slash = text.find('/');
  if (slash == std::string_view::npos) return std::nullopt;
  const auto address = IpAddress::parse(text.substr(0, slash));
  const auto length = parse_number<std::uint8_t>(text.substr(slash + 1));
  if (!address || !length || *length > address->bits() || address->masked(*length) != *address) {
    return std::nullopt;
  }
  return IpPrefix{*address, *length};
}

std::optional<Endpoint> Endpoint::parse(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  std::string_view host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  const auto address = IpAddress::parse(host);
  const auto port = parse_number<std::uint16_t>(text.substr(colon + 1));
  if (!address || !port || bracketed != (address->family == IpFamily::kV6)) return std::nullopt;
  return Endpoint{*address, *port};
}

bool is_routable(const IpAddress& address) {
  const std::uint8_t first = address.bytes[0];
  const std::uint8_t second = address.bytes[1];
  if (address.family == IpFamily::kV4) {
    return first != 0 && first != 127 && first >> 4 != 14 && (first != 169 || second != 254) &&
           load<std::uint32_t>(address.bytes.data()) != INADDR_BROADCAST;
  }
  return first != 0xff && (first != 0xfe || second >> 6 != 2) &&
         load<std::uint64_t>(address.bytes.data()) != 0;
}

bool is_loopback(const IpAddress& address) {
  return address.family == IpFamily::kV4 ? address.bytes[0] == 127 : address == IpAddress::parse("::1");
}

bool needs_interface(const IpAddress& address) {
  return IpPrefix{{IpFamily::kV6, {0xfe, 0x80}}, 10}.contains(address);
}

std::string to_string(const IpAddress& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(socket_family(address.family), address.bytes.data(), text.data(), text.size());
}

std::string to_string(const IpPrefix& prefix) {
  return fmt::format("{}/{}", to_string(prefix.address), prefix.length);
}

std::string to_string(const Endpoint& endpoint) {
  const std::string host = to_string(endpoint.address);
  return endpoint.address.family == IpFamily::kV4 ? fmt::format("{}:{}", host, endpoint.port)
                                                  : fmt::format("[{}]:{}", host, endpoint.port);
}

}  // namespace plantain
