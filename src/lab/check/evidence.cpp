#include "lab/check/evidence.hpp"

#include <algorithm>
#include <thread>

#include "common/base/parallel.hpp"

namespace plantain {
namespace {

enum Fact : std::uint8_t {
  kSent = 1,
  kSentLate = 2,
  kArrived = 4,
  kArrivedLate = 8,
  kArrivedElsewhere = 16,
  kArrivedTwice = 32,
  kListedMissing = 64,
};

CheckOptions with_thread_count(CheckOptions options) {
  if (options.threads == 0) options.threads = usable_cores();
  return options;
}

bool by_first_packet(const SentSpan& a, const SentSpan& b) { return a.first < b.first; }

}  // namespace

Evidence::Evidence(const Run& checked_run, const CheckOptions& given_options)
    : run(checked_run),
      topology(run.scenario.topology),
      options(with_thread_count(given_options)),
      model(run.scenario),
      index(model, run.scenario.duration),
      journeys(run, index, options.threads),
      clocks(compare_clocks(run, model, index, journeys)),
      timeline(run.scenario, events_as_played()),
      link_loads(run, clocks.errors),
      watches_(topology.routers().size()),
      facts_(index.size()) {
  find_watches();
  read_traffic_logs();
}

// An event that several hosts play begins with the first of them.
std::vector<Event> Evidence::events_as_played() const {
  std::vector<Event> events = run.scenario.events;
  std::vector<bool> noted(events.size());
  for_each_log(LogKind::kPlayed, [&](std::size_t host, const LogView& log) {
    log.for_each<PlayedEvent>([&](const PlayedEvent& played) {
      if (played.index >= events.size()) throw std::runtime_error("the traces are of another scenario");
      const Duration at = played.time - clocks.errors[host];
      if (!noted[played.index] || at < events[played.index].at) events[played.index].at = at;
      noted[played.index] = true;
    });
  });
  events.insert(events.end(), run.outside_events.begin(), run.outside_events.end());
  return events;
}

// A lab that never finished kept its records until the fault that ended it.
void Evidence::find_watches() {
  for (std::size_t host = 0; host < run.hosts.size(); ++host) {
    const HostRun& host_run = run.hosts[host];
    const bool lists_missing = std::any_of(host_run.logs.begin(), host_run.logs.end(),
                                           [](const LogView& log) { return log.kind == LogKind::kMissing; });
    const Duration from = host_run.joined > 0s ? host_run.joined : Duration::min();
    for (const RouterIndex router : host_run.routers) {
      std::optional<Duration> to = host_run.stats ? std::optional(Duration::max()) : std::nullopt;
      for (const Event& event : run.outside_events) {
        if (host_run.stats || event.kind != EventKind::kCrash || event.router != router) continue;
        if (event.at > from) to = std::min(event.at, to.value_or(event.at));
      }
      if (to) watches_[router].push_back({from, *to, host, lists_missing});
    }
  }
}

const Evidence::Watch* Evidence::watch_of(RouterIndex router, Duration time) const {
  for (const Watch& watch : watches_[router]) {
    if (watch.from <= time && time < watch.to) return &watch;
  }
  return nullptr;
}

bool Evidence::observes(RouterIndex router, Duration time) const { return watch_of(router, time) != nullptr; }

std::uint8_t Evidence::note(std::size_t packet, std::uint8_t facts) {
  return std::atomic_ref(facts_[packet]).fetch_or(facts, std::memory_order_relaxed);
}

void Evidence::note_arrival(std::size_t host, const Arrival& arrival) {
  const std::optional<std::size_t> packet = index.find(arrival.packet);
  if (!packet) return;
  const PacketPlan plan = model.describe(arrival.packet);
  const Watch* sender = run.hosts.size() > 1 ? watch_of(plan.source, model.due(plan.id)) : nullptr;
  const Duration skew = sender ? clocks.errors[host] - clocks.errors[sender->host] : 0s;
  const Fact fact = arrival.router != router_id(plan.destination)       ? kArrivedElsewhere
                    : arrival.transit_us * 1us - skew > kLongestTransit ? kArrivedLate
                                                                        : kArrived;
  if (note(*packet, fact) & (kArrived | kArrivedLate | kArrivedElsewhere)) note(*packet, kArrivedTwice);
}

void Evidence::read_traffic_logs() {
  for_each_log(LogKind::kSent, [&](std::size_t, const LogView& log) {
    log.for_each<SentSpan>([&](const SentSpan& span) {
      for (std::uint64_t id = span.first; id - span.first < span.count && index.find(id); ++id) {
        facts_[index[id]] |= span.late_us == 0 ? kSent : kSent | kSentLate;
      }
      if (span.late_us != 0) sent_late_.push_back(span);
    });
  });
  std::sort(sent_late_.begin(), sent_late_.end(), by_first_packet);

  // A run that was cut short lists all later packets too, which the host's next run may have received.
  for_each_log(LogKind::kMissing, [&](std::size_t host, const LogView& log) {
    log.for_each<std::uint64_t>([&](std::uint64_t id) {
      const auto packet = index.find(id);
      const Watch* sink = packet ? watch_of(model.describe(id).destination, model.due(id)) : nullptr;
      if (packet && sink && sink->host == host) facts_[*packet] |= kListedMissing;
    });
  });

  // One sink's log can hold most of the packets, so logs are shared out in slices.
  constexpr std::size_t kSliceBytes = 65'536 * sizeof(Arrival);
  std::vector<std::pair<std::size_t, LogView>> slices;
  for_each_log(LogKind::kArrivals, [&](std::size_t host, const LogView& log) {
    for (const ByteView piece : log.pieces) {
      for (std::size_t at = 0; at < piece.size(); at += kSliceBytes) {
        slices.emplace_back(host,
                            LogView{.pieces = {piece.subspan(at, std::min(kSliceBytes, piece.size() - at))}});
      }
    }
  });
  in_parallel(options.threads, slices.size(), [&](unsigned, std::size_t slice) {
    slices[slice].second.for_each<Arrival>(
        [&](const Arrival& each) { note_arrival(slices[slice].first, each); });
  });
}

Outcome Evidence::outcome_of(const Packet& packet, std::uint8_t facts) const {
  if (!(facts & kSent)) return Outcome::kNotSent;
  if (facts & kArrived) return Outcome::kDelivered;
  if (facts & kArrivedLate) return Outcome::kLate;
  if (facts & kArrivedElsewhere) return Outcome::kMisdelivered;
  const Watch* sink = watch_of(packet.plan.destination, model.due(packet.plan.id));
  if (!sink) return Outcome::kUnobserved;
  return sink->lists_missing && !(facts & kListedMissing) ? Outcome::kDelivered : Outcome::kLost;
}

void Evidence::read(std::uint64_t id, Packet& packet) const {
  const std::uint8_t facts = facts_[index[id]];
  packet.plan = model.describe(id);
  packet.sent = model.due(id);
  journeys.read(id, packet.sent, clocks.errors, packet.journey);
  packet.outcome = outcome_of(packet, facts);
  packet.duplicated = facts & kArrivedTwice;
  if (const Watch* sender = watch_of(packet.plan.source, packet.sent))
    packet.sent -= clocks.errors[sender->host];
  if (facts & kSentLate) {
    const auto after = std::upper_bound(sent_late_.begin(), sent_late_.end(), SentSpan{id}, by_first_packet);
    packet.sent += after[-1].late_us * 1us;
  }
}

}  // namespace plantain
