// Retires routers that are gone for good (rule R9). Part 0 of one is replaced by a tombstone, and whoever
// holds that empties each older part, also those that turn up later from beyond a partition.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "core/linkstate/lsdb.hpp"

namespace plantain {

// A year on the router's clock, to pass what it went on to say in a part of the network that is cut off now.
inline constexpr std::uint64_t kTombstoneLead = std::uint64_t{1} << 45;

class Tombstones {
 public:
  explicit Tombstones(const Lsdb& database) : database_(database) {}

  Advert make_for(RouterId router) const;
  // The database stored this part.
  void note_stored(AdvertKey key);

  bool has_work() const { return !next_part_.empty(); }
  // Empty parts to store and flood. Every router makes the same ones.
  std::vector<Advert> take_slice();

 private:
  const Advert* find(RouterId router) const;

  const Lsdb& database_;
  absl::btree_map<RouterId, std::uint16_t> next_part_;  // Where each router's older parts may begin.
};

}  // namespace plantain
