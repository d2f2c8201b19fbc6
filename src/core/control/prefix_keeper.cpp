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

std::vector<IpPrefix> difference(const std::vector<IpPrefix>& these, const std::vector<IpPrefix>& without) {
  std::vector<IpPrefix> rest;
  std::ranges::set_difference(these, without, std::back_inserter(rest));
  return rest;
}

}  // namespace

PrefixKeeper::PrefixKeeper(RouterId self, const Database& database)
    : self_(self),
      database_(database),
      table_(std::make_shared<PrefixTable>(std::vector<OwnedPrefix>{}, self)) {}

void PrefixKeeper::read(AdvertKey key) {
  if (key.holds_prefixes()) waiting_.push(key, database_.find(key)->version().sequence);
  if (key.part != 0) return;
  if (key.origin != self_) newcomers_.hear_of(key.origin);
  update_withholding(key.origin);
}

void PrefixKeeper::update_withholding(RouterId owner) {
  const bool withholds = database_.find({owner, 0})->is_withholding() || newcomers_.is_waiting(owner);
  if (withholds == table_->is_withholding(owner)) return;
  table_ = std::make_shared<PrefixTable>(table_->with_withholding(owner, withholds));
  if (own_only_) own_only_ = std::make_shared<PrefixTable>(own_only_->with_withholding(owner, withholds));
}

void PrefixKeeper::allow_self_as_egress(bool allowed) {
  if (allowed == table_->has_self_as_egress()) return;
  table_ = std::make_shared<PrefixTable>(table_->with_self_as_egress(allowed));
  if (own_only_) own_only_ = std::make_shared<PrefixTable>(own_only_->with_self_as_egress(allowed));
}

Instant PrefixKeeper::next_slice() const {
  return waiting_.empty() ? std::max(next_slice_, withdrawals_.next_due()) : next_slice_;
}

void PrefixKeeper::advance(bool has_all, Instant now) {
  if (now >= next_slice()) {
    next_slice_ = now + (has_table() ? kSliceInterval : kFirstSliceInterval);
    apply_slice(now);
  }
  if (has_all && waiting_.empty()) own_only_ = nullptr;
}

void PrefixKeeper::follow(const std::shared_ptr<const RouteTable>& routes, Instant now) {
  const auto lacks_prefixes = [this](RouterId owner) {
    return !withdrawals_.has_read_all(*database_.find({owner, 0}));
  };
  for (const RouterId owner : newcomers_.follow(routes, lacks_prefixes, now)) update_withholding(owner);
}

void PrefixKeeper::apply_slice(Instant now) {
  std::vector<OwnedPrefix> added;
  for (int parts = 0; parts < kPartsPerSlice && !waiting_.empty(); ++parts, waiting_.pop()) {
    const AdvertKey key = waiting_.front();
    const Advert& advert = *database_.find(key);
    const auto old = applied_.extract(key);
    const std::vector<IpPrefix> before = old ? sorted_prefixes(old.mapped()) : std::vector<IpPrefix>{};
    const std::vector<IpPrefix> after = sorted_prefixes(advert);
    const std::vector<IpPrefix> gained = difference(after, before);
    for (const IpPrefix& prefix : gained) added.push_back({prefix, key.origin});
    withdrawals_.note(advert, gained, difference(before, after), now);
    if (!after.empty()) applied_.emplace(key, advert);
  }
  std::vector<OwnedPrefix> removed = withdrawals_.take_due(kPartsPerSlice * kPrefixesPerPart, now);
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
