#include "core/linkstate/prefix_layout.hpp"

#include "core/linkstate/settings.hpp"
#include "core/wire/advert.hpp"

namespace plantain {
namespace {

// Each is about a millisecond of work. A million prefixes at once would silence the router for several beats.
constexpr std::size_t kPartsPerSlice = 128;
constexpr std::size_t kChangesPerSlice = kPartsPerSlice * kPrefixesPerPart;
constexpr std::ptrdiff_t kUnchangedPerSlice = 250'000;

// Both ends of a sweep, and those learnt.
static_assert(3 * kMaxPrefixesPerRouter < (UINT16_MAX - kLinkParts) * kPrefixesPerPart);

}  // namespace

void PrefixLayout::learn(PrefixDelta delta) {
  if (!delta.added.empty() || !delta.removed.empty()) deltas_.push_back(std::move(delta));
}

PrefixLayout::Edits PrefixLayout::take_slice() {
  if (!is_sweeping()) {
    target_ = next_;
    before_at_ = target_at_ = 0;
  }
  Edits edits;
  apply_deltas(edits);
  if (is_sweeping()) sweep(edits);
  return edits;
}

void PrefixLayout::sweep(Edits& edits) {
  const std::vector<IpPrefix>& before = before_.sorted();
  const std::vector<IpPrefix>& target = target_.sorted();
  const std::size_t most_parts = edits.size() + kPartsPerSlice;
  std::size_t changes = 0;
  std::ptrdiff_t unchanged = 0;
  while (changes < kChangesPerSlice && unchanged < kUnchangedPerSlice && edits.size() < most_parts) {
    const IpPrefix* old = before_at_ < before.size() ? &before[before_at_] : nullptr;
    const IpPrefix* wanted = target_at_ < target.size() ? &target[target_at_] : nullptr;
    if (old == nullptr && wanted == nullptr) {
      before_ = target_;
      return;
    }
    if (old != nullptr && wanted != nullptr && *old == *wanted) {
      ++before_at_, ++target_at_, ++unchanged;
    } else if (wanted == nullptr || (old != nullptr && *old < *wanted)) {
      if (!learnt_.contains(*old)) displace(*old, edits);
      ++before_at_, ++changes;
    } else {
      place(*wanted, edits);
      ++target_at_, ++changes;
    }
  }
}

void PrefixLayout::apply_deltas(Edits& edits) {
  for (std::size_t changes = 0;
       !deltas_.empty() && changes < kChangesPerSlice && edits.size() < kPartsPerSlice; ++changes) {
    const auto& [added, removed] = deltas_.front();
    if (delta_at_ < removed.size()) {
      const IpPrefix& prefix = removed[delta_at_];
      if (learnt_.erase(prefix) != 0 && !std::ranges::binary_search(target_.sorted(), prefix))
        displace(prefix, edits);
    } else if (learnt_.size() < kMaxPrefixesPerRouter) {
      place(*learnt_.insert(added[delta_at_ - removed.size()]).first, edits);
    }
    if (++delta_at_ == removed.size() + added.size()) {
      deltas_.pop_front();
      delta_at_ = 0;
    }
  }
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
