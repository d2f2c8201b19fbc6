#include "runtime/worker/scheduler.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/base/invariant.hpp"

namespace plantain {
namespace {

// While queues stay full, bundles are sent after this much has been read, full or not.
constexpr std::size_t kLongestRound = 2 << 20;
// Customers' TCP keeps about two of an edge's rounds waiting, whatever rule P7 tells it.
constexpr std::size_t kLongestEdgeRound = 1 << 20;
// Or after this long: a worker that is short of a core must still answer, or its links seem to have failed.
constexpr Duration kLongestReading = kAcknowledgementDelay;
constexpr Duration kLongestUnsent = 400us;
constexpr std::size_t kBacklog = 1 << 20;
// A read that takes longer has lost its core meanwhile, which is not its input's doing.
constexpr Duration kLongestRead = 1ms;
// Reading a customer's packet only to refuse it costs nearly as much as forwarding it. So a worker that is
// short of CPU spends a fixed part of its work on that, and leaves the rest for the kernel to drop.
constexpr std::uint64_t kForwardedPerRefused = 16;
// For how long rationing, a raised priority, a link's pace and a crowd are kept in mind.
constexpr Duration kMemory = 1s;

constexpr Duration kBetweenReviews = 50ms;
// The kernel counts the cores' time in whole ticks.
constexpr double kTicksPerSecond = 100;
constexpr Duration kToFirstMeasure = 100ms;
constexpr Duration kBetweenMeasures = 400ms;
constexpr Duration kOutOfDate = 2s;

// Mean waits for a core. Waking an idle virtual one takes 40 to 90 us.
constexpr Duration kCrowdedWait = 100us;
// With a longer one, the rounds themselves are what fills the host.
constexpr Duration kStarvedWait = 2ms;
constexpr unsigned kReviewsToBeStarved = 3;  // Fewer could be a mishap.
// Threads that want each core.
constexpr double kCrowd = 2;
constexpr double kThrong = 4;
constexpr double kSwamp = 10;

// Those of an edge. A path has two edges and many hubs, and each missed turn costs a packet a whole period,
// so a worker that mostly passes packets on makes two rounds in each.
constexpr Duration kLongestPeriod = 6600us;
// A shorter one saves few rounds.
constexpr Duration kShortestPeriod = kLongestPeriod / 2;
// Workers that share one are woken by the same interrupt, and find the caches warm. But they run in no
// certain order.
constexpr int kPlaces = 4;
struct Load {
  double idle_share;
  double switch_rate;  // Each second and core.
};
// Each pair is further apart than one step moves its measure. A host that seldom switches threads is busy
// with something that fewer rounds would not relieve.
constexpr Load kToLengthen{.idle_share = 0.5, .switch_rate = 4000};
constexpr Load kToKeep{.idle_share = 0.7, .switch_rate = 1500};

constexpr Duration kFixedPause = 1ms;
constexpr Duration kShortestPause = 100us;
constexpr Duration kLongestPause = 8ms;
constexpr Duration kLongestStarvedPause = 50ms;
// On a nearly full host the pause grows as the square of the wait, and would equal it here.
constexpr Duration kEvenWait = 50us;
// On a starved one light workers make far fewer rounds, which leaves the cores to the hubs.
constexpr int kStarvedGain = 12;
// Shares of the time that the cores stand idle. Above the first, the cadence is enough.
constexpr double kNearlyFull = 1.0 / 4;
constexpr double kFull = 1.0 / 16;
// A hub gets no more of a swamped host than any other worker, so it takes many turns to read its backlog.
constexpr int kTurnsOfAHub = 20;
constexpr Duration kLongestForeseen = 400ms;
// Enough at once for the indirect probes and hand-overs of a failure. Steady voice must not end all batching.
constexpr int kWakingsAtOnce = 16;
constexpr Duration kBetweenWakings = 20ms;

// About a seventh of a crowded core. Up to here the router's own priority is enough.
constexpr double kHubBytesPerSecond = 100e6;
constexpr double kStepsPerDoubling = 4;
// A control thread on the same core then still has a seventh of it.
constexpr double kMostSteps = 8;
constexpr int kStepsForTransit = 3;

// How long after its last packet a worker stays awake: if told to poll, and if it has a core to spare.
constexpr Duration kPollingTime = 100ms;
constexpr Duration kSpareTime = 10ms;
// The router's own beats take less than this part of a core, and less than this at a time.
constexpr int kToleratedPart = 16;
constexpr Duration kToleratedLoss = 500us;
constexpr Duration kShortestRest = 2ms;
constexpr Duration kLongestRest = 60s;
constexpr Duration kForgivenAfter = 50ms;

Duration longest_pause(double idle_share) {
  if (idle_share >= kNearlyFull) return {};
  const double part = kFull / std::max(idle_share, 1e-3);
  return std::clamp(std::chrono::duration_cast<Duration>(kLongestPause * part), kLongestPause,
                    kLongestStarvedPause);
}

Duration next_pause(Duration pause, Duration wait, Duration longest) {
  wait = std::min(wait, kLongestStarvedPause);
  const Duration wanted =
      std::min(wait * (wait / kEvenWait), kLongestPause) + kStarvedGain * std::max(wait - kStarvedWait, 0ns);
  const Duration target = std::min(wanted, longest);
  const Duration next = pause + (target - pause) / (target > pause ? 2 : 4);
  return next < kShortestPause ? 0ns : next;
}

}  // namespace

int nice_steps_for(double bytes_per_second) {
  const double doublings = std::log2(std::max(bytes_per_second / kHubBytesPerSecond, 1.0));
  return static_cast<int>(std::min(kStepsPerDoubling * doublings, kMostSteps));
}

Scheduler::Scheduler(const Settings& settings, WorkerHost& host, Instant now)
    : settings_(settings),
      host_(host),
      last_round_ended_(now),
      place_(settings.seed % kPlaces),
      pause_(settings.batching == Batching::kAlwaysWait ? kFixedPause : 0ns),
      has_own_core_(settings.batching == Batching::kAdaptive && host.has_cores_for(settings.workers) &&
                    !host.has_quota()) {}

void Scheduler::begin_round(Instant now) {
  had_left_customers_unread_ = round_.left_customers_unread;
  round_ = {.began = now, .sent = now, .oldest = now};
  // Or rest would seem a stall.
  if (!is_ready(Input::kTun)) queues_[raw(Input::kTun)].note_unstamped_read({}, false, now);
  // A stall may have come after the poll.
  const Instant polled = now > last_round_ended_ + kLongestSleep ? last_round_ended_ : now;
  for (std::size_t input = 0; input < queues_.size(); ++input) {
    if (!ready_[input]) queues_[input].note_empty(polled);
  }
}

// One read of the links can bring a hundred times the work of one of the device, so turns are shared by time.
std::optional<Input> Scheduler::next_input(Instant now) {
  charge_input(now);
  std::size_t next = kInputs;
  for (std::size_t input = 0; input < kInputs; ++input) {
    if (ready_[input] && (next == kInputs || served_[input] < served_[next])) next = input;
  }
  if (next == kInputs) return std::nullopt;
  // A starved hub reads for longer, so that its batches grow too.
  round_.is_out_of_time =
      now >= round_.began + kLongestReading + (may_be_late_ && is_starved() ? pause_ : 0ns);
  if (round_.is_out_of_time || round_.bytes >= (round_.has_read_tun ? kLongestEdgeRound : kLongestRound))
    return std::nullopt;
  // One that is not ready saves nothing up.
  const Duration level = served_[next];
  for (Duration& served : served_) served = std::max(served - level, 0ns);
  ready_[next] = false;
  round_.reading_since = now;
  return round_.reading = Input(next);
}

bool Scheduler::is_time_to_send(Instant now) {
  charge_input(now);
  return pause_ == 0ns && now >= round_.sent + kLongestUnsent && ready_ != decltype(ready_){};
}

void Scheduler::charge_input(Instant now) {
  if (const std::optional<Input> last = std::exchange(round_.reading, std::nullopt))
    served_[raw(*last)] += std::min(now - round_.reading_since, kLongestRead);
}

void Scheduler::note_read(Duration waited, bool has_more, Instant now, std::uint64_t refused) {
  const Input input = round_.reading.value_or(Input::kLinks);
  InputQueue& queue = queues_[raw(input)];
  input == Input::kTun ? queue.note_unstamped_read(waited, has_more, now)
                       : queue.note_read(waited, has_more, now);
  ready_[raw(input)] = has_more;
  round_.has_read_tun |= input == Input::kTun;
  if (input < Input::kAccessPort) return;
  // The next round begins with a read, or it could not learn of room.
  const bool is_closed = (round_.refused += refused) > most_refused_;
  ready_[raw(input)] = has_more && !is_closed;
  const bool is_port = input == Input::kAccessPort;
  if (is_port) round_.left_customers_unread = has_more;
  if (is_closed || queue.is_hopeless(waited) || (is_port && had_left_customers_unread_ && is_rationing(now)))
    rations_until_ = now + kMemory;
}

void Scheduler::note_message(std::size_t bytes, bool is_data, Instant arrived) {
  round_.bytes += bytes;
  round_.has_data |= is_data;
  round_.oldest = std::min(round_.oldest, arrived);
}

void Scheduler::note_overflow() {
  for (const Input input : {Input::kExpedited, Input::kLinks}) queues_[raw(input)].note_overflow();
}

Scheduler::Plan Scheduler::end_round(Instant now, const Totals& totals) {
  const std::uint64_t packets = totals.packets - totals_.packets;
  review_priority(now);
  // A paced link cannot make up for a long pause.
  may_be_late_ = now > totals.last_paced + kMemory;
  span_.bytes += round_.has_data ? round_.bytes : 0;
  ++span_.rounds;
  if (now >= span_.began + kBetweenReviews) review(now, totals);

  Plan plan;
  const bool is_awake = may_stay_awake(now);
  plan.goes_on = is_awake || ready_ != decltype(ready_){};
  plan.yields = is_awake && has_own_core_ && !round_.has_data;
  plan.pause = plan.goes_on ? 0ns : pause_after_round(now);
  plan.may_be_woken = !is_starved() && wakings_paid_ < now + kWakingsAtOnce * kBetweenWakings;
  plan.is_short_of_cpu =
      is_starved() || queue(Input::kExpedited).is_behind() || queue(Input::kLinks).is_behind();
  plan.late =
      std::max(plan.is_short_of_cpu ? std::max(now - round_.oldest, plan.pause) : 0ns, foreseen_lateness_);
  most_refused_ = plan.is_short_of_cpu ? (packets - std::min(packets, round_.refused)) / kForwardedPerRefused
                                       : UINT64_MAX;
  totals_ = totals;
  last_round_ended_ = now;
  return plan;
}

void Scheduler::note_woken(Instant now) { wakings_paid_ = std::max(wakings_paid_, now) + kBetweenWakings; }

Instant Scheduler::all_read_until() const {
  return std::ranges::min_element(queues_, {}, &InputQueue::read_until)->read_until();
}

bool Scheduler::has_backlog() const { return round_.bytes >= kBacklog || round_.is_out_of_time; }

bool Scheduler::is_starved() const { return pause_ > kLongestPause; }

void Scheduler::review(Instant now, const Totals& totals) {
  const bool is_adaptive = settings_.batching == Batching::kAdaptive;
  const Span span = std::exchange(span_, {now, is_adaptive ? host_.queueing() : CoreQueueing{}, totals});
  bytes_per_second_ = static_cast<double>(span.bytes) / ((now - span.began) / 1.0s);
  is_transit_ = 2 * (totals.passed_on - span.totals.passed_on) > totals.packets - span.totals.packets;
  if (!is_adaptive) return;
  // A worker that stays awake has few turns, and most of its rounds did not wait at all.
  const Duration wait =
      (span_.queueing.waited - span.queueing.waited) /
      static_cast<std::int64_t>(std::max(span_.queueing.turns - span.queueing.turns, span.rounds));
  const bool has_queued = wait >= (span.bytes > 0 ? kCrowdedWait : kStarvedWait / 2);
  starved_reviews_ = wait > kStarvedWait ? starved_reviews_ + 1 : 0;
  crowded_reviews_ = has_queued ? crowded_reviews_ + 1 : 0;
  // A worker that wakes for every datagram seldom queues, but it is what makes the others do so.
  const bool is_restless =
      period_ == 0ns && !has_own_core_ && now - span.began < span.rounds * kLongestPeriod;
  const double threads =
      span.bytes > 0 && (is_restless || wait > kStarvedWait) ? host_.runnable_threads() : 0;
  if (crowded_reviews_ > 1 || threads > kCrowd) saw_crowd_ = now;

  // The host is not even looked at unless a pause is in question.
  const bool is_in_question = has_queued || period_ > 0ns || now < saw_crowd_ + kMemory;
  const std::optional<double> idle = is_in_question ? look_at_host(now) : std::nullopt;
  // Until the host has been measured, a throng must do as the sign. Traffic that sets in makes one at once.
  if (!idle) period_ = period_ > 0ns || (is_restless && threads > kThrong) ? kLongestPeriod : 0ns;
  const bool is_swamped = wait > kStarvedWait && threads > kSwamp;
  foreseen_lateness_ = is_swamped ? std::min(kTurnsOfAHub * (wait - kStarvedWait), kLongestForeseen) : 0ns;
  const Duration longest = longest_pause(is_swamped ? 0 : idle.value_or(1));
  const bool may_starve = is_swamped || is_starved() || starved_reviews_ >= kReviewsToBeStarved;
  pause_ =
      next_pause(pause_, has_queued ? wait : 0ns, may_starve ? longest : std::min(longest, kLongestPause));
}

// Returns the share of the time that the cores have lately stood idle, which at first is unknown. Cores that
// a quota withholds count as full.
std::optional<double> Scheduler::look_at_host(Instant now) {
  if (!has_quota_) has_quota_ = host_.has_quota();
  if (*has_quota_) return 0;
  if (now < last_look_ + (idle_share_ ? kBetweenMeasures : kToFirstMeasure)) return idle_share_;
  const CoreTicks before = std::exchange(ticks_, host_.ticks());
  if (now > std::exchange(last_look_, now) + kOutOfDate) {
    period_ = {};
    return idle_share_ = std::nullopt;
  }
  const auto passed = static_cast<double>(std::max<std::int64_t>(ticks_.all - before.all, 1));
  const double idle = std::clamp(static_cast<double>(ticks_.idle - before.idle) / passed, 0.0, 1.0);
  review_cadence(idle, static_cast<double>(ticks_.switches - before.switches) / passed * kTicksPerSecond,
                 now);
  return idle_share_ = idle;
}

// All that share the cores see the same load, so they come to the same period.
void Scheduler::review_cadence(double idle_share, double switch_rate, Instant now) {
  const auto exceeds = [&](const Load& limit) {
    return idle_share < limit.idle_share && switch_rate > limit.switch_rate;
  };
  if (!exceeds(kToKeep)) {
    period_ = idle_share_ && period_ > kShortestPeriod ? period_ / 2 : 0ns;
  } else if (exceeds(kToLengthen) && (period_ > 0ns || now < saw_crowd_ + kMemory)) {
    period_ = std::clamp(2 * period_, kShortestPeriod, kLongestPeriod);
  }
}

// A crowded host gives each worker an equal share of a core, and a hub needs more. On a swamped one, a worker
// that mostly passes packets on goes ahead of those that admit more, which would only wait for it.
void Scheduler::review_priority(Instant now) {
  if (foreseen_lateness_ > 0ns && is_transit_) raised_until_ = goes_ahead_until_ = now + kMemory;
  if (has_backlog() && settings_.batching == Batching::kAdaptive) {
    const CoreQueueing total = host_.queueing();
    if (total.waited - span_.queueing.waited > total.ran - span_.queueing.ran) raised_until_ = now + kMemory;
  }
  // A hub that waits for other routers' control threads seems to be silent, and more is flooded.
  const int usual = is_transit_ && period_ > 0ns ? 0 : kWorkerNice;
  const int least_steps = now < goes_ahead_until_ ? kStepsForTransit : 0;
  const int nice = now < raised_until_ ? -std::max(nice_steps_for(bytes_per_second_), least_steps) : usual;
  if (std::exchange(nice_, nice) != nice) host_.set_nice(nice);
}

// Waking an idle core is most of a hop's delay. But a worker that loses more than a little time to other
// threads must sleep between packets for a while, and for longer each time that it happens again soon.
bool Scheduler::may_stay_awake(Instant now) {
  if (round_.has_data) last_data_ = now;
  if (settings_.batching == Batching::kPoll) return now < last_data_ + kPollingTime;
  if (!has_own_core_ || now >= last_data_ + kSpareTime || now < vigil_.rest_until)
    return vigil_.is_on = false;
  const Duration used = host_.cpu_used();
  const Duration ran = used - std::exchange(vigil_.used, used);
  if (!std::exchange(vigil_.is_on, true)) return true;

  const Duration passed = now - last_round_ended_;
  vigil_.lost = std::max(vigil_.lost + passed - ran - passed / kToleratedPart, 0ns);
  vigil_.kept += ran;
  if (vigil_.lost <= kToleratedLoss) return true;

  const Duration rest = vigil_.kept >= kForgivenAfter
                            ? kShortestRest
                            : std::clamp(4 * vigil_.rest, kShortestRest, kLongestRest);
  vigil_ = {.rest = rest, .rest_until = now + rest};
  has_own_core_ = !host_.has_quota();  // One may have been set since.
  return false;
}

// The longer of what a full host asks for and the wait for this worker's place in the cadence.
Duration Scheduler::pause_after_round(Instant now) const {
  if (round_.has_data && round_.bytes >= settings_.full_round) return {};
  const Duration asked = may_be_late_ ? pause_ : std::min(pause_, kLongestPause);
  const auto pause = std::chrono::duration_cast<Duration>(asked / (1 + full_rounds_in(asked)));
  Duration period = is_transit_ ? period_ / 2 : period_;
  while (full_rounds_in(period) > 1) period /= 2;
  if (period <= pause) return pause;
  const Duration phase = period * place_ / kPlaces;
  const Instant turn = round_.began + period - (round_.began.time_since_epoch() - phase) % period;
  PLANTAIN_INVARIANT(turn > round_.began && turn <= round_.began + period);
  return std::max(turn - now, 0ns);
}

double Scheduler::full_rounds_in(Duration time) const {
  return bytes_per_second_ * (time / 1.0s) / static_cast<double>(settings_.full_round);
}

}  // namespace plantain
