#include "lab/check/wording.hpp"

#include <fmt/format.h>

#include "common/input/input_error.hpp"
#include "core/forward/counters.hpp"

namespace plantain {
namespace {

std::string_view outcome_text(Outcome outcome) {
  constexpr std::array kTexts = {"its sender's record is gone",
                                 "its sink's record is gone",
                                 "delivered",
                                 "lost",
                                 "over 1 s late",
                                 "misdelivered"};
  return kTexts.at(raw(outcome));
}

std::string hop_text(const Evidence& evidence, const Hop& hop) {
  const Visit& visit = hop.visit;
  const bool legacy = evidence.timeline.router_at(hop.router, hop.time).mode == Mode::kLegacy;
  std::string text =
      fmt::format("{:>12}  {}{}: in from {}, ", seconds_text(hop.time),
                  router_text(evidence.topology, hop.router), legacy ? " (legacy)" : "",
                  visit.in == PortNumber::kNone ? "a customer" : fmt::format("port {}", raw(visit.in)));
  if (hop.forwards()) {
    const RouterIndex next = evidence.topology.links()[hop.link].other(hop.router);
    text += fmt::format("out by port {} to {}", raw(visit.out), router_text(evidence.topology, next));
    if (evidence.timeline.link_at(hop.link, hop.time).failed) text += " on a failed link";
  } else {
    text += hop.delivers() ? "delivered" : fmt::format("dropped ({})", drop_text(visit.drop));
  }
  if (visit.marked_out)
    text += visit.marked_in ? ", marked" : fmt::format(", marked here ({})", downgrade_text(visit.downgrade));
  return text;
}

}  // namespace

std::string seconds_text(Duration time) { return fmt::format("{:.6f} s", time / 1.0s); }

std::string router_text(const Topology& topology, RouterIndex router) {
  return printable(topology.routers()[router].name);
}

std::string pair_text(const Topology& topology, RouterPair pair) {
  return router_text(topology, pair.source) + " to " + router_text(topology, pair.destination);
}

std::string link_text(const Topology& topology, LinkIndex link) {
  const TopologyLink& ends = topology.links()[link];
  const std::size_t ordinal = topology.ordinal_of(link);
  return fmt::format("{} - {}{}", router_text(topology, ends.a), router_text(topology, ends.b),
                     ordinal == 0 ? "" : fmt::format(" #{}", ordinal));
}

std::string path_text(const Topology& topology, RouterIndex source, const LinkPath& path) {
  std::string text = router_text(topology, source);
  RouterIndex at = source;
  for (const LinkIndex link : path) {
    const PortNumber port = topology.links()[link].port_at(at);
    at = topology.links()[link].other(at);
    text += fmt::format(":{} > {}", raw(port), router_text(topology, at));
  }
  return text;
}

std::string subject_text(const Topology& topology, const Event& event) {
  if (event.link) return link_text(topology, event.link->link);
  if (event.router) return router_text(topology, *event.router);
  if (event.kind == EventKind::kOverload) return fmt::format("{} times the traffic", event.factor);
  return event.routers.empty() ? "" : fmt::format("{} routers", event.routers.size());
}

std::string_view drop_text(std::uint8_t reason) { return to_string(static_cast<PacketDrop>(reason)); }
std::string_view downgrade_text(std::uint8_t reason) { return to_string(static_cast<Downgrade>(reason)); }

std::string journey_text(const Evidence& evidence, const Packet& packet) {
  std::string text = fmt::format("  packet {}.{}, {}, sent at {}, {}", stream_of(packet.plan.id),
                                 number_of(packet.plan.id), pair_text(evidence.topology, packet.pair()),
                                 seconds_text(packet.sent), outcome_text(packet.outcome));
  const Journey& journey = packet.journey;
  if (!journey.path_id.empty()) {
    std::vector<PortNumber> ports;
    read_stamped_ports(journey.path_id, ports);
    text += ", stamped";
    if (journey.stamped_at > 0)
      text += " by " + router_text(evidence.topology, journey.hops[journey.stamped_at].router);
    text += " with ports";
    for (const PortNumber port : ports) text += fmt::format(" {}", raw(port));
    if (is_open_id(journey.path_id)) text += " and then default routes";
  }
  if (journey.hops.empty()) text += packet.plan.traced ? "; no router recorded it" : "; not traced";
  for (std::size_t hop = 0; hop < journey.hops.size(); ++hop) {
    if (hop == journey.joined) text += "\n    (records are missing here)";
    text += "\n    " + hop_text(evidence, journey.hops[hop]);
  }
  return text;
}

std::string journey_text(const Evidence& evidence, std::uint64_t id) {
  Packet packet;
  evidence.read(id, packet);
  return journey_text(evidence, packet);
}

}  // namespace plantain
