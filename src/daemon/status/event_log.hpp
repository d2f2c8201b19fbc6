// Turns link-state events and losses into log lines and counts. It belongs to the control thread.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "common/base/time.hpp"
#include "core/link/base/link_stats.hpp"
#include "core/linkstate/events.hpp"
#include "daemon/history/wording.hpp"

namespace plantain {

// Allows a burst, then one for each `interval`.
class LogBudget {
 public:
  LogBudget(unsigned burst, Duration interval) : burst_(burst), interval_(interval) {}

  bool allows(Instant now);
  // How many were refused since this was last asked.
  std::uint64_t take_refused();

 private:
  unsigned burst_;
  Duration interval_;
  Instant spent_until_{};
  std::uint64_t refused_ = 0;
};

struct EventCounts {
  std::array<std::uint64_t, kRejectionCount> rejected{};
  std::uint64_t adverts_stored = 0;
  std::uint64_t adverts_sent = 0;
  std::uint64_t ports_rewired = 0;
};

class EventLog {
 public:
  using ReadStats = std::function<LinkStats(PortNumber)>;

  EventLog(const Names& names, ReadStats read_stats) : names_(names), read_stats_(std::move(read_stats)) {}

  // A full link stays up, so no event tells of it.
  void look_for_full_links(const std::map<PortNumber, LinkStats>& links, Instant now);
  // Its link has just failed, or is suspect now. With no port: whether any has.
  bool was_silent(PortNumber port, Instant now) const;
  void note(const ReachNews& news, Instant now);
  // One that has just begun.
  void note(const LossSpell& spell, Instant now);
  void record(const LinkStateEvent& event, Instant now);
  const EventCounts& counts() const { return counts_; }

 private:
  void note(const LinkChanged& change, Instant now);
  void note(const DatagramRejected& rejection, Instant now);
  void note(const AdvertStored& stored, Instant now);
  void note(const AdvertSent& sent, Instant now);
  void note(const DuplicateId& duplicate, Instant now);
  void note(const DataBlocked& blocked, Instant now);
  void note(const KeysUnanswered& keys, Instant now);
  void note(const WrongNeighbor& wrong, Instant now);
  void note(const PortRewired& rewired, Instant now);

  // To end a line about the port.
  std::string label_of(PortNumber port, RouterId neighbor) const;

  struct FullLink {
    RouterId neighbor{};
    std::uint64_t signalled = 0;  // Packets dropped or marked, at the last look.
    // What a silent link drops is no sign that it is too small.
    bool is_suspect = false;
    bool has_failed = false;  // At any time since the last look.
    Instant failed_at = Instant::min();
    LogBudget budget{1, 60s};
  };

  const Names& names_;
  ReadStats read_stats_;
  std::map<PortNumber, FullLink> full_links_;
  EventCounts counts_;
  // A budget for each kind, so that a flood of one cannot hide the first line of another.
  LogBudget link_changes_{1000, 100ms};
  LogBudget reach_changes_{20, 10s};
  std::map<LossReason, LogBudget> losses_;
  std::map<PortNumber, LogBudget> unanswered_keys_;
  LogBudget duplicates_{1, 10s};
  LogBudget rewirings_{256, 1s};
  std::vector<LogBudget> rejections_{kRejectionCount, LogBudget(3, 10s)};
};

}  // namespace plantain
