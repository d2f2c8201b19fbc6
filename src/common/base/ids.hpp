// The numbers that name things in a Plantain network, as distinct types.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <type_traits>

namespace plantain {

enum class RouterId : std::uint16_t { kNone = 0 };
// Fixed by configuration, 1 to 255, so that a path ID means the same in every topology version.
enum class PortNumber : std::uint8_t { kNone = 0 };
// Orders the advertisements of one router.
enum class Sequence : std::uint64_t {};
enum class KeyId : std::uint8_t {};

enum class Mode : std::uint8_t { kLegacy, kMultipath };

inline constexpr std::size_t kPortSlots = 256;
inline constexpr std::size_t kMaxHops = 255;
inline constexpr std::uint32_t kMaxLinkCost = 16'777'215;

template <typename Enum>
constexpr auto raw(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

// Where a packet is heading: a router or, when `port` is set, the link that leaves it by that port.
struct Address {
  RouterId router{};
  PortNumber port{};

  auto operator<=>(const Address&) const = default;
};

}  // namespace plantain
