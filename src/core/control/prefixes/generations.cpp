#include "core/control/prefixes/generations.hpp"

#include <algorithm>
#include <iterator>

namespace plantain {
namespace {

std::vector<OwnedPrefix> sorted_claims(const Advert& part) {
  std::vector<OwnedPrefix> claims;
  const RouterId owner = part.key().origin;
  const PrefixGroup group = group_of(part);
  for (const IpPrefix& prefix : part.content().prefixes) claims.push_back({prefix, owner, group});
  if (!std::ranges::is_sorted(claims)) std::ranges::sort(claims);
  return claims;
}

std::vector<OwnedPrefix> difference(const std::vector<OwnedPrefix>& these,
                                    const std::vector<OwnedPrefix>& without) {
  std::vector<OwnedPrefix> rest;
  std::ranges::set_difference(these, without, std::back_inserter(rest));
  return rest;
}

std::uint16_t last_part_named_by(const Advert& first_part) {
  if (!first_part.origin_has_prefixes()) return 0;
  return std::max(kLinkParts, ByteReader(first_part.item(AdvertItem::kLastPrefixPart)).read<std::uint16_t>());
}

}  // namespace

bool Generations::read(const Advert& part, std::vector<OwnedPrefix>& added) {
  const RouterId owner = part.key().origin;
  const auto [entry, is_new] = read_.try_emplace(part.key());
  std::optional<Advert>& old = entry->second;
  const std::vector<OwnedPrefix> before = old ? sorted_claims(*old) : std::vector<OwnedPrefix>{};
  const std::vector<OwnedPrefix> after = sorted_claims(part);
  old = after.empty() ? std::nullopt : std::optional(part);

  Account& account = accounts_[owner];
  account.parts += is_new;
  account.last_part = std::max(account.last_part, part.key().part);
  if (compare_sequences(part.version().sequence, account.newest) >= 0) {
    account.newest = part.version().sequence;
    account.stated = Generation::of(part);
  }
  Prefixes& held = held_[owner];
  for (const OwnedPrefix& gained : difference(after, before)) {
    account.checksum += checksum_of(gained.prefix);
    if (!held.extract(gained)) added.push_back(gained);
  }
  for (const OwnedPrefix& lost : difference(before, after)) {
    account.checksum -= checksum_of(lost.prefix);
    held.insert(held.end(), lost);
  }
  if (!held.empty() && !account.is_whole()) return is_new;
  if (!held.empty()) withdrawn_[owner].push_back(std::move(held));
  held_.erase(owner);
  return is_new;
}

void Generations::read_aggregates(const Advert& part) {
  const RouterId owner = part.key().origin;
  const ByteView item = part.item(AdvertItem::kAggregates);
  const std::optional<Aggregates> ranges = Aggregates::decode(item);
  if (!ranges) return void(aggregates_.erase(owner));
  aggregates_[owner] = {std::make_shared<Aggregates>(*ranges), tag_of_aggregates(item),
                        part.version().sequence};
}

std::vector<OwnedPrefix> Generations::take_withdrawn(std::size_t most) {
  std::vector<OwnedPrefix> taken;
  for (auto& [owner, sets] : withdrawn_) {
    const std::size_t end = taken.size() + most / withdrawn_.size() + 1;
    while (!sets.empty() && taken.size() < end) {
      Prefixes& set = sets.front();
      auto next = set.begin();
      for (; next != set.end() && taken.size() < end; ++next) taken.push_back(*next);
      set.erase(set.begin(), next);
      if (set.empty()) sets.pop_front();
    }
  }
  absl::erase_if(withdrawn_, [](const auto& entry) { return entry.second.empty(); });
  return taken;
}

const Generations::Account& Generations::account_of(RouterId owner) const {
  static const Account none;
  const auto found = accounts_.find(owner);
  return found != accounts_.end() ? found->second : none;
}

bool Generations::is_changing(RouterId owner) const {
  return !account_of(owner).is_whole() || withdrawn_.contains(owner);
}

bool Generations::has_all(const Advert& first_part) const {
  const Account& account = account_of(first_part.key().origin);
  return account.is_whole() && account.last_part >= last_part_named_by(first_part);
}

bool Generations::has_each_part(const Advert& first_part) const {
  const Account& account = account_of(first_part.key().origin);
  if (account.is_open()) return false;
  return account.last_part >= last_part_named_by(first_part) &&
         account.parts + kLinkParts > account.last_part;
}

std::shared_ptr<const Aggregates> Generations::aggregates_of(RouterId owner) const {
  const auto found = aggregates_.find(owner);
  if (found == aggregates_.end()) return nullptr;
  const auto& [ranges, tag, sequence] = found->second;
  const Account& account = account_of(owner);
  const bool is_current = compare_sequences(sequence, account.newest) > 0 ||
                          (account.stated && account.stated->aggregates_tag == tag);
  return is_current ? ranges : nullptr;
}

}  // namespace plantain
