// Decides how long a worker pauses to let a batch fill. A wake-up and a send cost the same for one packet
// as for a hundred, so on a crowded machine waiting saves more time than it takes. With a core to spare
// it only adds delay. The kernel knows which holds: it counts how long each thread queued for a core, and
// how long each core stood idle. A busy host gets a steady Cadence, and a nearly full one longer pauses.
#pragma once

#include "common/base/file_descriptor.hpp"
#include "common/base/time.hpp"
#include "runtime/base/settings.hpp"
#include "runtime/worker/cadence.hpp"
#include "runtime/worker/idle_meter.hpp"

namespace plantain {

// Totals since a thread started.
struct CoreQueueing {
  Duration waited{};
  std::uint64_t turns = 0;
  Duration ran{};
};

// While the cores stand idle for this share of the time.
Duration longest_pause(double idle_share);
// The pause that should follow `pause`, given the mean wait for a core since that was chosen.
Duration next_pause(Duration pause, Duration wait, Duration longest);

// Belongs to the thread that constructs it.
class BatchPacer {
 public:
  // A round that takes `full_round` bytes from the queues is a good batch already. No pause is longer
  // than it takes so many to arrive, so a hub hardly pauses while the routers round it do.
  BatchPacer(Batching batching, std::size_t full_round);

  void note_round(Instant now, std::size_t bytes);
  // When the next round should begin, if the last one emptied every queue.
  Instant next_round(Instant began, Instant now) const;
  // What a full host asks for. A longer cadence takes its place.
  Duration pause() const;
  // Whether what is urgent may end the next pause. Only so many are, or steady voice would end all batching.
  bool may_be_woken(Instant now) const;
  void note_woken(Instant now);
  // The host has long had too few cores for rounds as frequent as neighbours expect by themselves.
  bool is_starved() const;
  // How late the busiest workers of this host must be expected to answer, before they can say so themselves.
  Duration foreseen_lateness() const { return foreseen_lateness_; }
  // Whether all links can bear a stated lateness (rule L9). Only then are rounds made rarer.
  void allow_lateness(bool is_allowed) { may_be_late_ = is_allowed; }
  // For how long a round may read beyond the usual, so that a starved hub's batches grow too.
  Duration extra_reading() const { return may_be_late_ && is_starved() ? pause_ : Duration{}; }
  // It has had no cause to pause.
  bool has_a_core() const { return pause_ == Duration{}; }
  double bytes_per_second() const { return bytes_per_second_; }
  // Whether the thread has lately queued for a core longer than it has run. Costs a system call.
  bool is_short_of_a_core() const;

 private:
  void review(Instant now);
  double full_rounds_in(Duration time) const;
  CoreQueueing read_queueing() const;

  std::size_t full_round_;
  Cadence cadence_;
  FileDescriptor statistics_;
  IdleMeter host_;
  CoreQueueing last_;
  Instant last_review_{};
  Instant wakings_paid_{};
  std::size_t last_round_ = 0;
  std::size_t bytes_since_review_ = 0;
  std::uint64_t rounds_since_review_ = 0;
  unsigned starved_reviews_ = 0;  // In a row.
  unsigned crowded_reviews_ = 0;
  bool may_be_late_ = false;
  Duration pause_{};
  Duration foreseen_lateness_{};
  double bytes_per_second_ = 0;
};

}  // namespace plantain
