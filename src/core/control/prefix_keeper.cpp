#include "core/control/prefix_keeper.hpp"

#include <algorithm>
#include <iterator>

namespace plantain {
namespace {

// A millisecond or two of work, and a million prefixes in under a second.
constexpr int kPartsPerSlice = 128;
constexpr Duration kSliceInterval = 4ms;
// Customers have no service until the first table is whole.
constexpr Duration kFirstSliceInterval = 1ms;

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
    : self_(self),
      database_(database),
      table_(std::make_shared<PrefixTable>(std::vector<OwnedPrefix>{}, self)) {}

void PrefixKeeper::read(AdvertKey key) {
  if (key.holds_prefixes()) waiting_.push(key, database_.find(key)->version().sequence);
  if (key.part != 0) return;
  const bool withholds = database_.find(key)->is_withholding();
  if (withholds == table_->is_withholding(key.origin)) return;
  table_ = std::make_shared<PrefixTable>(table_->with_withholding(key.origin, withholds));
  if (own_only_)
    own_only_ = std::make_shared<PrefixTable>(own_only_->with_withholding(key.origin, withholds));
}

void PrefixKeeper::advance(bool has_all, Instant now) {
  if (now >= next_wake()) {
    next_slice_ = now + (is_loading() ? kFirstSliceInterval : kSliceInterval);
    apply_slice();
  }
  if (has_all && waiting_.empty()) own_only_ = nullptr;
}

void PrefixKeeper::apply_slice() {
  std::vector<OwnedPrefix> added;
  std::vector<OwnedPrefix> removed;
  for (int parts = 0; parts < kPartsPerSlice && !waiting_.empty(); ++parts, waiting_.pop()) {
    const AdvertKey key = waiting_.front();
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
  if (!own_only_) return;
  const auto is_foreign = [this](const OwnedPrefix& each) { return each.owner != self_; };
  std::erase_if(added, is_foreign);
  std::erase_if(removed, is_foreign);
  if (!added.empty() || !removed.empty())
    own_only_ = std::make_shared<PrefixTable>(own_only_->changed(added, removed));
}

}  // namespace plantain
