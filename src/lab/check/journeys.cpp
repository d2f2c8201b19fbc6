#include "lab/check/journeys.hpp"

#include <algorithm>

#include "common/base/parallel.hpp"
#include "lab/trace/router_trace.hpp"

namespace plantain {
namespace {

// One that fits no earlier record of its router stays, and so counts as a second visit.
void merge_taken_back(Journey& journey) {
  std::vector<Hop>& hops = journey.hops;
  for (auto again = hops.begin(); again != hops.end();) {
    const auto first =
        !again->visit.is_taken_back ? again : std::find_if(hops.begin(), again, [&](const Hop& hop) {
          return hop.router == again->router && hop.visit.out == again->visit.in;
        });
    if (first == again) {
      ++again;
      continue;
    }
    journey.withdrawn.push_back(*first);
    first->time = again->time;
    first->link = again->link;
    first->visit.out = again->visit.out;
    first->visit.drop = again->visit.drop;
    first->visit.marked_out = again->visit.marked_out;
    if (!again->visit.stamped_in) {  // Any stamp that the router had written was taken back too.
      first->visit.stamped_out = again->visit.stamped_out;
      first->path_id = again->path_id;
    }
    if (again->visit.downgrade != 0) first->visit.downgrade = again->visit.downgrade;
    again = hops.erase(again);
  }
}

}  // namespace

Duration widen(ShortTime time, Instant zero, Duration near) {
  const Instant expected = std::chrono::floor<std::chrono::microseconds>(zero + near);
  const auto off_by = static_cast<std::int32_t>(raw(time) - raw(short_time(expected)));
  return expected - zero + off_by * 1us;
}

void read_stamped_ports(ByteView path_id, std::vector<PortNumber>& ports) {
  constexpr std::size_t kPreambleBytes = 2;
  constexpr std::size_t kHashBytes = 4;
  ports.clear();
  if (path_id.size() <= kPreambleBytes + kHashBytes) return;
  const std::size_t hops = path_id[0];
  const std::size_t port_bits = path_id[1] % 8 + 1;
  const ByteView fields = path_id.subspan(kPreambleBytes, path_id.size() - kPreambleBytes - kHashBytes);
  if (hops * (1 + port_bits) > fields.size() * 8) return;

  for (std::size_t hop = 0; hop < hops; ++hop) {
    const std::size_t first_bit = hop * (1 + port_bits) + 1;  // After the bit that says "legacy".
    const unsigned two_bytes = load<std::uint16_t>(&fields[first_bit / 8]);
    ports.push_back(static_cast<PortNumber>((two_bytes >> first_bit % 8) % (1U << port_bits)));
  }
}

bool names_a_bundle(ByteView path_id, std::size_t hop) {
  const auto is_legacy = [&](std::size_t each) {
    const std::size_t bit = each * (path_id[1] % 8 + 2);
    return each < path_id[0] && (path_id[2 + bit / 8] >> bit % 8) % 2 == 1;
  };
  return is_legacy(hop) && is_legacy(hop + 1);
}

template <typename Action>
void JourneyStore::for_each_stored_visit(unsigned threads, Action action) {
  std::vector<std::pair<std::size_t, const LogView*>> logs;
  for (std::size_t host = 0; host < run_.hosts.size(); ++host) {
    for (const LogView& log : run_.hosts[host].logs) {
      if (log.kind == LogKind::kVisits) logs.emplace_back(host, &log);
    }
  }
  in_parallel(threads, logs.size(), [&](unsigned, std::size_t item) {
    const std::size_t host = logs[item].first;
    const RouterIndex router = router_index(logs[item].second->router);
    const std::size_t ports = run_.scenario.topology.links_of(router).size();
    const bool whole = for_each_visit(*logs[item].second, [&](const Visit& visit, ByteView path_id) {
      if (raw(visit.in) > ports || raw(visit.out) > ports) {
        well_formed_ = false;
      } else if (const auto packet = index_.find(visit.packet)) {
        action(*packet, visit, path_id, router, host);
      }
    });
    if (!whole) well_formed_ = false;
  });
}

// A counting sort by packet. One pass sizes each packet's share of the array, and another fills it.
JourneyStore::JourneyStore(const Run& run, const PacketIndex& index, unsigned threads)
    : run_(run), index_(index) {
  const bool sampled = run.scenario.traffic.traced < 1 || run.scenario.traffic.probes_traced < 1;
  if (sampled) {
    recorded_ = PacketSubset(index.size());
    for_each_stored_visit(threads, [&](std::size_t packet, auto&&...) { recorded_.add(packet); });
  }
  path_ids_.resize(sampled ? recorded_.number_members() : index.size());
  ends_.resize(path_ids_.size() + 1);

  const auto take_next = [&](std::size_t packet) {
    return std::atomic_ref(ends_[recorded_.number_of(packet) + 1]).fetch_add(1, std::memory_order_relaxed);
  };
  for_each_stored_visit(threads, [&](std::size_t packet, auto&&...) { take_next(packet); });

  std::uint64_t total = 0;
  for (std::uint32_t& end : ends_) total += std::exchange(end, static_cast<std::uint32_t>(total));
  if (total > std::numeric_limits<std::uint32_t>::max()) {
    throw std::runtime_error("the traces hold over 4 billion visits; trace a smaller share of the packets");
  }

  visits_ = std::make_unique_for_overwrite<Stored[]>(total);
  for_each_stored_visit(threads, [&](std::size_t packet, const Visit& visit, ByteView path_id,
                                     RouterIndex router, std::size_t host) {
    Stored& stored = visits_[take_next(packet)];
    std::copy_n(bytes_of(visit).begin() + sizeof visit.packet, 8, stored.rest_of_visit.begin());
    stored.router = static_cast<std::uint16_t>(router);
    stored.host = static_cast<std::uint16_t>(host);
    if (!path_id.empty()) keep_stamp(recorded_.number_of(packet), path_id);
  });
}

void JourneyStore::keep_stamp(std::size_t position, ByteView path_id) {
  const std::uint8_t* none = nullptr;
  if (std::atomic_ref(path_ids_[position]).compare_exchange_strong(none, path_id.data())) return;
  const std::scoped_lock lock(further_mutex_);
  further_path_ids_.emplace(position, path_id.data());
}

ByteView JourneyStore::stamp_of(std::size_t position, const Stored& visit) const {
  const auto length_of = [](const std::uint8_t* id) { return id - sizeof(std::uint16_t); };
  const std::uint8_t* id = path_ids_[position];
  for (auto [other, end] = further_path_ids_.equal_range(position); other != end; ++other) {
    const std::uint8_t* its_visit = length_of(other->second) - visit.rest_of_visit.size();
    if (std::equal(visit.rest_of_visit.begin(), visit.rest_of_visit.end(), its_visit)) id = other->second;
  }
  return id != nullptr ? ByteView{id, load<std::uint16_t>(length_of(id))} : ByteView{};
}

void JourneyStore::read(std::uint64_t packet, Duration due, std::span<const Duration> clock_errors,
                        Journey& journey) const {
  journey.hops.clear();
  journey.withdrawn.clear();
  journey.joined = 0;
  journey.path_id = {};
  journey.stamped_at = 0;
  if (!has(packet)) return;
  const std::size_t position = recorded_.number_of(index_[packet]);
  for (std::size_t slot = ends_[position]; slot < ends_[position + 1]; ++slot) {
    const Stored& stored = visits_[slot];
    std::array<std::uint8_t, sizeof(Visit)> bytes{};
    std::copy_n(stored.rest_of_visit.begin(), 8, bytes.begin() + sizeof packet);
    Hop hop{std::bit_cast<Visit>(bytes), stored.router, stored.host};
    hop.time = widen(hop.visit.time, run_.hosts[hop.host].zero, due) - clock_errors[hop.host];
    if (hop.forwards()) hop.link = run_.scenario.topology.links_of(hop.router)[raw(hop.visit.out) - 1];
    if (hop.visit.stamps()) hop.path_id = stamp_of(position, stored);
    const auto later = std::find_if(journey.hops.begin(), journey.hops.end(),
                                    [&](const Hop& other) { return other.time > hop.time; });
    journey.hops.insert(later, hop);
  }
  merge_taken_back(journey);
  join(journey);
  const auto stamper = std::ranges::find_if(journey.hops, [](const Hop& hop) { return hop.visit.stamps(); });
  if (stamper == journey.hops.end()) return;
  journey.path_id = stamper->path_id;
  journey.stamped_at = stamper - journey.hops.begin();
}

void JourneyStore::join(Journey& journey) const {
  auto next = journey.hops.begin();
  const auto bring_forward = [&](auto is_next) {
    const auto found = std::find_if(next, journey.hops.end(), is_next);
    if (found == journey.hops.end()) return false;
    std::rotate(next, found, found + 1);
    ++next;
    return true;
  };
  bool more = bring_forward([](const Hop& hop) { return hop.visit.in == PortNumber::kNone; });
  while (more && next[-1].forwards()) {
    const TopologyLink& link = run_.scenario.topology.links()[next[-1].link];
    const RouterIndex router = link.other(next[-1].router);
    more = bring_forward(
        [&](const Hop& hop) { return hop.router == router && hop.visit.in == link.port_at(router); });
  }
  journey.joined = next - journey.hops.begin();
}

}  // namespace plantain
