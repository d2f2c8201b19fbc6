// What a source takes each link to carry: its own large flows, which it knows at once, and the rest, which is
// what the link has flooded less those. After any source has moved a flow, the link's reports are out of step
// for a moment, so the ledger goes by the moves, as far as those can explain what is reported.
#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "common/base/time.hpp"
#include "core/paths/stretch_book.hpp"
#include "core/wire/load_report.hpp"
#include "core/wire/move_notice.hpp"

namespace plantain {

// For a move to show in its links' reports.
inline constexpr Duration kTimeToReport = 500ms;

class LinkLedger {
 public:
  // In bytes a second.
  struct Account {
    LinkPrice told;
    double own = 0;
    int own_flows = 0;
    double rest = 0;
    double added = 0;  // By own moves that the link cannot have reported yet.

    double rate() const { return told.rate; }
    double load() const { return own + rest; }
  };
  struct OwnFlow {
    EdgeSpan path;
    double size;
  };

  // In place of that router's last.
  void hear(RouterId origin, const LoadReport& report);
  // Another source's. Returns whether it is new.
  bool hear(RouterId origin, const MoveNotice& notice, Instant now);
  bool has_busy_link() const { return busy_routers_ > 0; }

  // Begins a round of placing.
  void open(std::shared_ptr<const GraphShape> shape, std::span<const OwnFlow> flows, Instant now);
  // For a look at the outcome. A second shift can undo it.
  void shift(EdgeSpan from, EdgeSpan to, double size);
  // A shift that lasts.
  void move(EdgeSpan from, EdgeSpan to, double size, Instant now);
  // Of this round's moves, the largest first.
  std::vector<MoveNotice::Change> changes() const;

  // Empty if it has told nothing.
  LinkPrice told(Address link) const;
  Account operator[](EdgeIndex edge) const { return account_of(shape_->near_end(edge)); }

 private:
  struct Unreported {
    double rest = 0;
    double added = 0;
    double gained = 0;  // By any source's moves, and likewise
    double shed = 0;
    Instant until;
  };

  Account account_of(Address link) const;
  Unreported& note_change(Address link, double change, Instant reported_by);
  void forget_reported_moves(Instant now);

  absl::btree_map<RouterId, LoadReport> reports_;
  int busy_routers_ = 0;
  absl::btree_map<RouterId, MoveNotice> notices_;
  absl::btree_map<Address, Unreported> unreported_;
  std::shared_ptr<const GraphShape> shape_;
  std::map<Address, Account> own_;  // Only what is own counts in these.
  absl::btree_map<Address, double> moved_;
};

}  // namespace plantain
