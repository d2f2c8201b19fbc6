// The packets of one watched pair: a probe, or one of `traffic.pairs` where there are no probes.
#pragma once

#include "lab/check/loss.hpp"
#include "lab/check/path_book.hpp"

namespace plantain {

struct Wait {
  Duration from{};
  Duration length{};
  Place place;
};

struct WatchedPacket {
  std::uint64_t id = 0;
  std::uint64_t flow = 0;
  Duration sent{};
  std::optional<PathNumber> path;  // As far as it got. None if that is not known.
  std::optional<Loss> loss;
  std::optional<RouterIndex> dropped_by;
  Place last_seen;  // If it was lost.
  // If it shows its whole path:
  Duration delivered{};  // By its last router.
  Wait wait;             // Its longest.
  Duration stalled{};    // Of all its waits, what the scenario's stalls explain.

  bool shows_whole_path() const { return path && !loss; }
};

struct WatchedPair {
  RouterPair pair;
  std::vector<WatchedPacket> packets;  // In order of sending.
  Duration interval{};                 // Between two packets.
  const PathBook& paths;
};

}  // namespace plantain
