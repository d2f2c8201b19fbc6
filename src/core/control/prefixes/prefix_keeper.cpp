#include "core/control/prefixes/prefix_keeper.hpp"

#include <algorithm>

#include "core/linkstate/goodbye.hpp"
#include "core/wire/features.hpp"

namespace plantain {
namespace {

// A millisecond or two of work, and a million prefixes in under a second.
constexpr int kPartsPerSlice = 128;
constexpr Duration kSliceInterval = 4ms;
// Some packets have no egress until a newcomer's prefixes are whole.
constexpr Duration kHurriedSliceInterval = 1ms;

}  // namespace

PrefixKeeper::PrefixKeeper(RouterId self, const Lsdb& database)
    : self_(self),
      database_(database),
      table_(std::make_shared<PrefixTable>(std::vector<OwnedPrefix>{}, self)) {
  initial_sync_.hear_of(self);
}

void PrefixKeeper::read(AdvertKey key, Instant now) {
  const Advert& part = *database_.find(key);
  if (key.holds_prefixes()) return waiting_.push(key, part.version().sequence);
  if (key.part == 0) initial_sync_.hear_of(key.origin);
  if (key.part == kAggregatesPart) generations_.read_aggregates(part);
  if (key.part == kAggregatesPart && !part.item(AdvertItem::kAggregates).empty())
    aggregators_.insert(key.origin);
  expected_routers_.read(part, now);
  if (expected_routers_.expects(key.origin)) vouchers_.push_back(key.origin);
  to_review_.insert(key.origin);
}

// The parts that end a lack may still wait for their slice.
void PrefixKeeper::note_lacked(std::vector<RouterId> owners) {
  if (owners == lacked_ || (!waiting_.empty() && std::ranges::includes(lacked_, owners))) return;
  lacked_ = std::move(owners);
  next_review_ = {};
}

void PrefixKeeper::advance(const std::shared_ptr<const RouteTable>& routes, PrefixOwners::Start start,
                           Instant now) {
  if (now >= next_slice()) {
    next_slice_ = now + (table_->owners().is_settled() ? kSliceInterval : kHurriedSliceInterval);
    apply_slice();
  }
  const bool has_new_routes = routes != routes_;
  // A long link takes longer to come up than a starting router waits.
  if (table_->owners().start.is_waiting && !start.is_waiting) vouchers_.push_back(self_);
  meet_routers(routes, now);
  if (has_new_routes) to_review_.insert(table_->owners().stopped.begin(), table_->owners().stopped.end());
  if (!start.is_waiting) initial_sync_.end_turn();
  if (has_new_routes || !to_review_.empty() || start != table_->owners().start || now >= next_review_)
    review_owners(start, now);
}

void PrefixKeeper::apply_slice() {
  std::vector<OwnedPrefix> added;
  for (int parts = 0; parts < kPartsPerSlice && !waiting_.empty(); ++parts, waiting_.pop()) {
    const AdvertKey key = waiting_.front();
    if (generations_.read(*database_.find(key), added)) initial_sync_.note_new_part(key.origin);
    to_review_.insert(key.origin);
  }
  const std::vector<OwnedPrefix> removed = generations_.take_withdrawn(kPartsPerSlice * kPrefixesPerPart);
  for (const OwnedPrefix& each : removed) to_review_.insert(each.owner);
  if (!added.empty() || !removed.empty())
    table_ = std::make_shared<PrefixTable>(table_->changed(added, removed));
}

// Those that a router lists when it is first reached come in the same turn, even if news of them is late.
void PrefixKeeper::meet_routers(const std::shared_ptr<const RouteTable>& routes, Instant now) {
  if (std::exchange(routes_, routes) != routes) {
    const auto can_reach = [&](RouterId router) { return router == self_ || reaches(*routes, router); };
    const auto was_expected = [this](RouterId router) { return expected_routers_.expects(router); };
    std::ranges::copy(initial_sync_.take_reached(can_reach, was_expected), std::back_inserter(vouchers_));
  }
  expected_routers_.follow(routes, now);
  for (const RouterId router :
       expected_routers_.expect_behind_returning(initial_sync_.never_reached(), now)) {
    initial_sync_.share_turn(router, self_);
    vouchers_.push_back(router);
  }
  const auto is_new = [this](RouterId router) { return !initial_sync_.was_reached(router); };
  for (const RouterId voucher : std::exchange(vouchers_, {})) {
    const bool is_expected = expected_routers_.expects(voucher);
    if (!is_expected && !expected_routers_.can_reach(voucher)) continue;
    for (const RouterId router : expected_routers_.expect_beyond(voucher, is_new, now))
      initial_sync_.share_turn(router, voucher);
  }
  for (const RouterId router : expected_routers_.take_changed()) to_review_.insert(router);
}

void PrefixKeeper::review_owners(PrefixOwners::Start start, Instant now) {
  for (const auto& [owner, until] : initial_sync_.deadlines()) {
    if (until <= now) to_review_.insert(owner);
  }
  const PrefixOwners& before = table_->owners();
  std::optional<PrefixOwners> after;
  const auto edited = [&]() -> PrefixOwners& { return after ? *after : after.emplace(before); };
  for (const RouterId owner : std::exchange(to_review_, {})) {
    if (initial_sync_.is_incomplete(owner)) initial_sync_.note(owner, progress_of(owner), now);
    const PrefixOwners::Standing standing = standing_of(owner);
    if (standing != before.standing_of(owner)) edited().set_standing(owner, standing);
    const Advert* first = database_.find({owner, 0});
    const bool is_border = first != nullptr && (features_of(*first) & kIsBorder) != 0;
    if (is_border != before.borders.contains(owner))
      is_border ? void(edited().borders.insert(owner)) : void(edited().borders.erase(owner));
    // The next life's advertisement comes before its links are up.
    const bool is_coming_back = before.stopped.contains(owner) && !expected_routers_.can_reach(owner);
    const bool has_stopped =
        is_coming_back || (owner != self_ && first != nullptr && is_goodbye(*first, database_));
    if (has_stopped != before.stopped.contains(owner))
      has_stopped ? void(edited().stopped.insert(owner)) : void(edited().stopped.erase(owner));
  }
  std::vector<PrefixOwners::Newcomer> newcomers = list_newcomers(start.is_waiting);
  // While prefixes are missing for good, no owner comes first for having been reached first.
  static const std::vector<std::uint16_t> no_turns;
  const std::vector<std::uint16_t>& turns =
      newcomers.empty() || !lacked_.empty() ? no_turns : initial_sync_.turns();
  if (newcomers != before.newcomers || turns != before.turns) {
    edited().turns = turns;
    edited().newcomers = std::move(newcomers);
  }
  if (start != before.start) edited().start = start;
  if (after) table_ = std::make_shared<PrefixTable>(table_->with_owners(std::move(*after)));
}

InitialSync::Progress PrefixKeeper::progress_of(RouterId owner) const {
  using enum InitialSync::Progress;
  const Advert* first = database_.find({owner, 0});
  if (first == nullptr) return kLacksParts;
  // One that says that it is starting has parts to come, even if it has no prefixes yet.
  if (GroupStates::of(*first).starting && !generations_.has_read_any(owner)) return kLacksParts;
  if (first->is_retired() || generations_.has_all(*first)) return kWhole;
  return generations_.has_each_part(*first) ? kHasEachPart : kLacksParts;
}

PrefixOwners::Standing PrefixKeeper::standing_of(RouterId owner) const {
  const Advert* first = database_.find({owner, 0});
  return {.groups = first != nullptr ? GroupStates::of(*first) : GroupStates{},
          .is_expected = expected_routers_.expects(owner),
          .bounds = aggregators_.contains(owner) && generations_.is_changing(owner)
                        ? generations_.aggregates_of(owner)
                        : nullptr};
}

// Of those with no aggregates the two earliest are enough, since one of them is not the packet's egress.
std::vector<PrefixOwners::Newcomer> PrefixKeeper::list_newcomers(bool is_starting) {
  std::vector<PrefixOwners::Newcomer> listed;
  next_review_ = kNever;
  for (const auto& [owner, until] : initial_sync_.deadlines()) next_review_ = std::min(next_review_, until);
  const auto counts = [&](RouterId owner) {
    if (!is_starting && !expected_routers_.can_reach(owner) && !expected_routers_.expects(owner))
      return false;
    const Advert* first = database_.find({owner, 0});
    return first == nullptr || !first->is_withholding();
  };
  for (const RouterId owner : aggregators_) {
    if (!initial_sync_.is_incomplete(owner) || !counts(owner)) continue;
    if (auto aggregates = generations_.aggregates_of(owner)) listed.push_back({owner, std::move(aggregates)});
  }
  const std::size_t enough = listed.size() + 2;
  for (const auto& [turn, owner] : initial_sync_.incomplete()) {
    if (counts(owner) && !generations_.aggregates_of(owner)) listed.push_back({owner});
    if (listed.size() == enough) break;
  }
  for (const RouterId owner : lacked_) {
    if (counts(owner) && std::ranges::count(listed, owner, &PrefixOwners::Newcomer::owner) == 0)
      listed.push_back({owner, generations_.aggregates_of(owner)});
  }
  return listed;
}

}  // namespace plantain
