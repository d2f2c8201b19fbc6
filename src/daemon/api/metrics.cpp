#include "daemon/api/metrics.hpp"

#include <fmt/format.h>

#include "common/input/input_error.hpp"
#include "daemon/api/live_heap.hpp"
#include "daemon/config/words.hpp"
#include "daemon/status/class_status.hpp"

namespace plantain {
namespace {

// A label's value has only \\, \" and \n as escapes, and printable() leaves no line break.
template <typename Value>
std::string label(std::string_view name, const Value& value) {
  std::string escaped;
  for (const char letter : printable(fmt::to_string(value))) {
    if (letter == '\\' || letter == '"') escaped += '\\';
    escaped += letter;
  }
  return fmt::format("{}=\"{}\"", name, escaped);
}

class Exposition {
 public:
  // Samples belong to the family that was begun last. A name that ends in _total is a counter's.
  Exposition& family(std::string_view name, std::string_view help) {
    return begin(name, name.ends_with("_total") ? "counter" : "gauge", help);
  }

  template <typename Number>
  void sample(Number value, std::string_view labels = {}, std::string_view suffix = {}) {
    text_ += fmt::format("{}{}{} {}\n", name_, suffix, labels.empty() ? "" : fmt::format("{{{}}}", labels),
                         +value);
  }

  template <typename Reason>
  void samples(std::string_view label_name, const CounterSet<Reason>& counters) {
    counters.for_each(
        [&](std::string_view name, std::uint64_t value) { sample(value, label(label_name, name)); });
  }

  void histogram(std::string_view name, std::string_view help, const Histogram& histogram) {
    begin(name, "histogram", help);
    std::uint64_t count = 0;
    for (std::size_t i = 0; i < histogram.counts.size(); ++i) {
      count += histogram.counts[i];
      const bool bounded = i < Histogram::kBounds.size();
      sample(count, bounded ? label("le", Histogram::kBounds[i] / 1.0s) : label("le", "+Inf"), "_bucket");
    }
    sample(histogram.sum / 1.0s, {}, "_sum");
    sample(count, {}, "_count");
  }

  std::string take() { return std::move(text_); }

 private:
  Exposition& begin(std::string_view name, std::string_view type, std::string_view help) {
    name_ = fmt::format("plantain_{}", name);
    text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help, type);
    return *this;
  }

  std::string name_;
  std::string text_;
};

void write_router(Exposition& out, const HealthSnapshot& health) {
  out.family("router_info", "Who this router is.")
      .sample(1, fmt::format("{},{},{},{}", label("id", raw(health.table->self)), label("name", health.name),
                             label("mode", kModeWords[raw(health.table->mode)]),
                             label("version", PLANTAIN_VERSION)));
  out.family("uptime_seconds", "Time since the router started.").sample(health.uptime / 1.0s);
  out.family("drained", "1 while the router keeps transit traffic away.").sample(health.drained);
  out.family("prefixes_drained", "1 while its prefixes are a last resort.")
      .sample(health.are_prefixes_drained());
  out.family("routes_left_out", "1 while the kernel's table has more prefixes than can be advertised.")
      .sample(health.leaves_routes_out);
  out.family("routes_installed", "The backbone's prefixes that are in install_table.")
      .sample(health.kernel.installed_routes);
  out.family("routes_refused", "Routes that the kernel would not take.").sample(health.kernel.refused_routes);
  out.family("reload_on_trial", "1 while a reload has yet to be confirmed.")
      .sample(health.trial_end != kNever);
  out.family("reload_undone", "1 from the undoing of a reload until the next.")
      .sample(health.has_undone_reload);
  out.family("duplicate_id", "1 while another router uses this router's id.").sample(health.duplicate_id);
  out.family("state_failures_total", "Failed reads and writes of the state folder.")
      .sample(health.state_failures);
  out.family("thread_cpu_seconds_total", "CPU time of link state and routes, and of path searches.");
  out.sample(health.control_cpu / 1.0s, label("thread", "control"));
  out.sample(health.planner_cpu / 1.0s, label("thread", "planner"));
  out.histogram("beat_lateness_seconds", "How late the control thread was for each beat.",
                health.beat_lateness);
  out.family("process_cpu_seconds_total", "CPU time of the whole process.").sample(health.process_cpu / 1.0s);
  out.family("live_heap_bytes", "Allocated and not yet freed.").sample(live_heap_bytes(health));
  out.family("link_buffer_bytes", "Of that, what holds datagrams that are queued or unacknowledged.")
      .sample(health.link_buffer_bytes());
}

void write_topology(Exposition& out, const HealthSnapshot& health) {
  out.family("routers_known", "Routers that a link joins, or once joined, to another, and this one.")
      .sample(health.routers);
  out.family("routers_reachable", "Routers with a route, and this one.")
      .sample(health.reachable_routers().size());
  out.family("destinations", "Reachable routers, by the result of the search for two link-disjoint paths.");
  for (const auto& [status, count] : health.disjoint_pairs())
    out.sample(count, label("disjoint_pair", status));
  out.family("destinations_sharing_risk", "Those whose two link-disjoint paths share a risk group.")
      .sample(health.destinations_sharing_risk());
  out.family("steered_destinations", "Those whose paths' shares follow the price of a nearly full link.")
      .sample(health.steered_destinations());
  out.family("adverts_stored_total", "New advertisements, received or made.")
      .sample(health.events.adverts_stored);
  out.family("converged", "1 when no link is syncing and no route or path is still to change.")
      .sample(health.idle);
  out.histogram("route_install_seconds", "From waking with a topology change to forwarding on new routes.",
                health.convergence.install());
  out.histogram("convergence_seconds",
                "From the first change of a burst until every route and path is final.",
                health.convergence.settle());
}

void write_classes(Exposition& out, const HealthSnapshot& health) {
  out.family("class_destinations", "Reachable routers, by whether a class gets there as it asks to.");
  for (const ClassSettings& settings : health.classes) {
    const std::string dscps = label("dscp", fmt::format("{}", fmt::join(settings.dscps, " ")));
    const ClassEgresses egresses = egresses_by_status(settings, *health.table);
    for (std::size_t status = 0; status < egresses.size(); ++status)
      out.sample(egresses[status].size(), dscps + ',' + label("status", kClassStatusWords[status]));
  }
}

void write_ports(Exposition& out, const HealthSnapshot& health) {
  using Port = const PortReport&;
  const auto each_port = [&](std::string_view name, std::string_view help, auto value) {
    out.family(name, help);
    for (Port port : health.ports) out.sample(value(port), label("port", raw(port.settings.number)));
  };
  const auto each_status = [&](std::string_view name, std::string_view help,
                               LinkStatus PortReport::*verdict) {
    out.family(name, help);
    for (Port port : health.ports) {
      for (std::uint8_t status = 0; status <= raw(LinkStatus::kSuspect); ++status) {
        out.sample(status == raw(port.*verdict), label("port", raw(port.settings.number)) + ',' +
                                                     label("status", to_string(LinkStatus{status})));
      }
    }
  };
  out.family("link_info", "What the operator calls the link, and the router last heard on it.");
  for (Port port : health.ports) {
    out.sample(
        1, fmt::format("{},{},{},{}", label("port", raw(port.settings.number)), label("name", health.name),
                       label("neighbor", health.neighbor_names.at(port.neighbor)),
                       label("description", port.settings.description)));
  }
  each_status("link_status", "1 for the status that the link has.", &PortReport::status);
  each_status("link_neighbor_status", "1 for the status that its far end gives it.",
              &PortReport::neighbor_status);
  each_port("link_neighbor_id", "The router last heard on the port, or 0.",
            [](Port p) { return raw(p.neighbor); });
  each_port("link_cost", "The cost that this end advertises.", [](Port p) { return p.settings.cost; });
  each_port("link_drained", "1 while this end drains the link.", [](Port p) { return p.settings.drained; });
  each_port("link_encrypted", "1 while both ends encrypt the link.", [](Port p) { return p.is_encrypted; });
  each_port("link_key_exchanges_total", "Times that the ends agreed on new keys to encrypt with.",
            [](Port p) { return p.counters.key_exchanges; });
  each_port("link_moves_total", "Times that one of a roaming neighbor's three UDP ports got a new address.",
            [](Port p) { return p.counters.moves; });
  out.family("link_standby", "1 for the state that a standby link is in.");
  for (const auto& [port, state] : health.standby.ports) {
    for (const std::string_view word : kStandbyWords)
      out.sample(word == kStandbyWords.at(raw(state)), label("port", raw(port)) + ',' + label("state", word));
  }
  const auto millionths = [&](LinkGauge gauge) {
    return [&, gauge](Port p) { return static_cast<double>(health.stats_of(p).gauges(gauge)) / 1e6; };
  };
  each_port("link_round_trip_seconds", "The shortest of the last few.",
            millionths(LinkGauge::kRoundTripMicroseconds));
  each_port("link_loss_ratio", "Of the datagrams lately sent, before repair.",
            millionths(LinkGauge::kLossPerMillion));
  each_port("link_queue_seconds", "How long the oldest queued packet has waited.",
            millionths(LinkGauge::kQueueMicroseconds));
  each_port("link_rate_bytes_per_second", "Configured or learnt; 0 if unknown.",
            [&](Port p) { return health.rate_of(p); });
  each_port("link_fullness_ratio", "The share of that rate in use.",
            [&](Port p) { return health.fullness_of(p); });
  each_port("link_price", "Above 0 while the link is nearly full and asks sources to go round it.",
            [&](Port p) { return health.price_of(p); });
  out.family("link_events_total", "What the data path has sent, repaired, dropped and marked.");
  for (Port port : health.ports) {
    health.stats_of(port).events.for_each([&](std::string_view event, std::uint64_t count) {
      out.sample(count, label("port", raw(port.settings.number)) + ',' + label("event", event));
    });
  }
  each_port("link_downs_total", "Times the link was withdrawn.",
            [](Port p) { return p.counters.times_down; });
  each_port("link_costed_out_total", "Times the link was costed out.",
            [](Port p) { return p.counters.times_costed_out; });
  each_port("control_sent_bytes_total", "Link-state messages and beats.",
            [](Port p) { return p.counters.bytes_sent; });
  each_port("control_retransmissions_total", "Link-state messages sent again.",
            [](Port p) { return p.counters.retransmissions; });
  const auto traffic = [&](Counter PortTraffic::*counter) {
    return [&, counter](Port p) {
      return (health.data.forwarding.ports[raw(p.settings.number)].*counter).value();
    };
  };
  each_port("link_received_packets_total", "Customers' packets.", traffic(&PortTraffic::packets_in));
  each_port("link_sent_packets_total", "Customers' packets.", traffic(&PortTraffic::packets_out));
  each_port("link_received_bytes_total", "Of customers' packets.", traffic(&PortTraffic::bytes_in));
  each_port("link_sent_bytes_total", "Of customers' packets.", traffic(&PortTraffic::bytes_out));
}

void write_packets(Exposition& out, const HealthSnapshot& health) {
  const ForwardCounters& forwarding = health.data.forwarding;
  out.family("packets_total", "Customers' packets that entered, were held or left here.")
      .samples("event", forwarding.packets);
  out.family("packets_dropped_total", "Customers' packets dropped.")
      .samples("reason", forwarding.packet_drops);
  out.family("packets_downgraded_total", "Packets taken off their explicit path here.")
      .samples("reason", forwarding.downgrades);
  out.family("data_rejected_total", "Data datagrams refused.").samples("reason", forwarding.datagram_drops);
  out.family("io_events_total", "Overflows, refused offloads and failed sends.")
      .samples("event", health.data.io);
  out.family("control_rejected_total", "Link-state datagrams and beats refused.");
  for (std::uint8_t reason = 0; reason < kRejectionCount; ++reason) {
    out.sample(health.events.rejected[reason], label("reason", to_string(Rejection{reason})));
  }
  out.family("control_overflows_total", "Datagrams that the control and beat sockets had no room for.")
      .sample(health.socket_drops);
  out.family("control_send_failures_total", "Datagrams that the control and beat sockets could not send.")
      .sample(health.send_failures);
}

void write_pairs(Exposition& out, const ListedPairs& pairs) {
  const auto fates = [&](const PacketFates& packets, const std::string& labels) {
    out.sample(packets.delivered, labels + ',' + label("fate", "delivered"));
    out.sample(packets.lost, labels + ',' + label("fate", "lost"));
    out.sample(packets.unknown, labels + ',' + label("fate", "unknown"));
  };
  const auto labels_of = [&](const PairStats& row) {
    return fmt::format("{},{},{}", label("to", pairs.names.at(row.to)), label("to_id", raw(row.to)),
                       label("class", kTrafficClassWords.at(raw(row.traffic_class))));
  };
  out.family("pair_packets_total", "Customers' packets for the busiest and the lossiest egresses.");
  for (const PairStats& row : pairs.rows) fates(row.total, labels_of(row));
  out.family("pair_delay_seconds", "Their latest mean delay, one way, where it is known.");
  for (const PairStats& row : pairs.rows) {
    if (row.delay) out.sample(*row.delay, labels_of(row));
  }
  out.family("pair_behind_seconds", "The age of the oldest of them that is not yet counted.");
  for (const PairStats& row : pairs.rows) out.sample(row.behind / 1.0s, labels_of(row));
  out.family("pairs_left_out", "Egresses and classes that are not listed.").sample(pairs.left_out);
  out.family("all_pairs_packets_total", "Customers' packets for all egresses, listed or not.");
  for (std::size_t index = 0; index < kTrafficClasses; ++index)
    fates(pairs.totals.at(index), label("class", kTrafficClassWords.at(index)));
}

}  // namespace

std::string metrics_text(const HealthSnapshot& health, const ListedPairs& pairs) {
  Exposition out;
  write_router(out, health);
  write_topology(out, health);
  write_classes(out, health);
  write_ports(out, health);
  write_packets(out, health);
  write_pairs(out, pairs);
  return out.take();
}

}  // namespace plantain
