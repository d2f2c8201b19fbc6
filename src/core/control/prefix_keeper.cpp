#include "core/control/prefix_keeper.hpp"

#include <algorithm>
#include <iterator>

namespace plantain {
namespace {

// A millisecond or two of work, and a million prefixes in under a second.
constexpr int kPartsPerSlice = 128;
constexpr Duration kSliceInterval = 4ms;

std::vector<IpPrefix> sorted_prefixes(const Advert& advert) {
  std::vector<IpPrefix> prefixes = advert.content().prefixes;
  if (!std::ranges::is_sorted(prefixes)) std::ranges::sort(prefixes);
  return prefixes;
}

void append_difference(const std::vector<IpPrefix>& these, const std::vector<IpPrefix>& without,
                       RouterId owner, std::vector<OwnedPrefix>& out) {
  std::vector<IpPrefix> rest;
  std::ranges::set_difference(these, without, std::back_inserter(rest));
  for (const IpPrefix& prefix : rest) out.push_back({prefix, owner});
}

}  // namespace

PrefixKeeper::PrefixKeeper(RouterId self, const Database& database)
    : database_(database), table_(std::make_shared<PrefixTable>(std::vector<OwnedPrefix>{}, self)) {}

void PrefixKeeper::read(AdvertKey key) {
  if (!key.holds_links()) waiting_.insert(key);
  if (key.part != 0) return;
  const bool withholds = database_.find(key)->is_withholding();
  if (withholds == table_->is_withholding(key.origin)) return;
  table_ = std::make_shared<PrefixTable>(table_->with_withholding(key.origin, withholds));
}

// Routers take turns, so that one's million prefixes do not hold up another's one.
AdvertKey PrefixKeeper::take_turn() {
  const auto next = waiting_.upper_bound({last_served_, UINT16_MAX});
  const AdvertKey key = waiting_.extract(next != waiting_.end() ? next : waiting_.begin()).value();
  last_served_ = key.origin;
  return key;
}

void PrefixKeeper::advance(Instant now) {
  if (now < next_wake()) return;
  next_slice_ = now + kSliceInterval;
  std::vector<OwnedPrefix> added;
  std::vector<OwnedPrefix> removed;
  for (int parts = 0; parts < kPartsPerSlice && !waiting_.empty(); ++parts) {
    const AdvertKey key = take_turn();
    const Advert& advert = *database_.find(key);
    const auto old = applied_.extract(key);
    const std::vector<IpPrefix> before = old ? sorted_prefixes(old.mapped()) : std::vector<IpPrefix>{};
    const std::vector<IpPrefix> after = sorted_prefixes(advert);
    append_difference(after, before, key.origin, added);
    append_difference(before, after, key.origin, removed);
    if (!after.empty()) applied_.emplace(key, advert);
  }
  if (!added.empty() || !removed.empty())
    table_ = std::make_shared<PrefixTable>(table_->changed(added, removed));
}

}  // namespace plantain
