// Blames each lost or late packet of a watched pair on an event, and times every event's outage and
// disruption.
#pragma once

#include <set>

#include "lab/check/disturbances.hpp"

namespace plantain {

class OutageMeter {
 public:
  explicit OutageMeter(const Evidence& evidence) : evidence_(evidence) {}

  void measure(const WatchedPair& watched);
  // Report::events has an entry for each of Timeline::events().
  void add_to(Report& report) const;
  const Disturbances& disturbances() const { return disturbances_; }

 private:
  // Packets that were sent close together form a run.
  struct Runs {
    std::uint64_t packets = 0;
    Duration first{};
    Duration last{};
    Duration total{};

    bool reaches(Duration sent) const;
    void add(Duration sent, Duration interval);
  };

  // What one event did to one pair.
  struct Harm {
    Runs lost;
    Runs lost_or_late;
    std::uint64_t last_packet = 0;
    std::map<std::string, std::uint64_t> causes;
  };
  using Harms = std::map<std::size_t, Harm>;  // By event.

  struct Finding {
    std::size_t change;
    RouterPair pair;
    Duration round_trip;  // Not looked up if nothing was lost or late.
    Harm harm;
  };

  void blame_packets(const WatchedPair& watched, Harms& harms);
  std::optional<std::size_t> culprit(const std::set<std::size_t>& suspects, Duration sent, const Harms& harms,
                                     Runs Harm::*runs) const;
  void find_harmless_touches(const WatchedPair& watched, Harms& harms) const;
  const LinkPath& default_route(RouterPair pair, Duration time);
  Duration round_trip(RouterPair pair, Duration time);

  const Evidence& evidence_;
  std::vector<Finding> findings_;
  Disturbances disturbances_;
  std::uint64_t losses_without_event_ = 0;
  std::uint64_t late_without_event_ = 0;
  std::map<std::pair<std::size_t, RouterPair>, LinkPath> default_routes_;  // By epoch and pair.
};

}  // namespace plantain
