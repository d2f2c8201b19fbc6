// The ports, of any router, whose link is costed out or lost, or was just now.
#pragma once

#include <map>
#include <set>

#include "common/base/time.hpp"
#include "core/linkstate/events.hpp"

namespace plantain::sim {

class TroubledPorts {
 public:
  void note(Address port, const LinkChanged& change, Instant now) {
    // A router that is killed reports no loss, and nor does a neighbour that dies with it.
    const bool was_last_up = mended_.erase(port) != 0;
    if (was_last_up || change.from >= LinkStatus::kUp) ports_.insert(port);
    if (change.to == LinkStatus::kUp) mended_.emplace(port, now);
  }

  // Rule L16. Its router is said to be lost.
  void note_accusation(Address port, Instant now) {
    ports_.insert(port);
    if (const auto mended = mended_.find(port); mended != mended_.end()) mended->second = now;
  }

  void forget_old(Instant now) {
    if (now < next_look_) return;
    next_look_ = now + kBetweenLooks;
    std::erase_if(ports_,
                  [&](Address port) { return mended_.contains(port) && now >= mended_.at(port) + kKept; });
  }

  const std::set<Address>& ports() const { return ports_; }

 private:
  // What the third promise allows for recovery.
  static constexpr Duration kKept = 2s;
  static constexpr Duration kBetweenLooks = 100ms;

  std::set<Address> ports_;
  std::map<Address, Instant> mended_;
  Instant next_look_{};
};

}  // namespace plantain::sim
