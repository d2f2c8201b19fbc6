// Blames each lost or late packet of a watched pair on an event, and times every event's outage and
// disruption.
#pragma once

#include <set>

#include "lab/check/disruption.hpp"
#include "lab/check/disturbances.hpp"
#include "lab/check/shams.hpp"

namespace plantain {

class OutageMeter {
 public:
  explicit OutageMeter(const Evidence& evidence)
      : evidence_(evidence), shams_(evidence.timeline, evidence.run.scenario.duration) {}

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
    Disruption lost_or_late;
    std::uint64_t last_packet = 0;
    std::map<std::string, std::uint64_t> causes;

    Duration disruption() const { return std::max(lost.total, lost_or_late.total()); }
  };
  struct Harms {
    std::map<std::size_t, Harm> by_event;
    std::map<Sham, Harm> by_sham;
  };
  struct Victim;

  struct Finding {
    std::size_t change;
    RouterPair pair;
    Duration round_trip;  // Not looked up if nothing was lost or late.
    Duration interval;
    Harm harm;
  };

  void blame_packets(const WatchedPair& watched, Harms& harms);
  std::set<std::size_t> suspects_of(const Victim& victim) const;
  std::optional<std::size_t> culprit(const Victim& victim, const std::set<std::size_t>& suspects,
                                     const Harms& harms) const;
  void blame(const Victim& victim, Harms& harms);
  void blame_shams(const Victim& victim, Duration last_event, Harms& harms) const;
  void find_harmless_touches(const WatchedPair& watched, Harms& harms) const;
  const LinkPath& default_route(RouterPair pair, Duration time);
  Duration round_trip(RouterPair pair, Duration time);

  const Evidence& evidence_;
  Shams shams_;
  std::vector<Finding> findings_;
  std::map<Sham, Duration> sham_disruptions_;
  Disturbances disturbances_;
  std::uint64_t losses_without_event_ = 0;
  std::uint64_t late_without_event_ = 0;
  std::map<std::pair<std::size_t, RouterPair>, LinkPath> default_routes_;  // By epoch and pair.
};

}  // namespace plantain
