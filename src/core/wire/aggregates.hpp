// A few ranges of addresses that hold all of a router's prefixes, however many those are (rule R13). Others
// go by them while they lack some of its parts.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "common/base/bytes.hpp"
#include "common/base/ip.hpp"

namespace plantain {

class Aggregates {
 public:
  // An address from the top bit down, in either family.
  __extension__ using Bits = unsigned __int128;

  struct Range {
    Bits first = 0;
    Bits last = 0;
    // The lengths of the prefixes in it.
    std::uint8_t shortest = 0;
    std::uint8_t longest = 0;

    bool operator==(const Range&) const = default;
  };

  // Null unless `bytes` is what encode() could have made.
  static std::optional<Aggregates> decode(ByteView bytes);
  // Never empty, and small enough for a part that is full of links.
  Bytes encode() const;

  // Ranges that lie close are joined, and so are the two nearest if there are too many.
  void add(const IpPrefix& prefix);
  const Range* find(const IpAddress& address) const;

  bool operator==(const Aggregates&) const = default;

 private:
  std::array<std::vector<Range>, 2> ranges_;  // IPv4's and IPv6's, in order and apart.
};

}  // namespace plantain
