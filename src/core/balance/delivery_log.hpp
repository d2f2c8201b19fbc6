// The last few seconds of one direction of a link: what it was offered, and what its neighbour says arrived.
// Rules B6 and B7 judge by this alone. Spans are in readings, of about 100 ms, and rates in bytes a second.
#pragma once

#include <boost/circular_buffer.hpp>

#include "core/balance/link_reading.hpp"
#include "core/link/base/link_constants.hpp"

namespace plantain {

// Less than this is too little to measure.
inline constexpr double kLeastTraffic = kSlowestLink / 4;

// What a link does with its traffic.
struct Carriage {
  // TCP that fills a link stays below this share.
  static constexpr double kMostResponsiveLoss = 0.1;

  double delivered = 0;
  double lost = 0;  // Dropped, marked or piling up.

  double offered() const { return delivered + lost; }
  bool is_responsive() const { return lost <= kMostResponsiveLoss * offered(); }
};

class DeliveryLog {
 public:
  static constexpr std::size_t kLength = 40;
  // The shortest span that says anything.
  static constexpr std::size_t kGlance = 3;

  void note(const LinkReading& reading, Instant now);
  // What gathers in a silence says nothing of the rate.
  void note_silence() { unbroken_ = 0; }

  bool covers(std::size_t span) const { return unbroken_ > span; }
  const LinkReading& latest() const { return samples_.back().reading; }
  Carriage carriage(std::size_t span) const;
  // Loss is also what it admitted a round trip ago and has not delivered, wherever that is.
  Carriage outcome(std::size_t span) const;
  bool has_repaired(std::size_t span) const { return rate_of(&LinkReading::repairs, span) > 0; }
  bool has_refused(std::size_t span) const { return rate_of(&LinkReading::refused_bytes, span) > 0; }
  // It carries at least a call, and drops none of it.
  bool serves_voice() const;
  double offered_rate(std::size_t span) const { return rate_of(&LinkReading::offered_bytes, span); }
  double received_rate(std::size_t span) const { return rate_of(&LinkReading::received_bytes, span); }
  double admitted_rate(std::size_t span, std::size_t ago = 0) const;  // Sent or queued.
  double sent_rate(std::size_t span) const;
  // What it was offered and has not delivered, wherever that is.
  double shortfall(std::size_t span, std::size_t ago = 0) const;
  // Whether a queue stood nearly throughout, and it dropped or kept growing. Only a queue of this kind
  // counts.
  bool is_overrun(std::size_t span, bool (*has_queue)(const LinkReading&)) const;
  // Whether it kept delivering, but under half of its traffic, while it lost datagrams and neither host was
  // to blame. That needs no pace, so it shows while the excess is still dropped by the underlay.
  bool falls_behind(std::size_t span) const;
  // Whether it kept falling short by over a tenth of its traffic, while it lost datagrams and neither host
  // was to blame. That includes what repair and a standing queue give up.
  bool keeps_failing(std::size_t span) const;
  // The most that it delivered in any glance. A link that has only stalled catches up in one.
  double best_glance(std::size_t span) const;
  // The most that it delivered in half of the readings in which it had traffic, and in at least so many.
  double usual_rate(std::size_t readings, std::size_t span = kLength) const;
  // The same for the other direction.
  double usual_received_rate(std::size_t readings) const;

 private:
  struct Sample {
    Instant at;
    LinkReading reading;
    // Since the sample before. Medians read these many times a reading, on every link.
    double delivered = 0;
    double received = 0;
  };

  const Sample& sample(std::size_t ago) const { return samples_[samples_.size() - 1 - ago]; }
  double rate_of(double LinkReading::*bytes, std::size_t span, std::size_t ago = 0) const;
  double admitted_by(Instant time) const;
  bool mostly_delivers_with(std::size_t span, bool (*condition)(const LinkReading&)) const;
  double median_of(double Sample::*rate, std::size_t span, double above, std::size_t least_count) const;

  boost::circular_buffer_space_optimized<Sample> samples_{kLength + 1};
  std::size_t unbroken_ = 0;  // Samples since the last silence.
};

}  // namespace plantain
