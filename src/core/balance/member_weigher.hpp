// Decides how much of a bundle's flows each member gets (rule T14). Members begin with their stated rates, or
// alike, and one that is full gives flows to the others. See journal/bundles.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <span>

#include "common/base/decaying_penalty.hpp"
#include "core/balance/link_reading.hpp"
#include "core/wire/member_weights.hpp"

namespace plantain {

class MemberWeigher {
 public:
  using Ports = std::span<const PortNumber>;

  // For each bundle, about every 100 ms.
  void review(Ports bundle, absl::FunctionRef<LinkReading(PortNumber)> read, Instant now);
  // Appends the bundle's. `stated_rate` gives 0 for a port that states none.
  void add_weights(Ports bundle, absl::FunctionRef<double(PortNumber)> stated_rate,
                   MemberWeights& weights) const;

 private:
  struct Count {
    Instant at{};
    double delivered = 0;
    double missed = 0;  // Refused, queued, on its way or given up.
    double refused = 0;
  };

  struct Member {
    void note(const LinkReading& reading, Instant now);
    bool is_losing() const;

    double factor = 1;  // Of its usual weight.
    double stated_rate = 0;
    double rate = 0;  // 0 while it is unknown.
    // In bytes a second, since `from`.
    double offered = 0;
    double delivered = 0;

    Count last;
    Count from;  // Before it was full, or when its weight last fell.
    int full_readings = 0;
    Instant full_at = Instant::min();

    // A flow that fits no member would otherwise be sent from one to the next without end.
    double aim = 0;  // What its last relief should leave it, until that has been seen.
    DecayingPenalty large_moves{60s};
    Instant held_until{};
  };
  using Members = std::span<Member* const>;

  // What its factor is to be multiplied by.
  static double relief_for(Member& member, Members all, Instant now);

  std::map<PortNumber, Member> members_;
};

}  // namespace plantain
