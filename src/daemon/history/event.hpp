// What a router remembers of each change in the network. An event is a few numbers; names and words are added
// only when an operator asks.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <variant>

#include "common/base/time.hpp"
#include "core/linkstate/events.hpp"

namespace plantain {

// As both ends together advertise a link, from best to worst.
enum class LinkGrade : std::uint8_t { kUp, kDrained, kLossy, kSuspect, kDown };

// `link` is null if that end does not list it.
constexpr LinkGrade grade_of(const std::optional<AdvertLink>& link) {
  if (!link) return LinkGrade::kDown;
  if (is_lossy(link->condition)) return LinkGrade::kLossy;
  if (link->condition == LinkCondition::kSuspect) return LinkGrade::kSuspect;
  return link->condition == LinkCondition::kDrained ? LinkGrade::kDrained : LinkGrade::kUp;
}

constexpr std::string_view to_string(LinkGrade grade) {
  return std::array{"up", "drained", "lossy", "suspect", "down"}.at(raw(grade));
}

// In each of the next three, `near` is the end that told of it.
struct LinkNews {
  Address near;
  Address far;
  LinkGrade was{};
  LinkGrade is{};
  std::uint8_t loss_degree = 0;
  FailureProof proof{};
  LinkCause cause{};  // Mostly unknown but for this router's own ports.
  bool is_late =
      false;  // From a router that is just back, so it may tell of what happened while that was away.
};

struct CostNews {
  Address near;
  Address far;
  std::uint32_t was = 0;
  std::uint32_t is = 0;
};

struct LoadNews {
  Address near;
  Address far;
  bool is_full = false;
  std::uint8_t offered_percent = 0;
  float rate = 0;  // In bytes a second.
};

struct RouterNews {
  enum class Kind : std::uint8_t {
    kJoined,
    kStopped,
    kRestarted,
    kRetired,
    kUpgraded,
    kMadeLegacy,
    kDrained,
    kUndrained,
    kPrefixesDrained,
    kPrefixesUndrained,
    kPrefixesWithheld,
    kPrefixesReleased,
    kCircuitDown,
    kCircuitUp,
    // Known only of this router.
    kStarted,
    kReloaded,
    kReloadedOnTrial,
    kReloadConfirmed,
    kReloadUndone,
  };

  RouterId router{};
  Kind kind{};
};

struct PrefixNews {
  RouterId router{};
  std::optional<IpPrefix>
      prefix;               // One of them. Null after a large change, of which only the balance is known.
  std::int32_t gained = 0;  // Below 0 for a withdrawal.
};

// From this router.
struct ReachNews {
  bool is_reachable = false;
  std::uint16_t count = 0;
  std::array<RouterId, 12> first{};

  std::span<const RouterId> named() const {
    return {first.data(), std::min<std::size_t>(count, first.size())};
  }
};

struct NetworkEvent {
  using News = std::variant<LinkNews, CostNews, LoadNews, RouterNews, PrefixNews, ReachNews>;
  static constexpr float kNotInstalled = -1;

  Instant heard;
  News news;
  float installed_after_ms = kNotInstalled;
  // By this router, for any reason, in the second after `heard`, and up to a second either side of that.
  std::uint32_t dropped = 0;
  std::uint32_t downgraded = 0;
};

}  // namespace plantain
