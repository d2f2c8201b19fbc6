// Decides which advertised part holds each of a router's prefixes, a slice of the work at a time. A prefix
// stays in its part for as long as it is wanted, so that no router ever misses it in between. For the same
// reason it stays until what replaces it has been placed. Each part holds prefixes of one group.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <optional>
#include <vector>

#include "core/linkstate/prefix_set.hpp"
#include "core/wire/aggregates.hpp"

namespace plantain {

class PrefixLayout {
 public:
  // By part, the prefixes that come or go, in order: each is added if the part lacks it, and else removed.
  using Edits = absl::btree_map<std::uint16_t, std::vector<IpPrefix>>;

  // A prefix is wanted while it is configured, or learnt, or both.
  void configure(PrefixSet prefixes) { next_ = std::move(prefixes); }
  void learn(PrefixDelta delta);

  bool has_changes() const {
    return !deltas_.empty() || !forgotten_.empty() || is_sweeping() || !next_.shares_with(target_);
  }
  bool has_work() const { return has_changes() || survey_; }
  Edits take_slice();
  std::size_t part_count() const { return parts_.size(); }
  PrefixGroup group_of(std::uint16_t part) const;
  // They hold all that is placed, and for a while what has gone.
  const Aggregates& aggregates() const { return aggregates_; }

  // A part that is lent gets no prefixes until it is taken back.
  bool can_lend() const;
  std::uint16_t lend_part();
  void take_back(std::uint16_t part);
  bool is_lent(std::uint16_t part) const { return lent_.contains(part); }

 private:
  struct Part {
    std::uint8_t size = 0;
    PrefixGroup group{};
  };
  // Makes the aggregates anew, since they cannot shrink.
  struct Survey {
    Aggregates found;
    IpPrefix next;
  };

  bool is_sweeping() const { return !before_.shares_with(target_); }
  bool must_make_room() const;
  void sweep(Edits& edits);
  void merge(const PrefixDelta& delta);
  void queue_merged();
  void apply_deltas(Edits& edits);
  void note_forgotten(const IpPrefix& prefix);
  void displace_forgotten(Edits& edits);
  void displace_unless_wanted(const IpPrefix& prefix, Edits& edits);
  bool is_configured(const IpPrefix& prefix) const;
  void place(const IpPrefix& prefix, PrefixGroup group, Edits& edits);
  void displace(const IpPrefix& prefix, Edits& edits);
  void keep_a_part_empty();
  std::uint16_t part_with_room(PrefixGroup group);
  void resize(std::uint16_t part, int change);
  void survey();

  // A sweep goes through two configured sets side by side. It always ends before the next begins, so that
  // reloads cannot starve the last prefixes.
  PrefixSet before_;
  PrefixSet target_;
  PrefixSet next_;
  std::size_t before_at_ = 0;
  std::size_t target_at_ = 0;
  std::optional<IpPrefix> cover_;   // The last that this sweep has placed, of those inside no other.
  std::vector<IpPrefix> replaced_;  // They go at its end.

  std::deque<PrefixDelta> deltas_;
  std::size_t delta_at_ = 0;
  std::size_t waiting_changes_ = 0;  // In those.
  // Behind too many, only each prefix's last change is kept. Null removes it.
  absl::btree_map<IpPrefix, std::optional<PrefixGroup>> merged_;
  absl::btree_set<IpPrefix> learnt_;
  absl::btree_map<std::uint16_t, std::vector<IpPrefix>> forgotten_;  // By the part that still holds them.
  std::uint16_t last_cleared_ = 0;                                   // Those parts take turns.

  absl::btree_map<IpPrefix, std::uint16_t> part_of_;
  std::vector<Part> parts_;  // From the first that holds prefixes.
  absl::btree_set<std::pair<PrefixGroup, std::uint16_t>> partly_filled_;
  absl::btree_set<std::uint16_t> lent_;
  absl::btree_set<std::uint16_t> empty_;

  Aggregates aggregates_;
  std::optional<Survey> survey_;
  std::size_t gone_since_survey_ = 0;
};

}  // namespace plantain
