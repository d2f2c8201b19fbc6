#include "core/linkstate/prefix_layout.hpp"

#include "core/linkstate/settings.hpp"
#include "core/wire/advert.hpp"

namespace plantain {
namespace {

// Each is about a millisecond of work. A million prefixes at once would silence the router for several beats.
constexpr std::size_t kPartsPerSlice = 128;
constexpr std::size_t kChangesPerSlice = kPartsPerSlice * kPrefixesPerPart;
constexpr std::ptrdiff_t kUnchangedPerSlice = 250'000;

// With more than this placed and to be learnt, a delta's removals cannot wait for its additions.
constexpr std::size_t kCrowded = kMaxPrefixesPerRouter * 3 / 2;
// Both ends of a sweep, and those learnt.
static_assert(2 * kMaxPrefixesPerRouter + kCrowded < (UINT16_MAX - kLinkParts) * kPrefixesPerPart);

}  // namespace

void PrefixLayout::learn(PrefixDelta delta) {
  if (!delta.added.empty() || !delta.removed.empty()) deltas_.push_back(std::move(delta));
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
  return edits;
}

void PrefixLayout::sweep(Edits& edits) {
  const std::vector<IpPrefix>& before = before_.sorted();
  const std::vector<IpPrefix>& target = target_.sorted();
  const std::size_t most_parts = edits.size() + kPartsPerSlice;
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
      place(*wanted, edits);
      ++target_at_, ++changes;
    }
  }
}

// A delta's removals are forgotten first, but leave their parts last.
void PrefixLayout::apply_deltas(Edits& edits) {
  for (std::size_t changes = 0;
       !deltas_.empty() && changes < kChangesPerSlice && edits.size() < kPartsPerSlice; ++changes) {
    const auto& [added, removed] = deltas_.front();
    const std::size_t end_of_added = removed.size() + added.size();
    if (delta_at_ < removed.size()) {
      learnt_.erase(removed[delta_at_]);
      if (added.empty() || part_of_.size() + added.size() > kCrowded) note_forgotten(removed[delta_at_]);
    } else if (delta_at_ >= end_of_added) {
      note_forgotten(removed[delta_at_ - end_of_added]);
    } else if (must_make_room()) {
      return;
    } else if (learnt_.size() < kMaxPrefixesPerRouter) {
      place(*learnt_.insert(added[delta_at_ - removed.size()]).first, edits);
    }
    if (++delta_at_ == end_of_added + (added.empty() ? 0 : removed.size())) {
      deltas_.pop_front();
      delta_at_ = 0;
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
  for (std::size_t parts = 0; parts < kPartsPerSlice && !forgotten_.empty(); ++parts) {
    const auto next = forgotten_.upper_bound(last_cleared_);
    const auto part = forgotten_.extract(next != forgotten_.end() ? next : forgotten_.begin());
    last_cleared_ = part.key();
    for (const IpPrefix& prefix : part.mapped()) displace_unless_wanted(prefix, edits);
  }
}

void PrefixLayout::displace_unless_wanted(const IpPrefix& prefix, Edits& edits) {
  if (!learnt_.contains(prefix) && !std::ranges::binary_search(target_.sorted(), prefix))
    displace(prefix, edits);
}

void PrefixLayout::place(const IpPrefix& prefix, Edits& edits) {
  if (with_room_.empty()) {
    with_room_.insert(kLinkParts + sizes_.size());
    sizes_.push_back(0);
  }
  const std::uint16_t part = *with_room_.begin();
  if (!part_of_.emplace(prefix, part).second) return;
  if (++sizes_[part - kLinkParts] == kPrefixesPerPart) with_room_.erase(part);
  edits[part].push_back(prefix);
}

void PrefixLayout::displace(const IpPrefix& prefix, Edits& edits) {
  const auto entry = part_of_.extract(prefix);
  if (!entry) return;
  --sizes_[entry.mapped() - kLinkParts];
  with_room_.insert(entry.mapped());
  edits[entry.mapped()].push_back(prefix);
}

}  // namespace plantain
