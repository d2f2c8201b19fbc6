// Each source port may take another member of a LAG, with another delay. Only within one port do datagrams
// keep their order, so one that is overtaken from another is not yet missing (rule L14).
#pragma once

#include <algorithm>
#include <array>

#include "common/base/ids.hpp"
#include "common/base/time.hpp"
#include "core/link/base/strand.hpp"

namespace plantain {

class StrandDelays {
 public:
  // Of a first attempt.
  void note_accepted(Strand port, std::uint64_t counter, Instant sent, Instant now) {
    Port& own = ports_[raw(port)];
    own.highest = std::max(own.highest, counter);
    own.least.note(now - sent, now);
    least_.note(now - sent, now);
    reached_ = std::max(reached_, sent + own.least.time);
  }

  // These two are of a first attempt that has not come. Whether it stands in a queue, if it is not lost,
  bool is_late(Strand port, Instant sent) const {
    return reached_ > sent + ports_[raw(port)].least.time + kJitter;
  }
  // and whether it is missing.
  bool is_overdue(Strand port, std::uint64_t counter, Instant sent, Instant now) const {
    const Port& own = ports_[raw(port)];
    return own.highest > counter || now > sent + own.least.time + kMembersQueue;
  }

  // How much later than the quickest port's its answers come.
  Duration lag_of(Strand port) const { return std::max(ports_[raw(port)].least.time - least_.time, 0ns); }

 private:
  static constexpr Duration kJitter = 2ms;
  static constexpr Duration kMembersQueue = 20ms;
  static constexpr Duration kUntried = 100ms;
  // A LAG deals its ports anew when a member comes or goes.
  static constexpr Duration kMemory = 2s;

  // The shortest time to an answer, lately.
  struct Least {
    void note(Duration sample, Instant now) {
      if (sample <= time || now >= until) *this = {sample, now + kMemory};
    }

    Duration time = kUntried;
    Instant until{};
  };
  struct Port {
    std::uint64_t highest = 0;
    Least least;
  };

  std::array<Port, kStrands> ports_;
  Least least_;
  // When the newest answer would have come with no queue either way. A report's own wait makes no port late.
  Instant reached_{};
};

}  // namespace plantain
