// Feeds the router's history and its log of losses, and logs the worst of both. It belongs to the control
// thread, and works only in turns that are taken anyway.
#pragma once

#include "core/control/control_plane.hpp"
#include "daemon/history/history.hpp"
#include "daemon/history/loss_log.hpp"
#include "daemon/history/names.hpp"
#include "daemon/status/event_log.hpp"
#include "runtime/worker/data_plane.hpp"

namespace plantain {

struct HistorySnapshot {
  std::vector<NetworkEvent> events;
  std::vector<LossSpell> spells;
  std::optional<Instant> forgotten_before;  // If that matters to what was asked for.
};

class Recorder {
 public:
  // `plane` may still be under construction, and is not used before the first end_turn().
  Recorder(RouterId self, const ControlPlane& plane, const DataPlane& data, Instant now);

  void will_store(const Advert& advert, Instant now);
  void record(const LinkStateEvent& event, Instant now);
  void note(RouterNews::Kind kind, Instant now) { history_.note(last_noted_ = kind, now); }
  RouterNews::Kind last_noted() const { return last_noted_; }
  // Just after it has been handed to the workers.
  void note_table(const ForwardingTable& table);
  void end_turn(Instant now);

  HistorySnapshot snapshot(Instant since, std::size_t most_events, Instant now);
  std::map<RouterId, std::string> neighbor_names() const;
  std::string name_of(RouterId router) const { return names_.name_of(router); }
  const EventCounts& counts() const { return log_.counts(); }

 private:
  void read_losses(const DataPlaneCounters& counters, Instant now);

  const ControlPlane& plane_;
  const DataPlane& data_;
  bool has_plane_ = false;
  Names names_;
  EventLog log_;
  History history_;
  RouterNews::Kind last_noted_ = RouterNews::Kind::kStarted;
  LossLog losses_;
  Instant next_reading_{};
};

}  // namespace plantain
