#include "core/control/withdrawals.hpp"

#include <algorithm>

namespace plantain {
namespace {

std::optional<std::uint64_t> checksum_stated_in(const Advert& part) {
  ByteReader item(part.item(AdvertItem::kPrefixChecksum));
  const auto checksum = item.read<std::uint64_t>();
  return item.ok() ? std::optional(checksum) : std::nullopt;
}

}  // namespace

void Withdrawals::note(const Advert& part, std::span<const IpPrefix> added, std::span<const IpPrefix> removed,
                       Instant now) {
  const RouterId owner = part.key().origin;
  const std::optional<std::uint64_t> stated = checksum_stated_in(part);
  Account& account = accounts_[owner];
  account.last_part = std::max(account.last_part, part.key().part);
  for (const IpPrefix& prefix : added) account.checksum += checksum_of(prefix);
  for (const IpPrefix& prefix : removed) account.checksum -= checksum_of(prefix);
  if (compare_sequences(part.version().sequence, account.newest) >= 0) {
    account.newest = part.version().sequence;
    account.stated = stated;
  }

  std::vector<Change>& changes = held_[owner];
  if (!removed.empty()) changes.push_back({now + kLongestWaitForParts, {removed.begin(), removed.end()}});
  release(owner, is_whole(owner) ? kNever : now);
}

bool Withdrawals::is_whole(RouterId owner) const {
  const auto found = accounts_.find(owner);
  return found != accounts_.end() &&
         (!found->second.stated || found->second.stated == found->second.checksum);
}

bool Withdrawals::has_read_all(const Advert& first_part) const {
  if (!first_part.origin_has_prefixes()) return true;
  const RouterId owner = first_part.key().origin;
  const auto last_part = ByteReader(first_part.item(AdvertItem::kLastPrefixPart)).read<std::uint16_t>();
  return is_whole(owner) && accounts_.at(owner).last_part >= last_part;
}

void Withdrawals::release(RouterId owner, Instant up_to) {
  std::vector<Change>& changes = held_.at(owner);
  auto change = changes.begin();
  for (; change != changes.end() && change->until <= up_to; ++change) {
    std::vector<IpPrefix>& due = due_[owner];
    due.insert(due.end(), change->removed.begin(), change->removed.end());
  }
  changes.erase(changes.begin(), change);
  if (changes.empty()) held_.erase(owner);
}

std::vector<OwnedPrefix> Withdrawals::take_due(std::size_t most, Instant now) {
  std::vector<RouterId> overdue;
  for (const auto& [owner, changes] : held_) {
    if (changes.front().until <= now) overdue.push_back(owner);
  }
  for (const RouterId owner : overdue) release(owner, now);

  std::vector<OwnedPrefix> taken;
  for (auto& [owner, prefixes] : due_) {
    const std::size_t share = std::min(prefixes.size(), most / due_.size() + 1);
    for (const IpPrefix& prefix : std::span(prefixes).last(share)) taken.push_back({prefix, owner});
    prefixes.resize(prefixes.size() - share);
  }
  absl::erase_if(due_, [](const auto& entry) { return entry.second.empty(); });
  return taken;
}

Instant Withdrawals::next_due() const {
  Instant next = due_.empty() ? kNever : Instant{};
  for (const auto& [owner, changes] : held_) next = std::min(next, changes.front().until);
  return next;
}

}  // namespace plantain
