// The newest advertisement known for each key. It lives in memory only (rule R4).
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "common/base/time.hpp"
#include "core/wire/advert.hpp"

namespace plantain {

class Lsdb {
 public:
  using Adverts = absl::btree_map<AdvertKey, Advert>;

  // Valid until the next store().
  const Advert* find(AdvertKey key) const;
  bool is_news(AdvertKey key, AdvertVersion version) const;
  // What the far end says of a link that `router` lists, if it lists the same link (rule T1).
  std::optional<AdvertLink> listed_back(RouterId router, const AdvertLink& link) const;
  // Rule L16. A router is lost from when it is accused until it answers.
  const absl::btree_set<RouterId>& lost() const { return lost_; }
  // Answered or not.
  bool is_accused(RouterId router) const;
  // Returns whether a router has become lost, or has ceased to be.
  bool store(const Advert& advert);
  void advance(Instant now);

  const Adverts& adverts() const { return adverts_; }
  std::uint64_t digest() const { return digest_; }
  // The keys that have been stored since the database had this digest. Null unless that was very lately.
  std::optional<std::vector<AdvertKey>> stored_since(std::uint64_t digest) const;

 private:
  bool follow_accusations(const Advert* old, const Advert& first_part);
  bool judge(RouterId router);

  Adverts adverts_;
  std::vector<std::optional<Advert>> first_parts_;  // By origin. Nearly every look-up is for one of these.
  // Versions that were lately replaced from beyond the top of the circle. Three that are each newer than the
  // last would otherwise chase each other round the network for ever (rule R8).
  absl::btree_set<std::tuple<AdvertKey, Sequence, std::uint32_t>> replaced_;
  Instant forget_replaced_at_{};
  absl::btree_set<std::tuple<RouterId, Sequence, RouterId>> accusations_;  // The accused first.
  absl::btree_set<RouterId> lost_;
  std::uint64_t digest_ = 0;
  // Rings of the last stores: two beats' worth, at 120 changes a second.
  static constexpr std::size_t kRemembered = 64;
  std::array<AdvertKey, kRemembered> stored_keys_;
  std::array<std::uint64_t, kRemembered> digests_before_{};
  std::size_t stores_ = 0;
};

}  // namespace plantain
