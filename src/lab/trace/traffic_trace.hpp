// What traffic generators and sinks write. An empty `folder` keeps the log in memory. The traffic model
// says everything else about a packet, given its id.
#pragma once

#include <unordered_map>

#include "lab/trace/trace_log.hpp"

namespace plantain {

// One for each generator thread. It notes runs of consecutive ids, so it stays small.
class SentWriter {
 public:
  explicit SentWriter(const std::filesystem::path& folder) : log_(folder, LogKind::kSent) {}

  // For every packet that was handed to its source router, or would have been were that router running.
  // Give `late`, how long after it was due, only for pairs whose outages are timed.
  void sent(std::uint64_t packet, Duration late = {});
  // Call it about once a second and at the end. Packets since the last call are never judged.
  void flush();

  LogView view() const { return log_.view(); }

 private:
  TraceLog log_;
  std::unordered_map<std::uint32_t, SentSpan> open_;  // By the id's high half.
};

// One for each sink thread.
class ArrivalWriter {
 public:
  explicit ArrivalWriter(const std::filesystem::path& folder) : log_(folder, LogKind::kArrivals) {}

  // Only for a packet that is intact. `router` delivered it, `transit` after it was sent.
  void arrived(std::uint64_t packet, RouterId router, Duration transit);

  LogView view() const { return log_.view(); }

 private:
  TraceLog log_;
};

}  // namespace plantain
