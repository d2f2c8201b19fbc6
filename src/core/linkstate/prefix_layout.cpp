#include "core/linkstate/prefix_layout.hpp"

#include <utility>

#include "common/base/invariant.hpp"
#include "core/linkstate/settings.hpp"
#include "core/wire/advert.hpp"

namespace plantain {
namespace {

// Each is about a millisecond of work. A million prefixes at once would silence the router for several beats.
constexpr std::size_t kLaidOutPerSlice = 128;
constexpr std::size_t kChangesPerSlice = kLaidOutPerSlice * kPrefixesPerPart;
constexpr std::ptrdiff_t kUnchangedPerSlice = 250'000;
constexpr std::size_t kSurveyedPerSlice = 50'000;
// Bounds what surveys cost for each prefix that goes.
constexpr std::size_t kSurveyedPerRemoval = 1000;
constexpr std::size_t kMostParts = kLoadPart - kLinkParts;

// With more than this placed and to be learnt, a delta's removals cannot wait for its additions.
constexpr std::size_t kCrowded = kMaxPrefixesPerRouter * 3 / 2;
// Both ends of a sweep, and those learnt.
static_assert(2 * kMaxPrefixesPerRouter + kCrowded < kMostParts * kPrefixesPerPart);
// A full table's withdrawal and its return.
constexpr std::size_t kMostWaitingChanges = 2 * kMaxPrefixesPerRouter;

PrefixGroup group_at(const std::vector<PrefixGroup>& groups, std::size_t index) {
  return index < groups.size() ? groups[index] : PrefixGroup::kLearnt;
}

}  // namespace

void PrefixLayout::learn(PrefixDelta delta) {
  if (delta.added.empty() && delta.removed.empty()) return;
  if (!merged_.empty() || waiting_changes_ >= kMostWaitingChanges) return merge(delta);
  waiting_changes_ += delta.added.size() + delta.removed.size();
  deltas_.push_back(std::move(delta));
}

void PrefixLayout::merge(const PrefixDelta& delta) {
  for (const IpPrefix& prefix : delta.removed) merged_[prefix].reset();
  for (std::size_t index = 0; index < delta.added.size(); ++index)
    merged_[delta.added[index]] = group_at(delta.groups, index);
}

void PrefixLayout::queue_merged() {
  PrefixDelta delta;
  for (const auto& [prefix, group] : std::exchange(merged_, {})) {
    (group ? delta.added : delta.removed).push_back(prefix);
    if (group) delta.groups.push_back(*group);
  }
  learn(std::move(delta));
}

PrefixLayout::Edits PrefixLayout::take_slice() {
  if (!is_sweeping() && !must_make_room()) {
    target_ = next_;
    before_at_ = target_at_ = 0;
    cover_.reset();
  }
  Edits edits;
  apply_deltas(edits);
  if (is_sweeping()) sweep(edits);
  displace_forgotten(edits);
  survey();
  return edits;
}

void PrefixLayout::sweep(Edits& edits) {
  const std::vector<IpPrefix>& before = before_.sorted();
  const std::vector<IpPrefix>& target = target_.sorted();
  const std::size_t most_parts = edits.size() + kLaidOutPerSlice;
  std::size_t changes = 0;
  std::ptrdiff_t unchanged = 0;
  while (changes < kChangesPerSlice && unchanged < kUnchangedPerSlice) {
    const bool has_room = edits.size() < most_parts;
    const IpPrefix* old = before_at_ < before.size() ? &before[before_at_] : nullptr;
    const IpPrefix* wanted = target_at_ < target.size() ? &target[target_at_] : nullptr;
    if (old == nullptr && wanted == nullptr) {
      if (replaced_.empty()) {
        replaced_.shrink_to_fit();
        before_ = target_;
        return;
      }
      note_forgotten(replaced_.back());
      replaced_.pop_back();
      ++changes;
    } else if (wanted == nullptr || (old != nullptr && *old < *wanted)) {
      // In sorted order, what covers a prefix comes before it, and what it covers comes next.
      if ((cover_ && cover_->contains(old->address)) ||
          (wanted != nullptr && old->contains(wanted->address))) {
        replaced_.push_back(*old);
      } else if (!learnt_.contains(*old)) {
        // At once if it can be, so that the next prefix takes its place.
        has_room ? displace(*old, edits) : note_forgotten(*old);
      }
      ++before_at_, ++changes;
    } else if (old != nullptr && *old == *wanted) {
      ++before_at_, ++target_at_, ++unchanged;
    } else {
      if (!has_room) return;
      if (!cover_ || !cover_->contains(wanted->address)) cover_ = *wanted;
      place(*wanted, PrefixGroup::kConfigured, edits);
      ++target_at_, ++changes;
    }
  }
}

// A delta's removals are forgotten first, but leave their parts last.
void PrefixLayout::apply_deltas(Edits& edits) {
  for (std::size_t changes = 0;
       !deltas_.empty() && changes < kChangesPerSlice && edits.size() < kLaidOutPerSlice; ++changes) {
    const auto& [added, removed, groups] = deltas_.front();
    const std::size_t end_of_added = removed.size() + added.size();
    if (delta_at_ < removed.size()) {
      learnt_.erase(removed[delta_at_]);
      if (added.empty() || part_of_.size() + added.size() > kCrowded) note_forgotten(removed[delta_at_]);
    } else if (delta_at_ >= end_of_added) {
      note_forgotten(removed[delta_at_ - end_of_added]);
    } else if (must_make_room()) {
      return;
    } else if (const std::size_t index = delta_at_ - removed.size();
               learnt_.size() < kMaxPrefixesPerRouter || learnt_.contains(added[index])) {
      const PrefixGroup group = group_at(groups, index);
      learnt_.insert(added[index]);
      place(added[index], is_configured(added[index]) ? PrefixGroup::kConfigured : group, edits);
    }
    if (++delta_at_ == end_of_added + (added.empty() ? 0 : removed.size())) {
      waiting_changes_ -= end_of_added;
      deltas_.pop_front();
      delta_at_ = 0;
      if (deltas_.empty()) queue_merged();
    }
  }
}

bool PrefixLayout::must_make_room() const { return !forgotten_.empty() && part_of_.size() >= kCrowded; }

void PrefixLayout::note_forgotten(const IpPrefix& prefix) {
  if (const auto placed = part_of_.find(prefix); placed != part_of_.end())
    forgotten_[placed->second].push_back(prefix);
}

// Prefixes go in another order than they came. Taken in that order, each would rewrite a part.
void PrefixLayout::displace_forgotten(Edits& edits) {
  for (std::size_t parts = 0; parts < kLaidOutPerSlice && !forgotten_.empty(); ++parts) {
    const auto next = forgotten_.upper_bound(last_cleared_);
    const auto part = forgotten_.extract(next != forgotten_.end() ? next : forgotten_.begin());
    last_cleared_ = part.key();
    for (const IpPrefix& prefix : part.mapped()) displace_unless_wanted(prefix, edits);
  }
}

void PrefixLayout::displace_unless_wanted(const IpPrefix& prefix, Edits& edits) {
  if (!learnt_.contains(prefix) && !is_configured(prefix)) displace(prefix, edits);
}

bool PrefixLayout::is_configured(const IpPrefix& prefix) const {
  return std::ranges::binary_search(target_.sorted(), prefix);
}

PrefixGroup PrefixLayout::group_of(std::uint16_t part) const { return parts_[part - kLinkParts].group; }

// A prefix that changes group leaves one part and enters another in the same generation.
void PrefixLayout::place(const IpPrefix& prefix, PrefixGroup group, Edits& edits) {
  const auto [entry, is_new] = part_of_.try_emplace(prefix);
  if (!is_new) {
    if (group_of(entry->second) == group) return;
    resize(entry->second, -1);
    edits[entry->second].push_back(prefix);
  }
  entry->second = part_with_room(group);
  resize(entry->second, 1);
  edits[entry->second].push_back(prefix);
  aggregates_.add(prefix);
  if (survey_) survey_->found.add(prefix);
}

void PrefixLayout::displace(const IpPrefix& prefix, Edits& edits) {
  const auto entry = part_of_.extract(prefix);
  if (!entry) return;
  resize(entry.mapped(), -1);
  edits[entry.mapped()].push_back(prefix);
  ++gone_since_survey_;
}

void PrefixLayout::keep_a_part_empty() {
  if (!empty_.empty() || parts_.size() == kMostParts) return;
  empty_.insert(kLinkParts + parts_.size());
  parts_.emplace_back();
}

bool PrefixLayout::can_lend() const { return !empty_.empty() || parts_.size() < kMostParts; }

std::uint16_t PrefixLayout::lend_part() {
  keep_a_part_empty();
  return *lent_.insert(empty_.extract(empty_.begin()).value()).first;
}

void PrefixLayout::take_back(std::uint16_t part) {
  lent_.erase(part);
  empty_.insert(part);
}

std::uint16_t PrefixLayout::part_with_room(PrefixGroup group) {
  const auto own = partly_filled_.lower_bound({group, 0});
  if (own != partly_filled_.end() && own->first == group) return own->second;
  keep_a_part_empty();
  // Thinly filled parts of other groups have taken every number. One is shared, in a group that never fails.
  const bool must_share = empty_.empty();
  PLANTAIN_INVARIANT(!must_share || !partly_filled_.empty());
  const std::uint16_t part =
      must_share ? partly_filled_.extract(partly_filled_.begin()).value().second : *empty_.begin();
  parts_[part - kLinkParts].group = must_share ? PrefixGroup::kLearnt : group;
  return part;
}

void PrefixLayout::resize(std::uint16_t part, int change) {
  auto& [size, group] = parts_[part - kLinkParts];
  if (size == 0) empty_.erase(part);
  size += change;
  PLANTAIN_INVARIANT(size <= kPrefixesPerPart);
  if (size == 0) empty_.insert(part);
  if (size == 0 || size == kPrefixesPerPart) {
    partly_filled_.erase({group, part});
  } else {
    partly_filled_.emplace(group, part);
  }
}

void PrefixLayout::survey() {
  if (survey_) {
    auto entry = part_of_.lower_bound(survey_->next);
    for (std::size_t count = 0; entry != part_of_.end() && count < kSurveyedPerSlice; ++entry, ++count)
      survey_->found.add(entry->first);
    if (entry != part_of_.end()) {
      survey_->next = entry->first;
      return;
    }
    aggregates_ = std::exchange(survey_, std::nullopt)->found;
  }
  if (gone_since_survey_ * kSurveyedPerRemoval <= part_of_.size()) return;
  gone_since_survey_ = 0;
  survey_.emplace();
}

}  // namespace plantain
