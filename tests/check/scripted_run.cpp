#include "scripted_run.hpp"

#include <sstream>

#include "core/wire/path_id.hpp"
#include "lab/trace/traffic_trace.hpp"

namespace plantain {
namespace {

constexpr Duration kHopTime = 100us;

RouterIndex index_of(char router) { return router - 'a'; }

}  // namespace

struct ScriptedRun::Logs {
  explicit Logs(RouterId router) : visits({}, router) {}

  VisitWriter visits;
  SentWriter sent{{}};
  ArrivalWriter arrivals{{}};
};

Topology topology_of(std::string_view links) {
  Topology topology("scripted");
  const char last = *std::max_element(links.begin(), links.end());
  for (char name = 'a'; name <= last; ++name) topology.add_router({std::string(1, name)});
  std::istringstream words{std::string(links)};
  for (std::string word; words >> word;) {
    const std::uint32_t cost = word.size() > 2 ? word[2] - '0' : 1;
    topology.add_link({index_of(word[0]), index_of(word[1]), cost, cost});
  }
  return topology;
}

ScriptedRun::ScriptedRun() {
  scenario.topology = topology_of("ab ac bd cd bc");
  scenario.modes = {Mode::kMultipath, Mode::kLegacy, Mode::kMultipath, Mode::kMultipath};
  scenario.duration = 8s;
  scenario.traffic = {.probes = {{0, 3}}, .probe_pps = 200, .sweep_pps = 0};
}

Event& ScriptedRun::add_event(Duration at, EventKind kind, std::string_view router_or_link) {
  Event& event = scenario.events.emplace_back(Event{at, kind});
  if (router_or_link.size() == 1) event.router = index_of(router_or_link[0]);
  if (router_or_link.size() == 2) {
    event.link =
        LinkEnd{scenario.topology.links_between(index_of(router_or_link[0]), index_of(router_or_link[1]))[0]};
  }
  return event;
}

void ScriptedRun::load_link(std::string_view routers, Duration from, Duration to, double share,
                            std::uint32_t dropped) {
  const RouterIndex sender = index_of(routers[0]);
  const LinkEnd end =
      end_at(scenario.topology, scenario.topology.links_between(sender, index_of(routers[1]))[0], sender);
  const auto busy_us = static_cast<std::uint32_t>(share * (kLinkUseInterval / 1us));
  for (Duration at = from; at < to; at += kLinkUseInterval) {
    link_uses_.append(bytes_of(LinkUse{at, at + kLinkUseInterval, static_cast<std::uint32_t>(end.link),
                                       end.side, 0, busy_us, dropped}));
  }
}

PortNumber ScriptedRun::port(char from, char to, std::size_t nth) const {
  const LinkIndex link = scenario.topology.links_between(index_of(from), index_of(to)).at(nth);
  return scenario.topology.links()[link].port_at(index_of(from));
}

ControlWriter& ScriptedRun::start_router(char router, Duration at, AdvertTracing tracing) {
  return control_.emplace_back(std::filesystem::path(), router_id(index_of(router)), tracing, clock_at(at));
}

AdvertStored ScriptedRun::advertise_links(ControlWriter& log, char router, Duration at,
                                          std::string_view change, std::span<const Accusation> accusations) {
  AdvertContent content;
  set_accusations(content, accusations);
  content.drained = change.ends_with('*');
  for (const LinkIndex index : scenario.topology.links_of(index_of(router))) {
    const TopologyLink& link = scenario.topology.links()[index];
    const RouterIndex neighbor = link.other(index_of(router));
    AdvertLink& listed = content.links.emplace_back(AdvertLink{link.port_at(index_of(router)),
                                                               {router_id(neighbor), link.port_at(neighbor)},
                                                               link.cost_from(index_of(router))});
    if (change.empty() || index_of(change[0]) != neighbor) continue;
    if (change[1] == '!') {
      listed.condition = LinkCondition::kSuspect;
    } else if (change[1] == '-') {
      listed.condition = LinkCondition::kDrained;
    } else {
      listed.cost = change[1] - '0';
    }
  }
  const Advert advert({router_id(index_of(router)), 0}, Sequence{++last_sequence_}, content);
  log.record(AdvertStored{advert.key(), advert.version(), {}, &advert}, clock_at(at));
  return {advert.key(), advert.version(), PortNumber{1}};
}

Bytes ScriptedRun::path_id_of(const std::string& path) const {
  if (path.empty()) return {};
  std::vector<PathHop> hops;
  for (std::size_t hop = 0; hop + 1 < path.size(); ++hop) {
    hops.push_back({router_id(index_of(path[hop])), port(path[hop], path[hop + 1]),
                    scenario.modes[index_of(path[hop])]});
  }
  return encode_path_id(hops, router_id(index_of(path.back())), scenario.modes[index_of(path.back())]);
}

void ScriptedRun::record_packet(const PacketPlan& plan, Duration due) {
  const Duration sent = due - error_of(plan.source);
  const Script fate = script(plan, sent);
  logs_[plan.source]->sent.sent(plan.id);
  const std::string& route = fate.route;
  const std::size_t stamper = fate.stamped.empty() ? route.size() : route.find(fate.stamped[0]);
  bool marked = false;
  for (std::size_t hop = 0; plan.traced && hop + fate.vanishes < route.size(); ++hop) {
    const RouterIndex router = index_of(route[hop]);
    const bool reads_header = scenario.modes[router] == Mode::kMultipath && hop >= stamper;
    const bool is_last = hop + 1 == route.size();
    const bool marked_in =
        std::exchange(marked, (marked || route[hop] == fate.marked_by) && route[hop] != fate.cleared_by);
    Visit visit{
        .packet = plan.id,
        .time = short_time(clock_at(sent + hop * kHopTime + (is_last ? fate.held : 0s) + error_of(router))),
        .in = hop == 0 ? PortNumber::kNone
                       : port(route[hop], route[hop - 1], route[hop - 1] == fate.second_link_by),
        .out =
            is_last ? PortNumber::kNone : port(route[hop], route[hop + 1], route[hop] == fate.second_link_by),
        .drop = raw(is_last ? fate.drop : PacketDrop::kNone),
        .stamped_in = reads_header && hop > stamper && route[hop] != fate.restamped_by,
        .marked_in = reads_header && marked_in,
        .stamped_out = reads_header,
        .marked_out = reads_header && marked,
        .downgrade = raw(marked && !marked_in ? Downgrade::kOffPath : Downgrade::kNone)};
    if (fate.withdrawn.starts_with(route[hop])) {
      Visit first = visit;
      first.stamped_out = true;
      first.out = visit.in = port(route[hop], fate.withdrawn[1]);
      visit.is_taken_back = true;
      logs_[router]->visits.record(first, path_id_of(fate.withdrawn));
    }
    if (route[hop] != fate.unrecorded_by) logs_[router]->visits.record(visit, path_id_of(fate.stamped));
  }
  if (route.empty() || fate.vanishes || fate.drop != PacketDrop::kNone) return;
  const RouterIndex egress = index_of(route.back());
  for (int copies = fate.arrives_twice ? 2 : 1; copies > 0; --copies)
    logs_[egress]->arrivals.arrived(plan.id, router_id(egress),
                                    fate.transit + error_of(egress) - error_of(plan.source));
}

Run ScriptedRun::record() {
  logs_.clear();
  for (RouterIndex router = 0; router < scenario.modes.size(); ++router)
    logs_.push_back(std::make_shared<Logs>(router_id(router)));
  const TrafficModel model(scenario);
  for (std::size_t stream = 0; stream < model.streams().size(); ++stream) {
    for (std::uint64_t id = packet_id(stream, 0); model.due(id) < scenario.duration; ++id) {
      record_packet(model.describe(id), model.due(id));
    }
  }

  Run run{scenario, {}, outside_events};
  for (RouterIndex router = 0; router < logs_.size(); ++router) {
    if (run.hosts.empty() || !clock_errors.empty())
      run.hosts.push_back({.host = router, .zero = clock_at(0s), .stats = HostStats{}});
    Logs& logs = *logs_[router];
    logs.sent.flush();
    HostRun& host = run.hosts.back();
    host.routers.push_back(router);
    host.logs.insert(host.logs.end(), {logs.visits.view(), logs.sent.view(), logs.arrivals.view()});
  }
  for (const ControlWriter& writer : control_) run.hosts.front().logs.push_back(writer.view());
  run.hosts.front().logs.push_back(link_uses_.view());
  return run;
}

}  // namespace plantain
