// What all the links of one worker share.
#pragma once

#include <algorithm>
#include <vector>

#include "core/link/arq/outbound_stream.hpp"
#include "core/link/base/lane_status.hpp"
#include "core/link/base/link_stats.hpp"
#include "core/link/base/link_terms.hpp"

namespace plantain {

// Calls visit(datagram) for each datagram of a burst.
template <typename View, typename Visit>
void for_each_segment(View datagrams, std::size_t segment_size, Visit visit) {
  for (std::size_t at = 0; at < datagrams.size(); at += segment_size) {
    visit(datagrams.subspan(at, std::min(segment_size, datagrams.size() - at)));
  }
}

// None may call back, except to limit the size of datagrams.
class LinkShell {
 public:
  virtual ~LinkShell() = default;

  // Datagrams for the neighbour's data channel, back to back: `segment_size` bytes each, but the last
  // may be shorter.
  virtual void send(const LinkSession& link, ByteView datagrams, std::size_t segment_size,
                    std::uint8_t tos) = 0;
  // The same, from the strand's source port if the shell has several.
  virtual void send_by(Strand /*strand*/, const LinkSession& link, ByteView datagrams,
                       std::size_t segment_size, std::uint8_t tos) {
    send(link, datagrams, segment_size, tos);
  }
  // For the control plane, which must hear of it at once.
  virtual void judge(const LaneStatus& verdict) = 0;
  // An authentic report for the worker that owns its lane. It came by another way, or the kernel joined it to
  // one for this worker.
  virtual void pass_on(ByteView /*report*/, bool /*is_detoured*/) {}
};

struct LinkSettings {
  unsigned worker = 0;               // This one owns the lanes that equal `worker`, modulo `workers`.
  unsigned workers = 1;              // At most kLanes.
  std::size_t burst_bytes = 65'507;  // The most that one send() carries, unless a single datagram is longer.
  StrandUse strands = StrandUse::kNone;

  bool owns(unsigned lane) const { return lane % workers == worker; }
};

// The one that a DataLink sends on.
struct SendingLane {
  unsigned number = 0;
  unsigned index = 0;  // Among those that this router sends on,
  unsigned count = 1;  // of which the link has so many.
};

// A report that must reach a neighbour by another way than their link.
struct DetouredReport {
  RouterId neighbor{};
  Bytes datagram;
  PortNumber link{};                  // kNone if the neighbour reads only what comes by default routes.
  bool needs_alternate_path = false;  // Default routes would not do, since they may still lead into the link.
  bool takes_several_ways = false;
  std::uint64_t indirect_probe = 0;  // The stamp of the one that it holds.
};

struct LinkContext {
  LinkSettings settings;
  LinkShell& shell;
  RouterId self{};
  Instant now{};
  Instant arrived{};     // The datagram that is being received,
  std::uint8_t ecn = 0;  // and its outer field.
  Instant overloaded_until{};
  Instant behind_until{};
  std::uint64_t packets_shed = 0;
  Instant last_paced = Instant::min();
  Instant socket_dropped = Instant::min();  // When this worker last read past a drop.

  // Waiting for the forwarder, which empties both.
  std::vector<ReturnedRecord> returned;
  std::vector<DetouredReport> detoured;
  Bytes scratch;
  // Only encrypted links use these. A report may come inside data, so the two are apart.
  Bytes sealed_burst;
  Bytes opened_data;
  Bytes opened_report;
};

}  // namespace plantain
