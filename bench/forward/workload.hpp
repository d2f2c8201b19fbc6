// The forwarding benchmarks' packets: UDP, 2 million flows a source, half IPv6. Half the packets go
// round the flows in turn and the rest follow a Zipf law. Every byte follows from a packet's source and
// number, so a sink can verify all of them.
#pragma once

#include <optional>
#include <vector>

#include "common/base/bytes.hpp"
#include "common/base/ip.hpp"

namespace plantain {

// The addresses that one source uses. Both families have the same count of prefixes.
struct AddressPool {
  struct Site {
    IpAddress v4;
    IpAddress v6;
  };
  std::vector<Site> own;
  std::vector<Site> others;
};

struct PacketName {
  std::size_t source = 0;
  std::uint64_t number = 0;
};

class Workload {
 public:
  // `size` 0 is IMIX: 64, 576 and 1,280 bytes, 7:4:1.
  Workload(std::vector<AddressPool> sources, std::size_t size, bool with_ipv6 = true);

  // Returns the packet's size. `out` has room for the largest.
  std::size_t write(PacketName name, std::uint8_t* out) const;
  // Null unless this is exactly a written packet, one hop later.
  std::optional<PacketName> verify(ByteView packet) const;

 private:
  struct Shape {
    std::size_t head = 0;  // The headers and the name.
    ByteView tail;
  };
  Shape write_head(PacketName name, std::uint8_t ttl, std::uint8_t* out) const;

  std::vector<AddressPool> sources_;
  std::size_t size_;
  bool with_ipv6_;
  Bytes noise_;
};

}  // namespace plantain
