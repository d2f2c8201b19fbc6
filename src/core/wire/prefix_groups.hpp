// What advertisements say of a router's prefixes besides listing them: the group of each part, the states of
// the groups, and the generation that a part belongs to (rules R11, R13 and R14).
#pragma once

#include <bitset>
#include <optional>

#include "common/base/bytes.hpp"

namespace plantain {

class Advert;
struct AdvertContent;

enum class PrefixGroup : std::uint8_t {
  kConfigured,
  kLearnt,    // From the kernel, and tied to no one circuit that has a group.
  kImpaired,  // From the kernel, which loses a share of their packets.
  kFirstCircuit,
};

inline constexpr std::size_t kPrefixGroups = 128;
using GroupSet = std::bitset<kPrefixGroups>;

// All of it stands in part 0, so that it floods with the links and changes in one advertisement.
struct GroupStates {
  bool withholding = false;  // None of the router's prefixes counts for now.
  bool last_resort = false;  // Other owners of the same prefixes go first.
  bool starting = false;     // So they do, since its own table is not whole yet.
  bool awaited = false;      // Nor is it to be sent packets for any but its configured prefixes.
  GroupSet withdrawn;

  static GroupStates of(const Advert& first_part);
  void put_in(AdvertContent& first_part) const;
  bool operator==(const GroupStates&) const = default;
};

// All of a router's prefixes, as they were when it made a part.
struct Generation {
  std::uint64_t checksum = 0;  // The sum of checksum_of() over them.
  std::uint32_t aggregates_tag = 0;
  bool is_open = false;  // The router has yet to learn some that it may have had in its last life.

  // Null for a router that needs only one part.
  static std::optional<Generation> of(const Advert& part);
  void put_in(AdvertContent& part) const;
};

// 0 for no aggregates.
std::uint32_t tag_of_aggregates(ByteView encoded);

PrefixGroup group_of(const Advert& part);
void set_group(AdvertContent& part, PrefixGroup group);

}  // namespace plantain
