// Parts that wait to be flooded or read (rules F4 and T6). Those of links and load come first. Routers'
// prefixes take turns, so that one's million do not hold up another's one. Each router's go in the order in
// which it made them, so that a withdrawal does not overtake what replaces it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <tuple>

#include "core/wire/advert.hpp"

namespace plantain {

class PartQueue {
 public:
  // A part that is queued twice has the later of the two places.
  void push(AdvertKey key, Sequence sequence);
  // For a part whose prefixes have not changed: after its router's others, unless it is queued or is pushed.
  void push_last(AdvertKey key);
  // Ahead of every router's prefixes, if it is queued.
  void hurry(AdvertKey key);
  void erase(AdvertKey key);
  void clear();
  // Leaves prefixes alone. Returns whether it erased any.
  bool erase_urgent_but(std::span<const AdvertKey> kept);

  AdvertKey front() const;
  void pop();

  bool has_prefix_part(AdvertKey key) const { return places_.contains(key); }
  bool empty() const { return size() == 0; }
  std::size_t size() const { return urgent_.size() + prefixes_.size(); }
  bool has_only_prefixes() const { return urgent_.empty(); }

 private:
  absl::btree_set<std::pair<std::uint16_t, RouterId>> urgent_;
  absl::btree_set<std::tuple<RouterId, Sequence, std::uint16_t>> prefixes_;
  absl::btree_map<AdvertKey, Sequence> places_;  // Of the prefixes.
  absl::btree_set<AdvertKey> hurried_;           // Of those.
  RouterId last_served_{};
};

}  // namespace plantain
