// Decides what a worker does next: which input it reads, when a round ends, how long it then pauses and at
// what priority it runs (rule L9). It reads no clock and makes no system call.
//
// A round costs about the same for one packet as for a hundred, so on a crowded host waiting saves more time
// than it takes. With a core to spare it only adds delay. So a worker stays awake on a core of its own,
// sleeps until work comes on a host with room, keeps a steady cadence on a busy one, and pauses longer on a
// full one (journal/one-scheduler.md).
#pragma once

#include <array>
#include <optional>

#include "core/link/base/link_constants.hpp"
#include "runtime/base/settings.hpp"
#include "runtime/worker/host.hpp"
#include "runtime/worker/input_queue.hpp"

namespace plantain {

enum class Input : std::uint8_t { kExpedited, kLinks, kAccessPort, kTun, kTasks };
inline constexpr std::size_t kInputs = 5;

// Above the router's own.
inline constexpr int kWorkerNice = 5;
// A worker that is away for longer has been stalled.
inline constexpr Duration kLongestSleep = kReviewInterval * 3 / 2;

// By how many nice steps a thread that moves so much must outrank the others to get its share.
int nice_steps_for(double bytes_per_second);

class Scheduler {
 public:
  struct Settings {
    Batching batching = Batching::kAdaptive;
    unsigned workers = 1;
    // So many bytes are a good batch already, and no pause is longer than they take to arrive.
    std::size_t full_round = 0;
    unsigned seed = 0;
  };

  // The worker's, so far.
  struct Totals {
    std::uint64_t packets = 0;  // Those refused at the ingress included.
    std::uint64_t passed_on = 0;
    Instant last_paced = Instant::min();  // When a queue last waited for its link's pace.
  };

  struct Plan {
    bool is_short_of_cpu = false;
    bool goes_on = false;       // The next round follows at once.
    bool yields = false;        // But any other thread that wants the core gets it first.
    Duration pause{};           // Whatever arrives,
    bool may_be_woken = false;  // unless it is urgent.
    Duration late{};            // How late its neighbours must expect its answers.
  };

  Scheduler(const Settings& settings, WorkerHost& host, Instant now);

  void note_ready(Input input) { ready_[raw(input)] = true; }
  void begin_round(Instant now);
  // The ready input that has had least time, until the round is over. The last one is charged up to `now`.
  std::optional<Input> next_input(Instant now);
  // Voice would wait for one long round to be noticed and another to be sent, so an edge that has any sends
  // and looks round as it goes. That costs it smaller batches.
  bool is_time_to_send(Instant now);
  void note_sent(Instant now) { round_.sent = now; }
  // Of the input that is being read. `refused`: so many of its packets were, by links.
  void note_read(Duration waited, bool has_more, Instant now, std::uint64_t refused = 0);
  void note_message(std::size_t bytes, bool is_data, Instant arrived = kNever);
  void note_overflow();
  Plan end_round(Instant now, const Totals& totals);
  // Something urgent has cut the pause short.
  void note_woken(Instant now);

  bool is_ready(Input input) const { return ready_[raw(input)]; }
  const InputQueue& queue(Input input) const { return queues_[raw(input)]; }
  Instant all_read_until() const;
  Instant oldest_of_round() const { return round_.oldest; }
  std::size_t bytes_of_round() const { return round_.bytes; }
  // The round found much waiting, or had no time for it.
  bool has_backlog() const;
  double bytes_per_second() const { return bytes_per_second_; }
  // More comes from the customers than is read, so their queue stays full, and must be short.
  bool is_rationing(Instant now) const { return now < rations_until_; }
  // The host has long had too few cores for rounds as frequent as neighbours expect by themselves.
  bool is_starved() const;

 private:
  void review(Instant now, const Totals& totals);
  std::optional<double> look_at_host(Instant now);
  void review_cadence(double idle_share, double switch_rate, Instant now);
  void review_priority(Instant now);
  bool may_stay_awake(Instant now);
  Duration pause_after_round(Instant now) const;
  void charge_input(Instant now);
  double full_rounds_in(Duration time) const;

  Settings settings_;
  WorkerHost& host_;

  std::array<bool, kInputs> ready_{};
  std::array<Duration, kInputs> served_{};  // Beyond the input whose turn it last was.
  std::array<InputQueue, raw(Input::kTasks)> queues_;
  struct Round {
    Instant began{};
    Instant sent{};
    Instant oldest{};  // When the first of its datagrams arrived.
    std::optional<Input> reading;
    Instant reading_since{};
    std::size_t bytes = 0;
    std::uint64_t refused = 0;
    bool has_data = false;  // Reports do not count, since an idle link has them too.
    bool is_out_of_time = false;
    bool has_read_tun = false;
    bool left_customers_unread = false;
  } round_;
  Instant last_round_ended_;
  Totals totals_;  // Then.
  std::uint64_t most_refused_ = UINT64_MAX;
  bool had_left_customers_unread_ = false;
  Instant rations_until_{};

  struct Span {
    Instant began{};
    CoreQueueing queueing;  // Both are as they were then.
    Totals totals;
    std::size_t bytes = 0;
    std::uint64_t rounds = 0;
  } span_;  // Since the last review.
  double bytes_per_second_ = 0;
  bool is_transit_ = false;       // It mostly passes packets on.
  unsigned starved_reviews_ = 0;  // In a row.
  unsigned crowded_reviews_ = 0;
  Instant saw_crowd_ = Instant::min();
  Instant last_look_ = Instant::min();
  CoreTicks ticks_;
  std::optional<double> idle_share_;
  std::optional<bool> has_quota_;

  Duration period_{};  // Of the cadence. Zero with CPU to spare.
  unsigned place_;
  Duration pause_{};  // What a full host asks for.
  bool may_be_late_ = false;
  Duration foreseen_lateness_{};
  Instant wakings_paid_{};

  int nice_ = kWorkerNice;
  Instant raised_until_{};
  Instant goes_ahead_until_{};

  bool has_own_core_;
  Instant last_data_ = Instant::min();
  struct Vigil {
    Duration used{};  // The thread's CPU time at the last round.
    Duration lost{};  // To other threads, beyond the share that is tolerated.
    Duration kept{};  // Since the last rest.
    Duration rest{};
    Instant rest_until{};
    bool is_on = false;
  } vigil_;
};

}  // namespace plantain
