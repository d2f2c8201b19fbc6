#include "runtime/worker/worker_thread.hpp"

#include <poll.h>
#include <sys/prctl.h>

#include <random>

#include "common/base/thread_priority.hpp"
#include "runtime/worker/throttle_detector.hpp"

namespace plantain {

WorkerThread::WorkerThread(const DataPlaneSettings& settings, unsigned index, const RewireWorker& rewire,
                           WorkerMail& mail)
    : settings_(settings),
      index_(index),
      mail_(mail),
      worker_(settings, index, rewire, mail),
      thread_([this] { run(); }) {}

WorkerThread::~WorkerThread() {
  stopping_ = true;
  mail_.tasks[index_].ring();
  thread_.join();
}

void WorkerThread::run() {
  if (index_ > 0) Authenticator::use_library_copy(index_);
  const int routers_nice = thread_nice();
  set_up_thread("data", {.nice = kWorkerNice});
  ::prctl(PR_SET_TIMERSLACK, Duration(10us).count());
  LinuxHost host(routers_nice);
  Scheduler scheduler({settings_.batching, settings_.workers, worker_.full_round(), std::random_device{}()},
                      host, Instant::clock::now());
  ThrottleDetector throttle;
  Duration pause{};
  for (Instant wake = kNever; !stopping_;) {
    wait_for_work(wake, scheduler);
    const Instant next_look = worker_.finish_reading(scheduler, read_round(scheduler));
    const Instant now = Instant::clock::now();
    Scheduler::Plan plan = scheduler.end_round(now, worker_.totals());
    const Instant due = std::min(wake, scheduler.oldest_of_round());
    throttle.note({due, std::exchange(pause, plan.pause), now},
                  [&] { return host.cpu_used() + host.queueing().waited; });
    is_throttled_.store(throttle.is_throttled(), std::memory_order_relaxed);
    const Instant next_send = worker_.end_round(scheduler, plan, now);
    wake = plan.goes_on ? now : std::max(std::min(next_look, next_send), now);
    if (throttle.is_throttled()) {
      plan.late = std::max(plan.late, now - due);
      wake = std::min(wake, now + ThrottleDetector::kTick);
    }
    // Only a missed round shows that the device's packets are old, or tells other workers that this one's
    // are.
    if (settings_.tun || settings_.workers > 1) wake = std::min(wake, now + kReviewInterval);
    if (lateness_.note_round(now, plan.late, std::max(wake, now + plan.pause))) mail_.verdicts.ring();
    if (plan.yields) ::sched_yield();
    if (plan.pause > 0ns && pause_until(now + plan.pause, plan.may_be_woken)) scheduler.note_woken(now);
  }
}

// Returns the time afterwards.
Instant WorkerThread::read_round(Scheduler& scheduler) {
  Instant now = Instant::clock::now();
  worker_.begin_round(scheduler, now);
  while (const std::optional<Input> input = scheduler.next_input(now)) {
    worker_.read(*input, scheduler, now);
    now = Instant::clock::now();
    if (!worker_.has_voice() || !scheduler.is_time_to_send(now)) continue;
    worker_.send_all(now);
    wait_for_work(now, scheduler);
    now = Instant::clock::now();
    scheduler.note_sent(now);
  }
  return now;
}

void WorkerThread::wait_for_work(Instant due, Scheduler& scheduler) const {
  std::array<pollfd, kInputs> inputs;
  for (std::size_t input = 0; input < kInputs; ++input)
    inputs[input] = {worker_.descriptor(Input(input)), POLLIN};
  const timespec timeout = due == kNever ? timespec{} : timeout_until(due, Instant::clock::now());
  ::ppoll(inputs.data(), inputs.size(), due == kNever ? nullptr : &timeout, nullptr);
  for (std::size_t input = 0; input < kInputs; ++input) {
    if (inputs[input].revents != 0) scheduler.note_ready(Input(input));
  }
}

// Returns whether something urgent has cut the pause short.
bool WorkerThread::pause_until(Instant end, bool may_be_woken) const {
  std::array<pollfd, 2> urgent{
      {{worker_.descriptor(Input::kExpedited), POLLIN}, {worker_.descriptor(Input::kTasks), POLLIN}}};
  const timespec timeout = timeout_until(end, Instant::clock::now());
  return ::ppoll(urgent.data(), may_be_woken ? urgent.size() : 0, &timeout, nullptr) > 0;
}

}  // namespace plantain
