#include "lab/check/packet_counter.hpp"

#include <algorithm>

#include "core/forward/counters.hpp"
#include "lab/check/loss.hpp"
#include "lab/check/wording.hpp"

namespace plantain {
namespace {

// At most 2,000 bins cover a run.
Duration delivery_bin_width(Duration duration) { return (duration / 100s + 1) * 50ms; }

// A stalled or impaired link is costed out and in without any change. After a stall it returns at once, and
// after an impairment once its loss is forgotten and any hold-down is over (L4, L5).
constexpr Duration kReturnAfterStall = 1s;
constexpr Duration kReturnAfterImpairment = 5s;

bool links_are_steady(const Evidence& evidence, Duration from, Duration to) {
  const Timeline& timeline = evidence.timeline;
  return std::ranges::none_of(timeline.events().all(), [&](const Change& change) {
    const Event& event = change.event;
    if (event.at > to + kClockDoubt) return false;
    if (event.kind == EventKind::kStall) return from < event.at + event.stall + kReturnAfterStall;
    return event.kind == EventKind::kImpair && event.link &&
           timeline.link_at(event.link->link, std::max(event.at, from - kReturnAfterImpairment)).impaired;
  });
}

void add_reasons(ReasonCounts& total, const std::map<std::string_view, ReasonCount>& part) {
  for (const auto& [reason, count] : part) {
    ReasonCount& sum = total[std::string(reason)];
    sum.total += count.total;
    sum.stable += count.stable;
  }
}

}  // namespace

PacketCounter::PacketCounter(const Evidence& evidence)
    : evidence_(evidence),
      bin_width_(delivery_bin_width(evidence.run.scenario.duration)),
      bins_(std::max<std::size_t>(1, (evidence.run.scenario.duration + bin_width_ - 1ns) / bin_width_)) {}

void PacketCounter::see(const Packet& packet) {
  if (!packet.journey.hops.empty()) count_journey(packet);
  counts_.unobserved += packet.outcome == Outcome::kUnobserved;
  if (!packet.counts()) return;

  DeliveryBin& bin = bins_[std::clamp<std::int64_t>(packet.sent / bin_width_, 0, std::ssize(bins_) - 1)];
  ++counts_.sent;
  ++bin.sent;
  counts_.traced += packet.plan.traced;
  counts_.duplicated += packet.duplicated;
  const Reach& reach = evidence_.timeline.reach_at(packet.sent);
  if (reach.starves(packet.pair())) count_starved(packet);
  if (packet.sent >= capacity_counts_from(evidence_.run.scenario) && reach.any->joins(packet.pair())) {
    ++capacity_.sent;
    capacity_.delivered += !packet.is_lost();
  }
  if (packet.is_lost()) return count_loss(packet, bin);
  ++counts_.delivered;
  ++bin.delivered;
}

void PacketCounter::count_starved(const Packet& packet) {
  const bool at_an_end = evidence_.timeline.router_at(packet.plan.source, packet.sent).starved ||
                         evidence_.timeline.router_at(packet.plan.destination, packet.sent).starved;
  ++(at_an_end ? counts_.starved_ends : counts_.starved_ways);
  (at_an_end ? counts_.starved_ends_lost : counts_.starved_ways_lost) += packet.is_lost();
}

void PacketCounter::count_journey(const Packet& packet) {
  counts_.stamped += !packet.journey.path_id.empty();
  counts_.stamped_in_transit += !packet.journey.path_id.empty() &&
                                packet.journey.hops[packet.journey.stamped_at].visit.in != PortNumber::kNone;
  counts_.stamped_for_legacy += is_open_id(packet.journey.path_id);
  path_id_bytes_ += packet.journey.path_id.size();
  for (const Hop& hop : packet.journey.hops) {
    if (!hop.visit.marked_out || hop.visit.marked_in) continue;
    ++counts_.downgraded;
    const bool is_stable = count_reason(downgrades_, downgrade_text(hop.visit.downgrade), packet, hop.time);
    detours_at_rest_ += is_stable && links_are_steady(evidence_, packet.sent, hop.time);
    return;
  }
}

void PacketCounter::count_loss(const Packet& packet, DeliveryBin& bin) {
  counts_.late += packet.outcome == Outcome::kLate;
  counts_.misdelivered += packet.outcome == Outcome::kMisdelivered;
  const Loss loss = explain_loss(evidence_, packet);
  const Timeline& timeline = evidence_.timeline;
  if (timeline.reach_at(packet.sent).any->joins(packet.pair()) &&
      timeline.reach_at(loss.at).any->joins(packet.pair())) {
    const bool is_stable = count_reason(drops_, loss.cause, packet, loss.at);
    detours_at_rest_ += is_stable && loss.cause == to_string(PacketDrop::kTrail) &&
                        links_are_steady(evidence_, packet.sent, loss.at);
    return;
  }
  ++counts_.unreachable;
  ++bin.unreachable;
}

bool PacketCounter::count_reason(std::map<std::string_view, ReasonCount>& counts, std::string_view reason,
                                 const Packet& packet, Duration at) const {
  ReasonCount& count = counts[reason];
  ++count.total;
  const Timeline& timeline = evidence_.timeline;
  const std::optional<std::size_t> window = timeline.window_at(packet.sent);
  if (!window || timeline.epoch_at(at + kClockDoubt) != timeline.epoch_at(packet.sent)) return false;
  const bool is_stable = packet.sent >= timeline.windows()[*window].from + kRecoveryTime;
  count.stable += is_stable;
  return is_stable;
}

void PacketCounter::add_to(Report& report) const {
  for (const auto field :
       {&PacketCounts::sent, &PacketCounts::delivered, &PacketCounts::traced, &PacketCounts::stamped,
        &PacketCounts::stamped_in_transit, &PacketCounts::stamped_for_legacy, &PacketCounts::downgraded,
        &PacketCounts::unreachable, &PacketCounts::late, &PacketCounts::duplicated,
        &PacketCounts::misdelivered, &PacketCounts::unobserved, &PacketCounts::starved_ends,
        &PacketCounts::starved_ends_lost, &PacketCounts::starved_ways, &PacketCounts::starved_ways_lost}) {
    report.packets.*field += counts_.*field;
  }
  report.detours_at_rest += detours_at_rest_;
  report.capacity.sent += capacity_.sent;
  report.capacity.delivered += capacity_.delivered;
  report.bin_width = bin_width_;
  report.delivery.resize(bins_.size());
  for (std::size_t bin = 0; bin < bins_.size(); ++bin) {
    report.delivery[bin].sent += bins_[bin].sent;
    report.delivery[bin].delivered += bins_[bin].delivered;
    report.delivery[bin].unreachable += bins_[bin].unreachable;
  }
  add_reasons(report.drops, drops_);
  add_reasons(report.downgrades, downgrades_);
}

}  // namespace plantain
