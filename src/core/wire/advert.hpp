// A link-state advertisement: one part of what one router says about itself.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/bytes.hpp"
#include "common/base/ids.hpp"
#include "common/base/ip.hpp"

namespace plantain {

// Each part fits the smallest datagram. The first kLinkParts hold ports, the rest prefixes.
inline constexpr std::uint16_t kLinkParts = 3;
inline constexpr std::size_t kPortsPerPart = 96;
inline constexpr std::size_t kPrefixesPerPart = 56;

// No start comes near this, so there is always room above any sequence that was accepted.
inline constexpr Sequence kMaxSequence{0xf000'0000'0000'0000};

constexpr std::uint16_t part_of(PortNumber port) { return raw(port) / kPortsPerPart; }

struct AdvertKey {
  RouterId origin{};
  std::uint16_t part = 0;

  bool holds_links() const { return part < kLinkParts; }
  auto operator<=>(const AdvertKey&) const = default;
};

// Greater is newer.
struct AdvertVersion {
  Sequence sequence{};
  std::uint32_t content_hash = 0;

  auto operator<=>(const AdvertVersion&) const = default;
};

// From best to worst. A link is as bad as the worse of its two ends says.
enum class LinkCondition : std::uint8_t { kClean, kDrained, kLossy, kSuspect };

struct AdvertLink {
  PortNumber port{};
  Address far_end;
  std::uint32_t cost = 0;
  LinkCondition condition{};

  bool operator==(const AdvertLink&) const = default;
};

struct AdvertContent {
  // Part 0 only.
  Mode mode{};
  bool drained = false;
  std::string name;

  std::vector<AdvertLink> links;  // In order of port.
  std::vector<IpPrefix> prefixes;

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
      return {load<PortNumber>(entry),
              {load<RouterId>(entry + 1), load<PortNumber>(entry + 3)},
              cost_and_condition & kMaxLinkCost,
              static_cast<LinkCondition>(cost_and_condition >> 24)};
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

// Kept as it travels, which is compact and is flooded without encoding again.
class Advert {
 public:
  Advert(AdvertKey key, Sequence sequence, const AdvertContent& content);
  // Null unless `bytes` is exactly one well-formed advertisement.
  static std::optional<Advert> decode(ByteView bytes);

  AdvertKey key() const;
  AdvertVersion version() const;
  AdvertContent content() const;
  ByteView bytes() const { return bytes_; }

  // Parts of content() that need no allocation.
  Mode mode() const;
  bool is_drained() const;
  AdvertLinks links() const;
  bool says_the_same_as(const Advert& other) const;

 private:
  explicit Advert(ByteView bytes) : bytes_(bytes.begin(), bytes.end()) {}
  std::uint8_t flags() const;
  // Where the links or prefixes begin.
  std::size_t list_at() const;
  bool has_valid_list() const;

  Bytes bytes_;
};

}  // namespace plantain
