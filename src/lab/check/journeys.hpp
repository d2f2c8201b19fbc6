// Rebuilds each packet's journey from what routers recorded of it. Visits are put in order by the
// ports that join them, so neither the packet's own trail nor agreeing clocks are needed.
#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <unordered_map>

#include "lab/check/connectivity.hpp"
#include "lab/check/packet_index.hpp"
#include "lab/check/packet_subset.hpp"
#include "lab/check/run.hpp"

namespace plantain {

// The time from time 0 that `time` stands for, given that it is within half an hour of `near`.
Duration widen(ShortTime time, Instant zero, Duration near);

struct Hop {
  Visit visit;  // Without its packet and time.
  RouterIndex router = 0;
  std::size_t host = 0;  // In Run::hosts.
  Duration time{};
  LinkIndex link = kNoLink;  // By which it left.
  ByteView path_id;          // If it was stamped here.

  bool forwards() const { return visit.out != PortNumber::kNone; }
  bool delivers() const { return !forwards() && visit.drop == 0; }
};

struct Journey {
  std::vector<Hop> hops;
  std::vector<Hop> withdrawn;  // Ways out that a router chose first, and took the packet back from.
  std::size_t joined = 0;      // This many hops lead on from the ingress with no record missing.
  ByteView path_id;            // As first stamped,
  std::size_t stamped_at = 0;  // by this one of the hops.

  bool is_unbroken() const { return joined == hops.size(); }
  bool ends_in_delivery() const { return is_unbroken() && !hops.empty() && hops.back().delivers(); }
};

// Reads the ports out of a path ID, as docs/reference/wire-data.md lays it out. Empty if it is malformed.
void read_stamped_ports(ByteView path_id, std::vector<PortNumber>& ports);
// Whether the ID says that this hop and the next are both legacy routers'. Its port then names a bundle.
bool names_a_bundle(ByteView path_id, std::size_t hop);
// Whether default routes are to finish the path, after the ID's last port.
inline bool is_open_id(ByteView path_id) { return path_id.size() > 1 && (path_id[1] & 8U) != 0; }

// Any thread may read it. The run's logs must outlive it.
class JourneyStore {
 public:
  JourneyStore(const Run& run, const PacketIndex& index, unsigned threads);

  // `clock_errors` is by host, and is taken off its times.
  void read(std::uint64_t packet, Duration due, std::span<const Duration> clock_errors,
            Journey& journey) const;
  bool has(std::uint64_t packet) const { return recorded_.contains(index_[packet]); }
  // False if a log held something that no router writes.
  bool is_well_formed() const { return well_formed_; }

 private:
  // A Visit with the packet's id replaced by where it was recorded.
  struct Stored {
    std::array<std::uint8_t, 8> rest_of_visit;
    std::uint16_t router;
    std::uint16_t host;
  };

  template <typename Action>
  void for_each_stored_visit(unsigned threads, Action action);
  void keep_stamp(std::size_t position, ByteView path_id);
  ByteView stamp_of(std::size_t position, const Stored& visit) const;
  void join(Journey& journey) const;

  const Run& run_;
  const PacketIndex& index_;
  PacketSubset recorded_;
  std::vector<std::uint32_t> ends_;  // Recorded packet p's visits are from ends_[p] to ends_[p + 1].
  std::unique_ptr<Stored[]> visits_;
  // Into the logs, where the visit and the length come just before. Few packets have more than one.
  std::vector<const std::uint8_t*> path_ids_;
  std::unordered_multimap<std::size_t, const std::uint8_t*> further_path_ids_;
  std::mutex further_mutex_;
  std::atomic<bool> well_formed_ = true;
};

}  // namespace plantain
