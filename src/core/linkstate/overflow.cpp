#include "core/linkstate/overflow.hpp"

#include <algorithm>

namespace plantain {
namespace {

// So many are taken without asking, and as many more from small tables, so that a large one starves no other.
constexpr std::size_t kStep = 16'384;
constexpr std::uint16_t kPartsOfASmallTable = 8;
// For each prefix in the database: parts run ahead of the table, and a withdrawal lists them all once more.
constexpr std::size_t kSpareBytesPerPrefix = 24;
// A neighbour that has news of an owner's offers some of it within this time (rule F2).
constexpr Duration kRound = 500ms;
// A digest may be this much older than the last offer.
constexpr Duration kDigestLag = 1s;

// In prefixes. An empty part takes as much memory as eight.
std::size_t size_of(const Advert* part) { return part != nullptr ? part->prefix_count() + 8 : 0; }

}  // namespace

bool Overflow::has_room(const Advert& part) {
  const std::size_t replaced = size_of(database_.find(part.key()));
  if (part.lists_nothing() && replaced != 0) return true;
  const std::size_t lingering = lacks_.contains(part.key().origin) ? replaced : 0;
  const std::size_t needed = held_ + lingering_ + size_of(&part) + lingering - replaced;
  const bool is_small = part.lists_nothing() || part.key().part < kLinkParts + kPartsOfASmallTable;
  if (needed > granted_ + (is_small ? 2 * kStep : kStep)) {
    // All that a withdrawn table leaves is empty parts, which must not keep the router short for good.
    if (part.lists_nothing()) return shell_.has_room_for_prefixes(0);
    if (!shell_.has_room_for_prefixes((needed + 2 * kStep) * kSpareBytesPerPrefix)) return false;
    granted_ = needed;
  }
  lingering_ += lingering;
  return true;
}

bool Overflow::admits(const Advert& part, PortNumber from, Instant now) {
  if (!part.key().holds_prefixes() || has_room(part)) return true;
  const Sequence sequence = part.version().sequence;
  Lack& lack = lacks_.try_emplace(part.key().origin, Lack{.newest = sequence}).first->second;
  Offer& offer = lack.offers.try_emplace(from, Offer{sequence}).first->second;
  offer.has_advanced |= compare_sequences(sequence, offer.newest) > 0;
  for (Sequence* newest : {&lack.newest, &offer.newest}) {
    if (compare_sequences(sequence, *newest) > 0) *newest = sequence;
  }
  offer.last = now;
  lack.refused.resize(std::max<std::size_t>(lack.refused.size(), part.key().part + 1));
  lack.refused[part.key().part] = true;
  return false;
}

void Overflow::will_store(const Advert& part) {
  if (!part.key().holds_prefixes()) return;
  held_ += size_of(&part) - size_of(database_.find(part.key()));
  granted_ = std::min(granted_, held_ + lingering_);  // What it gives up may be put to other uses.
  const auto lack = lacks_.find(part.key().origin);
  if (lack != lacks_.end() && part.key().part < lack->second.refused.size())
    lack->second.refused[part.key().part] = false;
}

bool Overflow::review(const std::vector<PortNumber>& ports, absl::FunctionRef<bool(PortNumber)> is_settled,
                      Instant now) {
  for (auto& [owner, lack] : lacks_) {
    absl::erase_if(lack.offers, [&](const auto& entry) {
      return now >= entry.second.last + kDigestLag && is_settled(entry.first);
    });
  }
  // Digests tell if what was refused has left the network. They never agree with a neighbour that is short
  // too.
  absl::erase_if(lacks_, [](const auto& entry) {
    return entry.second.offers.empty() || std::ranges::count(entry.second.refused, true) == 0;
  });
  if (lacks_.empty()) lingering_ = 0;
  if (!lacks_.empty() && now < next_round_) return false;
  next_round_ = lacks_.empty() ? now : now + kRound;
  absl::btree_set<PortNumber> cut;
  for (auto& [owner, lack] : lacks_) {
    const std::optional<Sequence> due = std::exchange(lack.due, lack.newest);
    for (const PortNumber port : ports) {
      const auto offer = lack.offers.find(port);
      const bool is_known = offer != lack.offers.end();
      if (is_known && std::exchange(offer->second.has_advanced, false)) continue;
      if (due && (!is_known || compare_sequences(offer->second.newest, *due) < 0)) cut.insert(port);
    }
  }
  return std::exchange(cut_, cut) != cut;
}

std::vector<RouterId> Overflow::lacked() const {
  std::vector<RouterId> owners;
  for (const auto& [owner, lack] : lacks_) owners.push_back(owner);
  return owners;
}

}  // namespace plantain
