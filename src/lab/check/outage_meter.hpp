// Blames each loss of a watched pair on an event, and times every event's outage.
#pragma once

#include "lab/check/watched_pair.hpp"

namespace plantain {

class OutageMeter {
 public:
  explicit OutageMeter(const Evidence& evidence) : evidence_(evidence) {}

  void measure(const WatchedPair& watched);
  // Report::events has an entry for each change.
  void add_to(Report& report) const;

 private:
  // What one event did to one pair.
  struct Harm {
    std::uint64_t lost = 0;
    Duration first{};
    Duration last{};
    std::uint64_t last_packet = 0;
    std::map<std::string, std::uint64_t> causes;
  };
  using Harms = std::map<std::size_t, Harm>;  // By change.

  struct Finding {
    std::size_t change;
    RouterPair pair;
    Duration outage;
    Duration round_trip;  // Not looked up if nothing was lost.
    Harm harm;
  };

  void blame_losses(const WatchedPair& watched, Harms& harms);
  void find_harmless_touches(const WatchedPair& watched, Harms& harms) const;
  const LinkPath& default_route(RouterPair pair, Duration time);
  Duration round_trip(RouterPair pair, Duration time);

  const Evidence& evidence_;
  std::vector<Finding> findings_;
  std::uint64_t losses_without_event_ = 0;
  std::map<std::pair<std::size_t, RouterPair>, LinkPath> default_routes_;  // By epoch and pair.
};

}  // namespace plantain
