#include "link/suites.hpp"

#include <sched.h>

#include <atomic>
#include <sstream>
#include <thread>

#include "link/tcp_flow.hpp"

namespace plantain {
namespace {

const Flow kVoice{0.04, 200, kVoiceTos};

// A negative queue is a policer's bucket.
Fibre bottleneck(double mbps, Duration delay, Duration queue) {
  const double rate = mbps * 1e6 / 8;
  constexpr double kLeastBytes = 6000;
  if (queue > 0ms)
    return {.delay = delay, .mbps = mbps, .queue = std::max(queue, time_to_send(kLeastBytes, rate))};
  const auto bucket = static_cast<std::size_t>(std::max<double>(kLeastBytes, -queue / 1.0s * rate));
  return {.delay = delay, .mbps = mbps, .queue = 0ms, .bucket_bytes = bucket};
}

template <typename Is>
bool has_verdict(const TwoEnds::End& end, Is is) {
  return std::ranges::any_of(end.verdicts, [&](const auto& entry) { return is(entry.second); });
}

bool was_graded(const TwoEnds::End& end) {
  return has_verdict(end, [](const LaneStatus& verdict) { return verdict.loss_grade > 0; });
}

// Each end's first.
std::string tell_grades(const TwoEnds& pair) {
  std::ostringstream told;
  for (const int index : {0, 1}) {
    for (const auto& [time, verdict] : pair.ends[index].verdicts) {
      if (verdict.loss_grade == 0) continue;
      told << "; at " << index << ": grade " << +verdict.loss_grade << " after "
           << (time - TwoEnds::kStart) / 1ms;
      break;
    }
  }
  return told.str();
}

bool was_silent(const TwoEnds::End& end) {
  return has_verdict(end, [](const LaneStatus& verdict) { return verdict.liveness >= Liveness::kSilent; });
}

// Plays a full link for `time`. `use` is what arrives within a second, of the most that could.
std::map<std::string, double> measure_full_link(TwoEnds& pair, const std::vector<Flow>& flows, Duration time,
                                                double payload_share,
                                                const std::function<void()>& each_step = {}) {
  const TwoEnds::End& end = pair.ends[0];
  const Instant from = pair.now;
  const std::uint64_t repairs = end.count(LinkEvent::kRepairs);
  const std::uint64_t sent = end.count(LinkEvent::kDatagramsSent);
  double known = 0;
  play(pair, flows, time, [&] {
    if (each_step) each_step();
    if ((pair.now - from) % kReviewInterval != 0ns) return;
    const double learnt = static_cast<double>(end.gauge(LinkGauge::kLearntBytesPerSecond)) * 8e-6;
    if (std::abs(learnt / end.fibre.mbps - 1) < 0.15) known += kReviewInterval / 1.0s;
  });
  const double repaired = static_cast<double>(end.count(LinkEvent::kRepairs) - repairs) /
                          static_cast<double>(end.count(LinkEvent::kDatagramsSent) - sent + 1);
  pair.run_for(2s);

  double bits = 0;
  std::vector<Duration> voice;
  for (const TwoEnds::Packet& packet : pair.packets) {
    if (packet.from != 0) continue;
    const Duration waited = packet.arrivals > 0 ? packet.delay - end.fibre.delay : 2s;
    if (packet.arrivals > 0 && packet.delay < 1s && packet.sent + waited >= from &&
        packet.sent + waited < from + time)
      bits += 8 * static_cast<double>(packet.size);
    if (packet.tos == kVoiceTos && packet.sent >= from) voice.push_back(waited);
  }
  std::ranges::sort(voice);
  const double use = bits / (time / 1.0us) / end.fibre.mbps / payload_share;
  const bool stalls = end.stalls_per_second > 0;
  return {{"use", use},
          {"under_half", use < 0.5},
          {"graded", std::ranges::any_of(pair.ends, was_graded)},
          {"silent", !stalls && std::ranges::any_of(pair.ends, was_silent)},
          {"voice_p90_ms", voice[voice.size() * 9 / 10] / 1.0ms},
          {"repaired", repaired},
          {"rate_known", known / (time / 1.0s)}};
}

unsigned usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

}  // namespace

Outcome play_full_link(std::uint64_t seed) {
  Picker pick(seed, 2);
  TwoEnds pair(seed, {pick({1U, 1U, 4U, 16U}), pick({1U, 1U, 3U, 8U})});
  const double mbps = pick({1, 2, 5, 20, 50});
  const double load = pick({1.2, 2.0, 4.0});
  const Duration delay = pick({0ms, 2ms, 10ms, 25ms, 75ms, 150ms, 300ms});
  const Duration queue = pick({10ms, 50ms, 200ms, 1000ms, -20ms, -200ms});
  const bool is_told = pick({false, false, true});
  const bool stalls = pick({false, false, false, true});
  const bool has_traffic_back = pick({false, true});
  Fibre fibre = bottleneck(mbps, delay, queue);
  if (queue > 0ms) fibre.bucket_bytes = pick({0, 0, 8192});
  pair.set_both(fibre);
  if (is_told) tell_capacity(pair.ends[0], 4 * mbps);
  settle(pair);
  if (stalls) stall_hosts(pair, 0.3, 200ms);
  std::vector<Flow> flows{{load * mbps}, kVoice};
  if (has_traffic_back) flows.push_back({.mbps = 0.3 * mbps, .from = 1});
  Duration unknown_for{};
  play(pair, flows, 2s, [&, start = pair.now] {
    if (pair.ends[0].gauge(LinkGauge::kLearntBytesPerSecond) == 0) unknown_for = pair.now - start;
  });
  std::ostringstream story;
  story << "mbps=" << mbps << " delay=" << delay / 1ms << " queue=" << queue / 1ms << " load=" << load
        << " told=" << is_told << " stalls=" << stalls << " back=" << has_traffic_back
        << " workers=" << pair.ends[0].workers.size();
  Outcome outcome{measure_full_link(pair, flows, 8s, 0.93), story.str() + tell_grades(pair)};
  outcome.stats["rate_unknown_s"] = unknown_for / 1.0s;
  return outcome;
}

Outcome play_link_with_room(std::uint64_t seed) {
  Picker pick(seed, 3);
  TwoEnds pair(seed, {pick({1U, 1U, 4U, 16U}), pick({1U, 1U, 3U, 8U})});
  const double mbps = pick({0.5, 2.0, 10.0, 30.0});
  const double loss = pick({0.0, 0.01, 0.03, 0.1, 0.3});
  const Duration delay = pick({0ms, 2ms, 10ms, 25ms, 75ms, 150ms});
  const Duration swing = pick({0ms, 0ms, 60ms, 140ms});
  const Duration period = pick({500ms, 1500ms});
  const bool stalls = pick({false, false, true});
  pair.set_both({.delay = delay});
  settle(pair);
  play(pair, {{mbps}}, 1s);

  TwoEnds::End& end = pair.ends[0];
  const Instant start = pair.now;
  const std::size_t earlier = pair.packets.size();
  end.fibre.loss = loss;
  if (stalls) stall_hosts(pair, 0.5, 200ms);
  bool has_rate = false;
  for (const double times : {1, 1, 3}) {
    play(pair, {{times * mbps}}, 2s, [&] {
      end.fibre.delay = delay + waver(swing, period, pair.now - start);
      if ((pair.now - start) % kReviewInterval == 0ns)
        has_rate |= end.gauge(LinkGauge::kLearntBytesPerSecond) > 0;
    });
  }
  const double lost =
      static_cast<double>(lost_since(pair, start)) / static_cast<double>(pair.packets.size() - earlier);
  std::ostringstream story;
  story << "mbps=" << mbps << " loss=" << loss << " delay=" << delay / 1ms << " swing=" << swing / 1ms
        << " period=" << period / 1ms << " stalls=" << stalls << " workers=" << end.workers.size();
  return {{{"failed", lost > 0.001},
           {"lost_share", lost},
           {"false_rate", has_rate},
           {"loss_missed", loss >= 0.03 && !was_graded(end)}},
          story.str()};
}

Outcome play_tcp(std::uint64_t seed) {
  Picker pick(seed, 4);
  TwoEnds pair(seed, {pick({1U, 4U}), pick({1U, 3U})});
  const double mbps = pick({2, 10, 50, 200});
  const Duration delay = pick({2ms, 10ms, 25ms, 75ms});
  const Duration queue = pick({10ms, 50ms, 200ms, 1000ms, -20ms, -200ms});
  const unsigned count = pick({4, 16, 32});
  const bool is_ecn_capable = pick({false, false, true});
  pair.set_both(bottleneck(mbps, delay, queue));
  settle(pair);
  std::vector<TcpFlow> flows;
  flows.reserve(count);
  for (unsigned flow = 0; flow < count; ++flow)
    flows.emplace_back(flow % pair.ends[0].workers.size(), delay + 10ms + flow % 8 * 1ms, is_ecn_capable);
  const auto advance = [&] {
    if (pair.now.time_since_epoch() % 1ms != 0ns) return;
    for (TcpFlow& flow : flows) flow.advance(pair);
  };
  play(pair, {kVoice}, 3s, advance);
  std::ostringstream story;
  story << "mbps=" << mbps << " delay=" << delay / 1ms << " queue=" << queue / 1ms << " flows=" << count
        << " ecn=" << is_ecn_capable << " workers=" << pair.ends[0].workers.size();
  return {measure_full_link(pair, {kVoice}, 7s, 0.94, advance), story.str() + tell_grades(pair)};
}

std::vector<Outcome> play_seeds(Suite suite, std::uint64_t first, std::size_t count) {
  std::vector<Outcome> outcomes(count);
  std::atomic<std::size_t> next = 0;
  std::vector<std::jthread> threads(usable_cores());
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (std::size_t index = next++; index < count; index = next++) outcomes[index] = suite(first + index);
    });
  }
  threads.clear();
  return outcomes;
}

double sum_of(const std::vector<Outcome>& outcomes, const std::string& figure) {
  double sum = 0;
  for (const Outcome& outcome : outcomes) sum += outcome.stats.at(figure);
  return sum;
}

}  // namespace plantain
