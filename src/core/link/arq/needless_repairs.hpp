// Counts the datagrams of a stream whose first transmission was only late when it was repaired (rule L5). The
// underlay's duplicates, and a stranger's, must not pass for those.
#pragma once

#include <boost/container/flat_map.hpp>
#include <cstdint>

namespace plantain {

// Tags say which transmission a datagram is. It counts those of which both have come.
class NeedlessRepairs {
 public:
  void note_repair(std::uint64_t counter, bool is_accepted);
  void note_refused_first(std::uint64_t counter);
  // About once a second.
  void forget_old();

  std::uint32_t count() const { return count_; }

 private:
  struct Repaired {
    bool has_first = false;
    std::uint8_t age = 0;
  };

  void forget(std::size_t count);

  boost::container::flat_map<std::uint64_t, Repaired> repaired_;
  std::uint64_t forgotten_ = 0;  // Nothing up to this counts any more.
  std::uint32_t count_ = 0;
};

}  // namespace plantain
