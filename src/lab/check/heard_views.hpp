// The view behind a router's tables: the advertisements that it held when it made them, priced by rules T1
// and T2. It takes the router's word only for what it stored and when its turns ended. Any thread may ask.
#pragma once

#include <deque>
#include <mutex>

#include "lab/check/advertised.hpp"

namespace plantain {

// By link and sending side.
using CostRanges = std::vector<std::array<CostRange, 2>>;

// A router may fall back on a cost for this long after it has replaced it (P2).
inline constexpr Duration kMemoryOfCosts = 2s;

class HeardViews {
 public:
  // A router's tables rest on what it held at some time from `from` to `to`.
  struct Period {
    RouterIndex router = 0;
    std::size_t life = 0;
    Duration from{};
    Duration to{};

    auto operator<=>(const Period&) const = default;
  };

  HeardViews(const Evidence& evidence, const Advertised& advertised);

  // None if its traces do not tell, or it had only just joined.
  std::optional<Period> period_behind(RouterIndex router, Duration time) const;
  CostRanges costs_in(const Period& period) const;

 private:
  using Versions = std::span<const Advertised::Version>;

  struct Life {
    Duration start;
    std::vector<Duration> turns{Duration::min()};
    std::vector<Duration> stores{Duration::min()};
    // By origin and part: a position in Advertised::versions(). Empty if any is unknown.
    std::vector<std::array<Timeline::History<std::size_t>, kLinkParts>> held;
  };
  struct Router {
    std::once_flag is_read;  // Most never forward a downgraded packet.
    std::vector<Life> lives;
  };

  Life read(const LoggedLife& logged) const;
  std::vector<bool> lost_in(const Period& period) const;
  Versions versions_in(const Period& period, RouterIndex origin, std::uint16_t part) const;

  const Evidence& evidence_;
  const Advertised& advertised_;
  const std::vector<std::vector<LoggedLife>> logged_;
  mutable std::deque<Router> routers_;
};

}  // namespace plantain
