#include "daemon/ports/control_port.hpp"

#include <linux/filter.h>
#include <sodium.h>
#include <spdlog/spdlog.h>

#include <system_error>

namespace plantain {
namespace {

using Program = std::vector<sock_filter>;

constexpr std::uint32_t kNeighbors = 0;
constexpr std::uint32_t kStrangers = 1;
constexpr std::uint32_t kIpv4SourceAt = 12;
constexpr std::uint32_t kIpv6SourceAt = 8;
constexpr std::uint32_t kIpv6FirstByte = 0x60;
constexpr std::uint32_t kWord = 4;

// Addresses are compared by a secret hash, since the kernel has no room for a program that spells out 255 of
// IPv6.
std::uint32_t hash_of(const IpAddress& address, std::uint32_t factor) {
  std::uint32_t hash = 0;
  for (std::size_t at = 0; at < address.bits() / 8; at += kWord)
    hash = (hash ^ __builtin_bswap32(load<std::uint32_t>(&address.bytes[at]))) * factor;
  return hash;
}

Program hash_source(IpFamily family, std::uint32_t factor) {
  const bool is_v4 = family == IpFamily::kV4;
  Program code{BPF_STMT(BPF_LDX | BPF_IMM, 0)};
  for (std::uint32_t word = 0; word < (is_v4 ? 1U : 4U); ++word) {
    const std::uint32_t at = SKF_NET_OFF + (is_v4 ? kIpv4SourceAt : kIpv6SourceAt) + word * kWord;
    code.insert(code.end(), {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, at), BPF_STMT(BPF_ALU | BPF_XOR | BPF_X, 0),
                             BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, factor), BPF_STMT(BPF_MISC | BPF_TAX, 0)});
  }
  return code;
}

// A socket on [::] hears both versions.
Program hash_either_source(std::uint32_t factor) {
  const Program v4 = hash_source(IpFamily::kV4, factor);
  const Program v6 = hash_source(IpFamily::kV6, factor);
  Program code{BPF_STMT(BPF_LD | BPF_B | BPF_ABS, std::uint32_t(SKF_NET_OFF)),
               BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, kIpv6FirstByte, std::uint8_t(v4.size() + 1), 0)};
  code.insert(code.end(), v4.begin(), v4.end());
  code.push_back(BPF_STMT(BPF_JMP | BPF_JA, std::uint32_t(v6.size())));
  code.insert(code.end(), v6.begin(), v6.end());
  return code;
}

}  // namespace

// A socket that shares with nobody finds out if another program has the port.
UdpSocket first_to_share(const Endpoint& local, UdpOptions options) {
  { const UdpSocket alone(local); }
  options.share_port = true;
  return UdpSocket(local, options);
}

ControlPort::ControlPort(const Endpoint& local)
    : for_neighbors(first_to_share(local, {.read_destination = true})),
      for_strangers(local, {.share_port = true, .read_destination = true}) {}

// If this fails, some neighbours count as strangers, whose datagrams are read too.
void ControlPort::set_neighbors(std::span<const IpAddress> addresses) {
  const std::uint32_t factor = randombytes_random() | 1;
  Program code = hash_either_source(factor);
  for (const IpAddress& address : addresses) {
    code.insert(code.end(), {BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, hash_of(address, factor), 0, 1),
                             BPF_STMT(BPF_RET | BPF_K, kNeighbors)});
  }
  code.push_back(BPF_STMT(BPF_RET | BPF_K, kStrangers));
  const sock_fprog program{static_cast<std::uint16_t>(code.size()), code.data()};
  if (::setsockopt(for_neighbors.descriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program,
                   sizeof program) < 0) {
    spdlog::warn("cannot set the neighbors' datagrams apart from strangers': {}",
                 std::generic_category().message(errno));
  }
}

}  // namespace plantain
