#include "forward/workload.hpp"

#include <netinet/in.h>

#include <array>

#include "core/forward/checksum.hpp"
#include "core/forward/ip_packet.hpp"
#include "lab/emulation/random.hpp"

namespace plantain {
namespace {

constexpr std::uint64_t kFlows = 2'000'000;
constexpr std::size_t kUdpHeaderSize = 8;
constexpr std::size_t kNoiseStarts = 4096;
constexpr unsigned kNumberBits = 56;
constexpr std::uint8_t kTtl = 64;
constexpr std::array<std::uint16_t, 12> kImix{64, 64, 64, 64, 64, 64, 64, 576, 576, 576, 576, 1280};

// Spreads 16 or 32 even bits over [0, count).
template <typename Bits>
std::size_t pick(Bits bits, std::size_t count) {
  return std::uint64_t{bits} * count >> (8 * sizeof bits);
}

// Under a Zipf law each doubling of the rank is equally likely.
std::uint64_t zipf_rank(std::uint64_t bits) {
  const std::uint64_t octave_start = std::uint64_t{1} << pick<std::uint16_t>(bits, 21);
  return (octave_start + (bits >> 16 & (octave_start - 1))) % kFlows;
}

}  // namespace

Workload::Workload(std::vector<AddressPool> sources, std::size_t size, bool with_ipv6)
    : sources_(std::move(sources)), size_(size), with_ipv6_(with_ipv6), noise_(kNoiseStarts + kCustomerMtu) {
  Random random(1);
  for (std::uint8_t& byte : noise_) byte = random.next();
}

Workload::Shape Workload::write_head(PacketName name, std::uint8_t ttl, std::uint8_t* out) const {
  const std::uint64_t tag = name.source << kNumberBits | name.number;
  const std::uint64_t draw = scramble(tag);
  const std::uint64_t rank = name.number % 2 == 0 ? name.number / 2 % kFlows : zipf_rank(draw);
  const std::uint64_t flow = scramble(rank * sources_.size() + name.source);
  const std::size_t size = size_ != 0 ? size_ : kImix[pick<std::uint16_t>(draw >> 48, kImix.size())];
  const AddressPool& pool = sources_[name.source];
  const AddressPool::Site& from = pool.own[pick<std::uint32_t>(flow, pool.own.size())];
  const AddressPool::Site& to = pool.others[pick<std::uint32_t>(flow >> 32, pool.others.size())];

  const bool v6 = with_ipv6_ && flow % 2 == 0;
  const std::size_t udp = v6 ? kIpv6HeaderSize : kIpv4HeaderSize;
  std::memset(out, 0, kIpv6HeaderSize + kUdpHeaderSize);
  out[0] = v6 ? 0x60 : 0x45;
  store_be16(out + (v6 ? 4 : 2), v6 ? size - udp : size);
  out[v6 ? 7 : 8] = ttl;
  out[v6 ? 6 : 9] = IPPROTO_UDP;
  if (v6) {
    store(out + 8, from.v6.bytes);
    store(out + 24, to.v6.bytes);
  } else {
    std::memcpy(out + 12, from.v4.bytes.data(), 4);
    std::memcpy(out + 16, to.v4.bytes.data(), 4);
  }
  out[udp - 1] = flow >> 8;  // The destination host.
  if (!v6) store(out + 10, internet_checksum({out, kIpv4HeaderSize}));
  store<std::uint32_t>(out + udp, rank);  // Both ports.
  store_be16(out + udp + 4, size - udp);
  store(out + udp + kUdpHeaderSize, tag);
  const std::size_t head = udp + kUdpHeaderSize + sizeof tag;
  return {head, ByteView(noise_).subspan((draw >> 36) % kNoiseStarts, size - head)};
}

std::size_t Workload::write(PacketName name, std::uint8_t* out) const {
  const Shape shape = write_head(name, kTtl, out);
  std::memcpy(out + shape.head, shape.tail.data(), shape.tail.size());
  return shape.head + shape.tail.size();
}

std::optional<PacketName> Workload::verify(ByteView packet) const {
  std::array<std::uint8_t, 64> head;
  if (packet.size() < head.size()) return std::nullopt;
  const auto tag =
      load<std::uint64_t>(&packet[(is_ipv4(packet) ? kIpv4HeaderSize : kIpv6HeaderSize) + kUdpHeaderSize]);
  const PacketName name{tag >> kNumberBits, tag & ((std::uint64_t{1} << kNumberBits) - 1)};
  if (name.source >= sources_.size()) return std::nullopt;
  const Shape shape = write_head(name, kTtl - 1, head.data());
  const bool intact = packet.size() == shape.head + shape.tail.size() &&
                      std::memcmp(packet.data(), head.data(), shape.head) == 0 &&
                      std::memcmp(packet.data() + shape.head, shape.tail.data(), shape.tail.size()) == 0;
  return intact ? std::optional(name) : std::nullopt;
}

}  // namespace plantain
