// What a link counts and measures, for operators.
#pragma once

#include "common/base/counter.hpp"

namespace plantain {

enum class DatagramDrop : std::uint8_t {
  kNone,
  kMalformed,
  kWrongVersion,
  kUnknownSession,  // Also an unknown port, and a datagram from before a restart.
  kUnknownKey,
  kBadTag,
  kReplayed,     // A duplicate, or one that its sender has withdrawn.
  kWrongWorker,  // Only the worker that owns a lane may accept from it.
  kCount
};

enum class LinkEvent : std::uint8_t {
  kNone,
  kDatagramsSent,  // Data, repairs included.
  kBytesSent,      // As capacities count them: with their IP and UDP headers.
  kReportsSent,
  kRepairs,  // Datagrams sent again.
  kQueueDrops,
  kQueueMarks,
  kQuietSpells,
  kIndirectProbes,   // By an alternate path, during those.
  kSizeReductions,   // Times that the underlay seemed to drop large datagrams.
  kBurstReductions,  // And segmented sends of a size that it had carried.
  kBytesRefused,     // Of the packets that a queue dropped or marked.
  kProbesPassed,
  kProbesFailed,
  kEcnFailures,   // Times that the underlay seemed to drop what is ECN-capable.
  kMarksIgnored,  // Datagrams that came with an ECN mark while the underlay's marks meant nothing.
  kCount
};

enum class LinkGauge : std::uint8_t {
  kNone,
  // Of a router's workers, the greatest counts,
  kRoundTripMicroseconds,
  kQueueMicroseconds,
  kLossPerMillion,
  kLearntBytesPerSecond,  // 0 if the link was never found full.
  kMixBytesPerSecond,  // What it carries when a class that the underlay limits apart is full. 0 if none is.
  // and these add up.
  kQueuedBytes,
  kPacedBytes,       // Of those, what waits for a pace that the whole link has found. A busy host ends such a
                     // pace.
  kClassPacedBytes,  // And what waits for the own pace of a class other than the default.
  kExpeditedRefusals,  // Bytes that the queues of those two classes have dropped or marked.
  kAssuredRefusals,
  kExpeditedBytes,  // That they were offered.
  kAssuredBytes,
  kBufferBytes,
  kSentBytesPerSecond,
  kDeliveredBytes,    // In this session.
  kUndeliveredBytes,  // The rest of what it has taken on: queued, on its way, or given up.
  kReceivedBytes,     // In this session, of the data that it accepted from the neighbour.
  kShedBytes,         // In this session, for a neighbour that was short of CPU.
  kBusyHosts,         // Not 0 while either end is short of CPU.
  kCount
};

// In snake case, for tables, JSON and metrics.
std::string_view to_string(DatagramDrop reason);
std::string_view to_string(LinkEvent event);

struct LinkStats {
  CounterSet<LinkEvent> events;
  CounterSet<LinkGauge> gauges;

  // Another worker's, of the same port.
  void add(const LinkStats& other);
  // In bytes a second: the least of `configured_mbps` and the learnt rates. 0 if none is known.
  double rate(double configured_mbps) const;
};

}  // namespace plantain
