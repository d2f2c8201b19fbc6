// Measures loss and delay from this router to each egress, and answers others that do (rule P11). It has no
// socket, thread or clock. It needs no wake-up of its own: it works a few times a second, in turns that its
// thread takes anyway, and sends a turn's notes together so that they share datagrams.
#pragma once

#include <functional>
#include <map>

#include "core/forward/forwarding_table.hpp"
#include "core/forward/pair_ledger.hpp"

namespace plantain {

using AddressedNote = std::pair<RouterId, Bytes>;

class PairMeter {
 public:
  // No figure is older, unless its egress does not answer or its pair is waiting for its turn.
  static constexpr Duration kMostBehind = 10s;

  // `counts_pairs` says whether a router has the feature kCountsPairs.
  PairMeter(PairBook& book, std::function<bool(RouterId)> counts_pairs, std::uint32_t random, Instant now);

  void note_routes(std::shared_ptr<const RouteTable> routes, Instant now);
  bool is_due(Instant now) const { return now >= next_tick_; }
  // Once it is due. Returns the notes to send. `time_of_day` is that at `now`.
  std::vector<AddressedNote> tick(Instant now, Duration time_of_day);

  // Settles what has missed its turn, for one egress or all, within about three seconds.
  void catch_up(std::optional<RouterId> egress, Instant now);
  bool is_catching_up() const;
  std::vector<PairStats> stats(Instant now) const;

 private:
  // As an egress.
  struct Arrivals {
    Micros first_packet = INT64_MAX;
    Micros absent_from = INT64_MAX;
    Micros absent_until = INT64_MAX;
    std::array<PairNote::Counts, kTrafficClasses> classes;
  };
  struct Pair {
    PairPeer& peer;
    PairLedger ledger;
    Arrivals arrivals;
    std::uint64_t ask_at = 0;  // A tick.
    unsigned questions = 0;    // About the closed block.
    bool is_awaited = false;   // By an operator.
  };

  void note_reach(Pair& pair, bool is_back, Micros now);
  void hear(const PairBook::Event& event, Micros now, Micros wall_lead, std::vector<AddressedNote>& notes);
  PairNote answer(Pair& pair, const PairNote& question, Micros heard, Micros now);
  void begin_round(Micros now);
  void close(Pair& pair, Micros now);

  PairBook& book_;
  const std::function<bool(RouterId)> counts_pairs_;
  const std::uint32_t random_;
  const Micros born_;
  std::shared_ptr<const RouteTable> routes_ = std::make_shared<RouteTable>();
  std::map<RouterId, Pair> pairs_;
  std::vector<Pair*> closed_;
  Instant next_tick_;
  std::uint64_t ticks_;
  Micros last_round_;
  std::uint64_t packets_so_far_ = 0;
  double allowance_ = 0;  // Blocks that may be closed.
};

}  // namespace plantain
