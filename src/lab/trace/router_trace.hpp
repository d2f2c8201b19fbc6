// What a router in the lab or the simulator writes. An empty `folder` keeps the log in memory.
#pragma once

#include "core/linkstate/events.hpp"
#include "lab/trace/trace_log.hpp"

namespace plantain {

// One for each forwarding thread.
class VisitWriter {
 public:
  VisitWriter(const std::filesystem::path& folder, RouterId router)
      : log_(folder, LogKind::kVisits, router) {}

  // Call it before the packet leaves, so that no crash can leave a gap in a journey. `path_id` is read
  // only if visit.stamps().
  void record(const Visit& visit, ByteView path_id = {}) {
    if (visit.stamps()) return record_stamp(visit, path_id);
    log_.append(bytes_of(visit));
  }

  LogView view() const { return log_.view(); }

 private:
  void record_stamp(const Visit& visit, ByteView path_id);

  TraceLog log_;
};

// Calls visitor(visit, path_id) for each record of a kVisits log. False if a record is cut short.
template <typename Visitor>
bool for_each_visit(const LogView& log, Visitor visitor) {
  for (const ByteView piece : log.pieces) {
    ByteReader reader(piece);
    while (!reader.at_end()) {
      const auto visit = reader.read<Visit>();
      const ByteView path_id = visit.stamps() ? reader.take(reader.read<std::uint16_t>()) : ByteView{};
      if (!reader.ok()) return false;
      visitor(visit, path_id);
    }
  }
  return true;
}

// In a larger network, only routers near a restart trace what they store: that grows with the size squared.
inline constexpr std::size_t kMostRoutersFullyTraced = 1'000;

// One for each start of a router, on its control thread.
class ControlWriter {
 public:
  ControlWriter(const std::filesystem::path& folder, RouterId router, AdvertTracing tracing, Instant now);

  // Keeps what the checker needs and ignores the rest.
  void record(const LinkStateEvent& event, Instant now);
  // The control plane has advanced, and published its table.
  void end_turn(Instant now);

  LogView view() const { return log_.view(); }

 private:
  void record_links(const Advert& advert, Instant now);

  TraceLog log_;
  AdvertTracing tracing_;
  Instant next_turn_noted_ = Instant::min();
};

}  // namespace plantain
