#include "daemon/shell/stand_in.hpp"

#include <pthread.h>
#include <sys/timerfd.h>

#include "common/base/thread_priority.hpp"
#include "core/linkstate/secure_channel.hpp"

namespace plantain {
namespace {

// Unlike CLOCK_THREAD_CPUTIME_ID, another thread can read it.
clockid_t own_cpu_clock() {
  clockid_t clock{};
  ::pthread_getcpuclockid(::pthread_self(), &clock);
  return clock;
}

}  // namespace

StandIn::StandIn(ControlUnderlay& underlay)
    : underlay_(underlay),
      timer_(checked(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create")),
      control_clock_(own_cpu_clock()),
      thread_([this] { run(); }) {}

StandIn::~StandIn() {
  stopping_ = true;
  set_timer(std::chrono::steady_clock::now(), {});
  thread_.join();
}

void StandIn::speak_for(std::shared_ptr<const PortTable> ports) {
  const std::lock_guard lock(mutex_);
  ports_.swap(ports);
}

void StandIn::expect_beat(Instant next_beat, const Timers& timers) {
  patience_ = timers.longest_patience();
  if (expected_.exchange(next_beat) == next_beat) return;
  set_timer(next_beat + timers.beat / 2, std::max(timers.beat, timers.suspect / 2));
}

// One that is blocked, or running in circles, must not be covered for: it could not route around anything.
// One that gets a little CPU now and then is only starved, and would be worse off with sessions to sync
// again.
bool StandIn::is_control_stuck(LateTurn& turn) const {
  const Instant now = std::chrono::steady_clock::now();
  const Duration cpu = cpu_time(control_clock_);
  if (const Instant beat = expected_; beat != turn.beat) turn = {beat, beat, cpu, cpu};
  if (std::exchange(turn.cpu_at_last, cpu) != cpu) turn.last_ran = now;
  return std::max(now - turn.last_ran, cpu - turn.cpu_at_first) >= patience_.load();
}

void StandIn::set_timer(Instant first, Duration interval) {
  const itimerspec times{.it_interval = timeout_until(Instant(interval), {}),
                         .it_value = timeout_until(first, {})};
  ::timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &times, nullptr);
}

void StandIn::run() {
  set_up_thread("stand-in", {.slice = 100us});
  for (LateTurn turn; !stopping_;) {
    std::uint64_t expiries = 0;
    if (::read(timer_.get(), &expiries, sizeof expiries) < 0) continue;
    if (stopping_ || is_control_stuck(turn)) continue;
    std::unique_lock lock(mutex_);
    const std::shared_ptr<const PortTable> ports = ports_;
    lock.unlock();
    send_signs_of_life(*ports);
    ++turns_;
  }
}

// They go to the beat socket, since a late neighbour has no use for a wake-up.
void StandIn::send_signs_of_life(const PortTable& ports) {
  for (const ForwardingPort& port : ports) {
    if (!port.session) continue;
    const LinkSession& link = *port.session;
    underlay_.send_sign_of_life({link.port, link.destination(Channel::kBeat), seal_sign_of_life(link)});
  }
}

}  // namespace plantain
