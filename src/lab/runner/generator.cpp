#include "lab/runner/generator.hpp"

#include <algorithm>
#include <thread>

#include "common/base/thread_priority.hpp"
#include "lab/runner/bundles.hpp"
#include "lab/runner/interruption.hpp"
#include "lab/trace/traffic_trace.hpp"
#include "lab/traffic/test_packet.hpp"

namespace plantain {
namespace {

// Any packet that is this late is noted, lest it be judged in a quiet window that had ended when it left.
constexpr Duration kNotedLag = 50ms;
constexpr Duration kFlushInterval = 1s;
// Larger bundles would be slow for the kernel to allocate, and are no cheaper to read.
constexpr std::size_t kLargestBundle = 30'000;
// A datagram costs as much as thirty packets. So on a full host, a source waits until it has a few.
constexpr double kPacketsWorthADatagram = 4;
constexpr Duration kLongestThrift = 16ms;
constexpr Duration kShortestThriftySleep = 1ms;
// A hub's worker can rise by eight.
constexpr int kStepsAboveRouters = 10;

struct Cursor {
  std::uint64_t next_id;
  Duration due;
  bool watched;
};

struct Source {
  Endpoint access;
  std::vector<Cursor> cursors;
  Duration thrift{};  // The least time between its bundles on a full host.
  Duration next_send{};
};

class Generator {
 public:
  Generator(const TrafficJob& job, Instant zero)
      : job_(job), zero_(zero), socket_({{IpFamily::kV4, {127, 0, 0, 1}}, 0}), log_(job.logs) {
    std::vector<std::vector<Cursor>> cursors(job.scenario.modes.size());
    std::vector<double> pps(cursors.size(), 1);
    const Duration joined = std::max(elapsed(), Duration{});
    const TrafficSettings& traffic = job.scenario.traffic;
    for (std::size_t index = 0; index < job.model.streams().size(); ++index) {
      const Stream& stream = job.model.streams()[index];
      const std::uint64_t first = packet_id(index, job.model.count_due(index, joined));
      cursors[stream.source].push_back({first, job.model.due(first), is_watched(stream, traffic)});
      pps[stream.source] += stream.pps;
    }
    for (const RouterIndex router : job.routers) {
      sources_.push_back({job.placement.access(router), cursors[router],
                          std::min(from_seconds(kPacketsWorthADatagram / pps[router]), kLongestThrift)});
    }
  }

  void run() {
    const Duration end = job_.scenario.duration;
    Duration next_flush{};
    for (Duration round = elapsed(); round < end; round = elapsed()) {
      Duration next = end;
      for (Source& source : sources_) {
        if (source.next_send <= round) send_due(source);
        next = std::min(next, source.next_send);
      }
      job_.tally.sent += std::exchange(sent_, 0);
      if (round >= next_flush) {
        log_.flush();
        next_flush = round + kFlushInterval;
      }
      const Duration shortest = is_thrifty() ? kShortestThriftySleep : kShortestGeneratorSleep;
      std::this_thread::sleep_until(zero_ + std::max(next, round + shortest));
    }
    for (Source& source : sources_) send_due(source);
    job_.tally.sent += sent_;
    report_skip();
    log_.flush();
  }

 private:
  Duration elapsed() const { return now() - zero_; }
  bool is_thrifty() const { return may_be_thrifty_ && job_.tally.is_host_full; }

  void send_due(Source& source) {
    const Duration time = elapsed();
    const Duration until = std::min(time, job_.scenario.duration - 1ns);
    source.next_send = job_.scenario.duration;
    for (Cursor& cursor : source.cursors) {
      if (cursor.due <= until) note_lag(cursor, time);
      for (; cursor.due <= until; cursor.due = job_.model.due(++cursor.next_id))
        add_packet(source, cursor, time);
      source.next_send =
          std::min(source.next_send, cursor.due + (cursor.watched ? Duration{} : job_.fitting.bundle_wait));
    }
    if (is_thrifty()) source.next_send = std::max(source.next_send, time + source.thrift);
    send_bundle(source);
  }

  void note_lag(Cursor& cursor, Duration time) {
    const Duration lag = time - cursor.due;
    priority_.note_lag(lag - job_.fitting.bundle_wait);
    for (Duration longest = job_.tally.longest_lag; lag > longest;) {
      if (job_.tally.longest_lag.compare_exchange_weak(longest, lag)) break;
    }
    if (lag <= job_.fitting.longest_lag) return;
    // One for all the streams that a single standstill held up.
    if (cursor.due >= skip_.to) report_skip();
    skip_ = {skip_.to == 0s ? cursor.due : std::min(skip_.from, cursor.due), time};
    const std::size_t stream = stream_of(cursor.next_id);
    const std::uint64_t resume = packet_id(stream, job_.model.count_due(stream, time));
    job_.tally.skipped += resume - cursor.next_id;
    cursor.next_id = resume;
    cursor.due = job_.model.due(resume);
  }

  void report_skip() {
    if (skip_.to > 0s) job_.tally.skips.note(std::exchange(skip_, {}));
  }

  void add_packet(const Source& source, const Cursor& cursor, Duration time) {
    const PacketPlan plan = job_.model.describe(cursor.next_id);
    if (used_ + plan.size > bundle_.size()) send_bundle(source);
    write_test_packet(plan, time, MutableByteView(bundle_).subspan(used_, plan.size));
    used_ += plan.size;
    ++sent_;
    const Duration late = time - cursor.due;
    log_.sent(plan.id, cursor.watched || late > job_.fitting.bundle_wait + kNotedLag ? late : Duration{});
  }

  void send_bundle(const Source& source) {
    if (used_ == 0) return;
    const int error = socket_.send(source.access, ByteView(bundle_).first(std::exchange(used_, 0)));
    if (error != 0)
      throw std::system_error(error, std::generic_category(), "cannot send to " + to_string(source.access));
  }

  const TrafficJob& job_;
  Instant zero_;
  UdpSocket socket_;
  SentWriter log_;
  std::vector<Source> sources_;
  Bytes bundle_ = Bytes(kLargestBundle);
  std::size_t used_ = 0;
  std::uint64_t sent_ = 0;
  Spell skip_;
  CustomerPriority priority_;
  // Capacities and overloads are set for the bundles that an idle host makes.
  bool may_be_thrifty_ = !job_.scenario.capacity && peak_overload(job_.scenario) == 1;
};

}  // namespace

void CustomerPriority::note_lag(Duration lag) {
  if (lag < kNotedLag || std::exchange(is_raised_, true)) return;
  const int routers = thread_nice();
  for (int step = 1; step <= kStepsAboveRouters; ++step) set_thread_nice(routers - step);
}

Instant TrafficJob::await_zero() const {
  while (tally.zero.load() == kNever) std::this_thread::sleep_for(10ms);
  return tally.zero;
}

void run_generator(const TrafficJob& job) { Generator(job, job.await_zero()).run(); }

}  // namespace plantain
