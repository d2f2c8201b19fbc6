// Validates ECN on one link (rule L10). A link whose underlay mistreats the field carries on without it, and
// the router's own queue still marks the packets inside. Neither end needs the other's help.
#pragma once

#include <optional>

#include "common/base/time.hpp"
#include "core/wire/link_report.hpp"
#include "core/wire/traffic_class.hpp"

namespace plantain {

// At the sender: finds that ECN-capable datagrams are dropped. It follows one burst of them at a time.
class EcnDropDetector {
 public:
  struct Sample : CounterRange {
    TrafficClass traffic_class{};
  };

  // Whether this burst of first transmissions may leave as ECN-capable.
  bool admits(const Sample& burst, Instant now);
  const std::optional<Sample>& sample() const { return sample_; }
  // Its first datagram needed no repair.
  void note_sample_arrived();

  enum class Blame : std::uint8_t { kLink, kEcn, kEcnFromNowOn };
  Blame note_lost(TrafficClass traffic_class, std::uint64_t counter, Instant now);

 private:
  std::optional<Sample> sample_;
  std::optional<Sample> trial_;  // The last sample that was sent in doubt.
  unsigned lost_in_a_row_ = 0;
  Instant next_trial_{};
};

// At the receiver: whether the underlay's marks mean anything.
class EcnMarkValidator {
 public:
  // Of a data datagram whose field is not Not-ECT.
  void note_data(std::uint8_t ecn, Instant now);
  // Something that left as Not-ECT has come with a mark.
  void note_forged_mark(Instant now);
  bool trusts_marks(Instant now) const;

 private:
  Instant last_forged_ = Instant::min();
  Instant last_data_{};
  Duration run_of_marks_{};  // Pauses in the traffic count for little.
};

}  // namespace plantain
