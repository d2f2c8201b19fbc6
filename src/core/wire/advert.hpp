// A link-state advertisement: one part of what one router says about itself.
#pragma once

#include <compare>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/base/bytes.hpp"
#include "common/base/ids.hpp"
#include "common/base/ip.hpp"
#include "core/wire/sequence.hpp"

namespace plantain {

// Each part fits the smallest datagram. The first kLinkParts hold ports, the last their load, and the rest
// prefixes.
inline constexpr std::uint16_t kLinkParts = 3;
inline constexpr std::uint16_t kLoadPart = UINT16_MAX;
// The part with the fewest ports. Among links, they flood ahead of the prefixes that they stand in for.
inline constexpr std::uint16_t kAggregatesPart = kLinkParts - 1;
inline constexpr std::size_t kPortsPerPart = 96;
inline constexpr std::size_t kPrefixesPerPart = 56;

// With its items. A larger one could not be flooded over every link.
inline constexpr std::size_t kMaxAdvertSize = 1100;

constexpr std::uint16_t part_of(PortNumber port) { return raw(port) / kPortsPerPart; }

struct AdvertKey {
  RouterId origin{};
  std::uint16_t part = 0;

  bool holds_links() const { return part < kLinkParts; }
  bool holds_prefixes() const { return !holds_links() && part != kLoadPart; }
  AdvertKey next() const { return {origin, static_cast<std::uint16_t>(part + 1)}; }
  auto operator<=>(const AdvertKey&) const = default;
};

// Greater is newer.
struct AdvertVersion {
  Sequence sequence{};
  std::uint32_t content_hash = 0;

  bool operator==(const AdvertVersion&) const = default;
  std::strong_ordering operator<=>(const AdvertVersion& other) const {
    return sequence != other.sequence ? compare_sequences(sequence, other.sequence)
                                      : content_hash <=> other.content_hash;
  }
};

// From best to worst. A link is as bad as the worse of its two ends says.
enum class LinkCondition : std::uint8_t { kClean = 0, kDrained = 64, kLossy = 128, kSuspect = 192 };

// kLossy is the first of this many conditions, each for more loss than the last.
inline constexpr unsigned kLossDegrees = 8;

constexpr LinkCondition lossy_condition(unsigned degree) {
  return static_cast<LinkCondition>(raw(LinkCondition::kLossy) + degree);
}

constexpr bool is_lossy(LinkCondition condition) {
  return condition >= LinkCondition::kLossy && condition < lossy_condition(kLossDegrees);
}

// A condition that this release does not know counts as the next worse one that it does, or as the worst.
constexpr LinkCondition known_condition(LinkCondition stated) {
  if (stated == LinkCondition::kClean || is_lossy(stated)) return stated;
  if (stated <= LinkCondition::kDrained) return LinkCondition::kDrained;
  return stated < LinkCondition::kLossy ? LinkCondition::kLossy : LinkCondition::kSuspect;
}

// What a router knows of a suspect link beyond its silence. It is added to kSuspect on the wire.
enum class FailureProof : std::uint8_t {
  kNone,
  kCut,         // The neighbour answers by an alternate path (rule L11).
  kRouterLost,  // Others of its neighbours have lost it too (rule L12).
};
inline constexpr unsigned kFailureProofs = 3;

constexpr FailureProof proof_in(LinkCondition stated) {
  const unsigned proof = raw(stated) - raw(LinkCondition::kSuspect);
  return proof < kFailureProofs ? static_cast<FailureProof>(proof) : FailureProof::kNone;
}

struct AdvertLink {
  PortNumber port{};
  Address far_end;
  std::uint32_t cost = 0;
  LinkCondition condition{};
  FailureProof proof{};

  bool operator==(const AdvertLink&) const = default;
};

// What else is said of a router or a link. Any part may hold some, and they are flooded with it.
struct AdvertItem {
  // By port within the part: how often its link has become suspect, modulo 256 (rule R10).
  static constexpr std::uint8_t kAlarmCounts = 1;
  // In a part for prefixes: see Generation.
  static constexpr std::uint8_t kGeneration = 3;
  // In part 0: the last part that the router has filled with prefixes, unless that is the first.
  static constexpr std::uint8_t kLastPrefixPart = 4;
  // In a part for prefixes: their group, unless they are configured.
  static constexpr std::uint8_t kGroup = 16;
  // In part 0: see GroupStates.
  static constexpr std::uint8_t kGroupStates = 17;
  // In kAggregatesPart: see Aggregates.
  static constexpr std::uint8_t kAggregates = 18;
  // Among links: the ids of neighbours whose links are out only until their new sessions are up (rule R15).
  static constexpr std::uint8_t kRestarting = 19;
  // In part 0: see features.hpp.
  static constexpr std::uint8_t kFeatures = 20;
  // Among links: a bit for each port within the part that is on standby.
  static constexpr std::uint8_t kStandby = 21;
  // Notes, which have parts for prefixes to themselves (rule R16). Each is a name and the ports that bear it.
  static constexpr std::uint8_t kTag = 22;
  static constexpr std::uint8_t kRiskGroup = 23;
  static constexpr std::uint8_t kStockRouter = 27;
  // In part 0: the largest packet that the router delivers, if that is a jumbo (rule P6).
  static constexpr std::uint8_t kLargestPacket = 30;

  std::uint8_t type = 0;
  PortNumber port{};  // kNone: it is about the router.
  Bytes value;

  bool operator==(const AdvertItem&) const = default;
};

std::uint64_t checksum_of(const IpPrefix& prefix);

struct AdvertContent {
  // Part 0 only.
  Mode mode{};
  bool drained = false;
  std::string name;

  std::vector<AdvertLink> links;  // In order of port.
  std::vector<IpPrefix> prefixes;
  std::vector<AdvertItem> items;

  // Part 0 only.
  bool retired = false;      // It is a tombstone (rule R9).
  bool withholding = false;  // None of the router's prefixes counts for now.
  bool has_prefixes = false;
  bool reads_groups = false;  // It can route on part of another's prefixes. Only 0.10.0 asks.
  bool is_returning = false;  // It has restarted, and some neighbour may be yet to hear of it (rule F6).

  // Replaces the item of this type, or removes it if `value` is empty. Items stay in order of type.
  void set_item(std::uint8_t type, Bytes value);
  bool operator==(const AdvertContent&) const = default;
};

// An advertisement's links, read where they lie, in order of port.
class AdvertLinks {
 public:
  static constexpr std::size_t kEntrySize = 8;

  struct Iterator {
    const std::uint8_t* entry;

    AdvertLink operator*() const {
      const auto cost_and_condition = load<std::uint32_t>(entry + 4);
      const auto stated = static_cast<LinkCondition>(cost_and_condition >> 24);
      return {load<PortNumber>(entry),
              {load<RouterId>(entry + 1), load<PortNumber>(entry + 3)},
              cost_and_condition & kMaxLinkCost,
              known_condition(stated),
              proof_in(stated)};
    }
    void operator++() { entry += kEntrySize; }
    bool operator==(const Iterator&) const = default;
  };

  // Whole entries.
  explicit AdvertLinks(ByteView bytes) : bytes_(bytes) {}

  Iterator begin() const { return {bytes_.data()}; }
  Iterator end() const { return {bytes_.data() + bytes_.size()}; }
  std::optional<AdvertLink> find(PortNumber port) const;

 private:
  ByteView bytes_;
};

// Kept as it travels, which is compact and is flooded without encoding again. Copies share the bytes.
class Advert {
 public:
  Advert(AdvertKey key, Sequence sequence, const AdvertContent& content);
  // Null unless `bytes` is exactly one well-formed advertisement.
  static std::optional<Advert> decode(ByteView bytes);

  AdvertKey key() const;
  AdvertVersion version() const;
  AdvertContent content() const;
  ByteView bytes() const { return {block_.get() + sizeof(Size), load<Size>(block_.get())}; }

  // Parts of content() that need no allocation.
  Mode mode() const;
  bool is_drained() const;
  bool is_retired() const;
  bool is_withholding() const;
  bool origin_has_prefixes() const;
  bool origin_reads_groups() const;
  bool origin_is_returning() const;
  bool lists_nothing() const { return list_at() == bytes().size(); }
  AdvertLinks links() const;
  std::size_t prefix_count() const;
  // The value of the item of this type. Empty if there is none.
  ByteView item(std::uint8_t type) const;
  bool says_the_same_as(const Advert& other) const;
  bool lists_the_same_as(const Advert& other) const;

  // A run is of consecutive parts for prefixes that differ only in their number (rule F10).
  bool continues_run_of(const Advert& previous) const;
  // The same in another part for prefixes.
  Advert renumbered(std::uint16_t part) const;

 private:
  using Size = std::uint32_t;

  explicit Advert(ByteView bytes);
  std::uint8_t flags() const;
  // Where the size of the items stands, and where the links or prefixes begin.
  std::size_t items_at() const;
  std::size_t list_at() const;
  bool has_valid_content() const;

  std::shared_ptr<const std::uint8_t[]> block_;  // The size, and then the bytes.
};

}  // namespace plantain
