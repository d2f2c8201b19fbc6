// What one of the kernel's tables does with each prefix. A router's own routes are left out.
#pragma once

#include "runtime/fib/table_copy.hpp"

namespace plantain {

class TableExits {
 public:
  enum class Exit : std::uint8_t {
    kNone,
    kOwn,      // The host delivers.
    kDiscard,  // A black hole, or the like.
    kOther,    // It throws, loses its packets, leads into the device or depends on the source.
  };
  struct Match {
    Exit exit{};
    std::uint8_t length = 0;
  };

  TableExits(std::uint32_t table, int device) : copy_(table, [](auto /*lost*/) {}) {
    copy_.set_own_device(device);
  }

  // As TableCopy::update(). The answers below may be ahead of what it has told.
  std::vector<IpPrefix> update();
  TableCopy& copy() { return copy_; }

  Exit of(const IpPrefix& prefix) const;
  // Of the longest prefix that holds this one.
  Match around(const IpPrefix& prefix) const;

 private:
  Exit best_at(const DumpPosition& position) const;

  TableCopy copy_;
};

}  // namespace plantain
