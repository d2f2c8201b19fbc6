// The answers to `show events` and `show drops`.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "daemon/status/directory.hpp"
#include "daemon/status/recorder.hpp"

namespace plantain {

// A router keeps monotonic times, so that a clock which is set later also corrects its history.
class WallClock {
 public:
  Instant instant_of(double unix_seconds) const;
  double unix_seconds_of(Instant instant) const;

 private:
  Duration lead_ =
      std::chrono::system_clock::now().time_since_epoch() - Instant::clock::now().time_since_epoch();
};

struct HistoryQuery {
  WallClock clock;
  Instant since = Instant::min();
  Instant until = kNever;
  std::optional<RouterId> router;  // Only what concerns it.
  std::size_t last = SIZE_MAX;
};

// Both give the oldest first.
nlohmann::json events_view(const HistorySnapshot& history, const HistoryQuery& query,
                           const Directory& directory);
nlohmann::json drops_view(const HistorySnapshot& history, const HistoryQuery& query,
                          const Directory& directory);

}  // namespace plantain
