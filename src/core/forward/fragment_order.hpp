// Keeps IPv4 fragments from passing one that their link is repairing (rule P5). Linux gives a datagram up
// once 64 of its sender's other pieces have come between two of its own. They leave in the order in which
// they were sent, and none is dropped, so a host sees what it would behind a slower link.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <map>

#include "core/link/arq/inbound_stream.hpp"

namespace plantain {

class FragmentOrder {
 public:
  // One repair on the longest link. Waits on earlier links count against it, and so does their length.
  static constexpr Duration kLongestWait = 700ms;
  static constexpr std::size_t kMostBytes = 16 << 20;

  // The wait is added to the repair delay.
  using Pass = absl::FunctionRef<void(ByteView record, const Crossing& crossing)>;

  bool empty() const { return streams_.empty(); }
  bool must_hold(const Crossing& crossing) const {
    return crossing.has_passed_a_gap() || (!empty() && streams_.contains(crossing.progress.stream));
  }
  // Without room, the record leaves at once, among all of its stream. `round_trip` is this link's, if known.
  void hold(ByteView record, const Crossing& crossing, bool may_grow, Instant now, Pass pass,
            Duration waited_before = {}, Duration round_trip = {});
  void release(StreamProgress progress, Instant now, Pass pass);
  // Returns when to call again, if ever.
  Instant age(Instant now, Pass pass);

 private:
  struct Held {
    Bytes record;
    Crossing crossing;
    Instant since;
    Instant deadline;  // Hardly later than that of any behind it.

    std::size_t size() const { return sizeof(Held) + record.size(); }
    Instant but_for_repair() const { return since - crossing.repair_delay; }
  };

  struct Stream {
    // By the datagram in which each begins, and whether it goes on in the next.
    std::multimap<std::pair<std::uint64_t, bool>, Held> waiting;
    std::uint64_t settled = 0;
    Instant resumed = kNever;  // Since the last gap was filled.
    Instant resumed_from{};    // When the first to leave then should have come.
  };

  // Returns when the next is due.
  Instant release_due(Stream& stream, Instant now, Pass pass);
  void release_first(Stream& stream, Instant now, Pass pass);

  absl::btree_map<StreamName, Stream> streams_;
  std::size_t bytes_ = 0;
};

}  // namespace plantain
