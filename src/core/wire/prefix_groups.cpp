#include "core/wire/prefix_groups.hpp"

#include <xxhash.h>

#include "core/wire/advert.hpp"

namespace plantain {
namespace {

constexpr std::uint8_t kLastResortFlag = 1;
constexpr std::uint8_t kStartingFlag = 2;
constexpr std::uint8_t kAwaitedFlag = 4;
constexpr std::uint8_t kOpenFlag = 1;

}  // namespace

GroupStates GroupStates::of(const Advert& first_part) {
  ByteReader item(first_part.item(AdvertItem::kGroupStates));
  const auto flags = item.read<std::uint8_t>();
  GroupStates states{first_part.is_withholding(), (flags & kLastResortFlag) != 0,
                     (flags & kStartingFlag) != 0, (flags & kAwaitedFlag) != 0};
  for (std::size_t group = 0; group < kPrefixGroups && !item.at_end(); group += 8)
    states.withdrawn |= GroupSet(item.read<std::uint8_t>()) << group;
  return states;
}

void GroupStates::put_in(AdvertContent& first_part) const {
  first_part.withholding = withholding;
  Bytes value{std::uint8_t((last_resort ? kLastResortFlag : 0) | (starting ? kStartingFlag : 0) |
                           (awaited ? kAwaitedFlag : 0))};
  for (GroupSet rest = withdrawn; rest.any(); rest >>= 8) value.push_back((rest & GroupSet(0xff)).to_ulong());
  first_part.set_item(AdvertItem::kGroupStates, value == Bytes{0} ? Bytes{} : value);
}

std::optional<Generation> Generation::of(const Advert& part) {
  ByteReader item(part.item(AdvertItem::kGeneration));
  const auto checksum = item.read<std::uint64_t>();
  if (!item.ok()) return std::nullopt;
  return Generation{checksum, item.read<std::uint32_t>(), (item.read<std::uint8_t>() & kOpenFlag) != 0};
}

void Generation::put_in(AdvertContent& part) const {
  Bytes value;
  append(value, checksum, aggregates_tag);
  if (is_open) value.push_back(kOpenFlag);
  part.set_item(AdvertItem::kGeneration, std::move(value));
}

std::uint32_t tag_of_aggregates(ByteView encoded) {
  return encoded.empty() ? 0 : XXH32(encoded.data(), encoded.size(), 0) | 1;
}

// One that this release does not know is never withdrawn.
PrefixGroup group_of(const Advert& part) {
  const auto number = ByteReader(part.item(AdvertItem::kGroup)).read<std::uint8_t>();
  return number < kPrefixGroups ? PrefixGroup{number} : PrefixGroup::kLearnt;
}

void set_group(AdvertContent& part, PrefixGroup group) {
  part.set_item(AdvertItem::kGroup, group == PrefixGroup::kConfigured ? Bytes{} : Bytes{raw(group)});
}

}  // namespace plantain
