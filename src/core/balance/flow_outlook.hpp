// What one large flow gets on its path, and would get on another, by a source's ledger (rule B5). Sizes are
// in bytes a second. Nothing here knows whether a flow responds to loss: one that does is seen at what it
// gets.
#pragma once

#include <limits>

#include "core/balance/link_ledger.hpp"

namespace plantain {

inline constexpr double kUnlimited = std::numeric_limits<double>::infinity();

class FlowOutlook {
 public:
  // The flow is entered in `ledger`, on `path`. Both outlive this.
  FlowOutlook(const LinkLedger& ledger, EdgeSpan path, double size);

  // The link that leaves the flow least.
  const LinkLedger::Account& bottleneck() const { return bottleneck_; }
  // That link is offered more than it carries, which TCP never does for long.
  bool is_losing() const;
  // Or it is so full that the flow may want more.
  bool is_held_back() const;
  // Whether that much is more than it gets now, beyond the error of flooded loads.
  bool is_gain(double room) const;

  // What the others leave on `way`, if a link of unknown rate had room for `unknown` before the latest moves.
  double room_on(EdgeSpan way, double unknown) const;
  // The same if all but this router's own large flows gave way, and, if `shares`, those shared evenly.
  double hope_on(EdgeSpan way, bool shares) const;

 private:
  // As it would be without the flow.
  LinkLedger::Account without_flow(EdgeIndex edge) const;

  const LinkLedger& ledger_;
  EdgeSpan path_;
  double size_;
  double gets_;
  LinkLedger::Account bottleneck_;
};

// The greatest load on any of its links, as a share of the rate.
double fullness_of(EdgeSpan path, const LinkLedger& ledger);

}  // namespace plantain
