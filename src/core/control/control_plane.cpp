#include "core/control/control_plane.hpp"

#include <algorithm>

#include "core/balance/bundle_prices.hpp"
#include "core/balance/load_reporter.hpp"
#include "core/control/prefixes/prefix_keeper.hpp"
#include "core/control/prefixes/startup_monitor.hpp"
#include "core/control/self_drain.hpp"
#include "core/control/steering/bundle_keeper.hpp"
#include "core/control/steering/link_advisor.hpp"
#include "core/control/steering/own_paths.hpp"
#include "core/control/topology/failure_list.hpp"
#include "core/control/topology/graph_builder.hpp"
#include "core/control/topology/limit_keeper.hpp"
#include "core/control/topology/ordered_fib.hpp"
#include "core/control/topology/risk_alarm.hpp"
#include "core/control/topology/route_keeper.hpp"
#include "core/control/topology/unconfirmed_failures.hpp"
#include "core/linkstate/link_state.hpp"
#include "core/policy/delay_reporter.hpp"
#include "core/wire/features.hpp"

namespace plantain {
namespace {

using Pace = GraphBuilder::Pace;

// After this a router serves what it has read of its prefixes, or recovery would take over 2 s.
constexpr Duration kLongestStart = 1500ms;

// Tables made from part of the database would serve no packet. A router that returns must know its own links
// as soon as its neighbours do, or their turns to use them (rule O2) come before its own.
Pace pace_of(const LinkState& link_state, Instant now) {
  if (link_state.is_joining(now)) return Pace::kLater;
  return link_state.is_returning(now) ? Pace::kAtOnce : Pace::kSpaced;
}

std::shared_ptr<const PortTable> port_table(const LinkState& link_state) {
  auto ports = std::make_shared<PortTable>();
  for (const auto& [number, port] : link_state.ports()) {
    ports->resize(raw(number) + 1);
    ports->back() = port->terms();
  }
  return ports;
}

}  // namespace

struct ControlPlane::Parts {
  Parts(RouterSettings settings, PathSettings paths, SequenceHints hints, ControlShell& outside, Instant now)
      : shell(outside),
        link_state(std::move(settings), hints, outside, now),
        builder(link_state.settings().id, link_state.database(), now),
        views(link_state.settings().id, builder.take_graph(now)),
        prefixes(link_state.settings().id, link_state.database()),
        table(std::make_shared<ForwardingTable>(ForwardingTable{.self = link_state.settings().id,
                                                                .mode = link_state.settings().mode,
                                                                .ports = std::make_shared<PortTable>(),
                                                                .routes = routes.table(),
                                                                .prefixes = prefixes.table()})),
        started(now) {
    set_state(&GroupStates::last_resort, link_state.settings().prefixes_drained);
    // Its own table takes several slices to fill.
    set_state(&GroupStates::starting, link_state.settings().prefixes.sorted().size() > kPrefixesPerPart);
    if (table->mode == Mode::kMultipath) own_paths.emplace(table->self, paths);
  }

  std::optional<LinkReading> reading_to_price(const PortSettings& port) {
    if (advisor.is_last_resort(port.number)) return std::nullopt;
    LinkReading reading = reading_of(shell.link_stats(port.number), port.capacity_mbps);
    reading.is_lossy = advisor.is_out_for_loss(port.number);
    for (const GraphPtr& graph : {views.latest(), views.settled()}) {
      const EdgeIndex edge = graph->shape->edge_at({table->self, port.number});
      reading.is_lossy |=
          edge != kNoEdge && graph->costs[edge] >= kLossyPenalty && graph->costs[edge] != kUnusable;
    }
    return reading;
  }

  void price_links(Instant now) {
    const bool has_news = advisor.advance(link_state, shell, *views.latest(), *prefixes.table(), now);
    const auto read_port = [this](const PortSettings& port) { return reading_to_price(port); };
    const bool has_loads = load.advance(link_state.settings(), *views.latest(), read_port, now);
    const auto round_trip = [this](PortNumber port) {
      return reading_of(shell.link_stats(port), 0).round_trip;
    };
    const bool has_delays = own_delays.advance(link_state.settings(), delays.are_wanted(), round_trip, now);
    link_state.measure_delays(delays.are_wanted());
    const bool has_weights = bundles.weigh(
        link_state.settings(), [this](PortNumber port) { return shell.link_stats(port); }, now);
    if (!has_loads && !has_news && !has_delays && !has_weights && !has_moves_to_report()) return;
    AdvertContent content = encode_load_report(load.report());
    add_overrun_report(content, advisor.report());
    if (own_paths) add_move_notice(content, reported_moves = own_paths->move_notice());
    add_delay_report(content, own_delays.report());
    add_member_weights(content, bundles.weights());
    link_state.report_load(std::move(content));
  }

  void review_self_drain(Instant now) {
    const auto is_prompt = [](const auto& port) { return port.second->is_neighbor_prompt(); };
    const bool is_throttled = shell.is_throttled();
    const bool was_on = self_drain.is_on();
    self_drain.note(
        {is_throttled, shell.workers_lateness(),
         is_throttled && !link_state.is_stub() && std::ranges::any_of(link_state.ports(), is_prompt)},
        now);
    if (self_drain.is_on() == was_on) return;
    link_state.drain_self(!was_on);
    shell.note_self_drain(!was_on);
  }

  bool has_moves_to_report() const { return own_paths && own_paths->move_notice() != reported_moves; }

  void read(AdvertKey key, Instant now) {
    if (key.part == 0) limits.read(*link_state.database().find(key));
    if (key.holds_links()) builder.read(key, now);
    if (key.holds_prefixes()) builder.read_labels(key);
    if (key.part != kLoadPart) {
      prefixes.read(key, now);
    } else {
      const AdvertContent content = link_state.database().find(key)->content();
      advisor.hear(key.origin, decode_overrun_report(content), now);
      delays.hear(key.origin, decode_delay_report(content));
      LoadReport report = decode_load_report(content);
      for (const PortNumber port : load.hear(key.origin, report))
        load.note_rise(key.origin == table->self ? port : PortNumber::kNone);
      if (own_paths)
        own_paths->hear(key.origin, with_bundles_as_one(std::move(report), key.origin, *views.latest()));
      if (own_paths) own_paths->hear(key.origin, decode_move_notice(content), now);
    }
  }

  template <typename Value>
  void set_state(Value GroupStates::*member, const Value& value) {
    GroupStates states = link_state.group_states();
    states.*member = value;
    link_state.set_group_states(states);
  }

  void end_start(Instant now) {
    if (!link_state.group_states().starting) return;
    if (prefixes.has_own_prefixes() || now >= started + kLongestStart)
      set_state(&GroupStates::awaited, false);
    if (prefixes.has_own_prefixes()) set_state(&GroupStates::starting, false);
  }

  bool doubts_bind_pairs() const { return doubts.binds_pairs() && !link_state.settings().fast_reroute; }

  // It is worth a wake-up only if packets may be waiting for it.
  Instant end_of_doubt() const { return doubts_bind_pairs() || doubts_cut_off ? doubts.next_wake() : kNever; }

  void keep_paths(bool may_plan, Instant now) {
    own_paths->advance({views.latest(), views.settled()}, doubts_bind_pairs() ? doubts.table() : nullptr,
                       now);
    own_paths->route_classes(link_state.settings().classes, delays, now);
    if (std::unique_ptr<PlanJob> job = own_paths->take_job(may_plan, now)) shell.start_job(std::move(job));
  }

  void publish(bool ports_changed) {
    const bool fast_reroute = link_state.settings().fast_reroute;
    auto paths = own_paths ? own_paths->table() : nullptr;
    auto sampler = own_paths ? own_paths->flow_sampler() : nullptr;
    if (!ports_changed && routes.is_in(*table) && paths == table->paths && sampler == table->flow_sampler &&
        prefixes.table() == table->prefixes && bundles.table() == table->bundles &&
        failures.table() == table->failed_links && doubts.table() == table->doubted_links &&
        doubts_bind_pairs() == table->doubts_bind_pairs && fast_reroute == table->fast_reroute &&
        limits.table() == table->packet_limits) {
      return;
    }
    auto next = std::make_shared<ForwardingTable>(*table);
    if (ports_changed) next->ports = port_table(link_state);
    routes.put_in(*next);
    next->paths = std::move(paths);
    next->flow_sampler = std::move(sampler);
    next->prefixes = prefixes.table();
    next->bundles = bundles.table();
    next->failed_links = failures.table();
    next->doubted_links = doubts.table();
    next->doubts_bind_pairs = doubts_bind_pairs();
    next->fast_reroute = fast_reroute;
    next->packet_limits = limits.table();
    table = std::move(next);
    shell.publish(table);
  }

  ControlShell& shell;
  LinkState link_state;
  GraphBuilder builder;
  OrderedFib views;
  RouteKeeper routes;
  BundleKeeper bundles;
  FailureList failures;
  UnconfirmedFailures doubts;
  bool doubts_cut_off = false;  // Perhaps.
  PrefixKeeper prefixes;
  LimitKeeper limits{link_state.settings().id};
  StartupMonitor start;
  SelfDrain self_drain;
  std::shared_ptr<const ForwardingTable> table;
  Instant started;
  LoadReporter load;
  MoveNotice reported_moves;
  DelayReporter own_delays;
  LinkDelays delays;
  LinkAdvisor advisor;
  std::optional<OwnPaths> own_paths;  // A legacy router has none.
};

ControlPlane::ControlPlane(RouterSettings settings, PathSettings paths, SequenceHints hints,
                           ControlShell& shell, Instant now)
    : parts_(std::make_unique<Parts>(std::move(settings), paths, hints, shell, now)) {}

ControlPlane::~ControlPlane() = default;

void ControlPlane::receive(ByteView datagram, const Endpoint& sender, Instant now,
                           const std::optional<IpAddress>& reached) {
  parts_->link_state.receive(datagram, sender, now, reached);
}

void ControlPlane::receive_pulse(ByteView datagram, const Endpoint& sender, Instant arrived, Instant now) {
  parts_->link_state.receive_pulse(datagram, sender, arrived, now);
}

void ControlPlane::look_for_pulses(Instant now) { parts_->link_state.look_for_pulses(now); }

void ControlPlane::set_carrier(PortNumber port, bool present, Instant now) {
  parts_->link_state.set_carrier(port, present, now);
}

void ControlPlane::hear_verdict(const LaneStatus& verdict, Instant now) {
  parts_->link_state.hear_verdict(verdict, now);
}

void ControlPlane::reconfigure(RouterSettings settings, PathSettings paths, Instant now) {
  parts_->set_state(&GroupStates::last_resort, settings.prefixes_drained);
  parts_->link_state.reconfigure(std::move(settings), now);
  if (parts_->own_paths) parts_->own_paths->reconfigure(paths);
}

void ControlPlane::finish_job(std::unique_ptr<PlanJob> job) { parts_->own_paths->finish_job(std::move(job)); }

void ControlPlane::learn_prefixes(PrefixDelta delta) { parts_->link_state.learn_prefixes(std::move(delta)); }

void ControlPlane::begin_first_reading() {
  parts_->link_state.open_generation();
  parts_->set_state(&GroupStates::starting, true);
  parts_->set_state(&GroupStates::awaited, true);
}

void ControlPlane::end_first_reading(IpFamily family) { parts_->link_state.close_generation(family); }

void ControlPlane::withhold_prefixes(bool withheld) {
  parts_->set_state(&GroupStates::withholding, withheld);
}

void ControlPlane::withdraw_groups(const GroupSet& groups) {
  parts_->set_state(&GroupStates::withdrawn, groups);
}

void ControlPlane::retire(RouterId router) { parts_->link_state.retire(router); }

void ControlPlane::announce_stop(Duration longest_wait) { parts_->link_state.announce_stop(longest_wait); }

void ControlPlane::leave(Instant now) { parts_->link_state.leave(now); }

void ControlPlane::advance(Instant now) {
  Parts& parts = *parts_;
  parts.link_state.hesitate(parts.builder.alarms().hesitation(installed_graph().modes.size(), now));
  parts.link_state.allow_accusations((parts.views.latest()->features & kHeedsAccusations) != 0);
  parts.price_links(now);
  parts.review_self_drain(now);
  const LinkState::News news = parts.link_state.advance(now);
  parts.shell.flush_sends();

  for (const AdvertKey key : news.adverts) parts.read(key, now);
  const Pace pace = pace_of(parts.link_state, now);
  if (const GraphPtr graph = parts.builder.take_graph(now, parts.link_state.slowness(now), pace)) {
    const std::vector<EdgeIndex> repriced = parts.views.learn(graph, now);
    for (const PortNumber port : ports_at_risk(*graph, settings().id, repriced)) parts.shell.check_link(port);
    if (!repriced.empty()) parts.advisor.note_new_costs(*graph, repriced, now);
    parts.failures.follow(*graph, repriced);
    parts.doubts.note_lost(parts.link_state.database().lost(), now);
    parts.doubts.learn(graph, repriced, now);
    parts.routes.learn(graph, repriced, parts.builder.take_missed_alarms(), now);
  }
  parts.doubts.advance(now);
  const OrderedFib::Moves moves = parts.views.advance(settings().timers, parts.link_state.is_stub(), now);
  const bool has_changed_reach = parts.routes.follow(parts.views, moves, now);
  const auto last_resort_to = [&routes = *parts.routes.table()](RouterId router) {
    const bool is_nearly_cut_off = reaches(routes, router) && routes[raw(router)].distance >= kSuspectPenalty;
    return is_nearly_cut_off ? routes[raw(router)].port : PortNumber::kNone;
  };
  parts.link_state.review_spared(has_changed_reach, last_resort_to, now);
  parts.doubts_cut_off = parts.doubts.table() && (parts.doubts_cut_off || has_changed_reach);
  parts.routes.hope(parts.doubts.table() != nullptr);
  parts.prefixes.note_lacked(parts.link_state.overflow().lacked());
  parts.prefixes.advance(
      parts.routes.table(),
      parts.start.look(parts.link_state.ports(), *parts.routes.table(), settings().timers, now), now);
  parts.limits.advance();
  parts.end_start(now);
  if (moves.opens_ways) parts.load.note_new_ways(now);
  parts.link_state.hurry_for_neighbors([&](RouterId neighbor) { return parts.views.is_cut_off(neighbor); });
  if (parts.own_paths) parts.keep_paths(pace != Pace::kLater, now);
  parts.bundles.follow(parts.views.installed(), settings(), news.ports);
  parts.publish(news.ports);
}

// Whatever else is timed can wait for the next beat.
Instant ControlPlane::next_wake() const {
  if (parts_->has_moves_to_report()) return {};
  return std::min({parts_->link_state.next_wake(), parts_->views.next_install(), parts_->prefixes.next_wake(),
                   parts_->load.next_wake(), parts_->advisor.next_wake(), parts_->end_of_doubt(),
                   parts_->own_paths ? parts_->own_paths->next_wake() : kNever});
}

Instant ControlPlane::next_beat() const { return parts_->link_state.next_beat(); }
Instant ControlPlane::next_look() const { return parts_->link_state.next_look(); }

const RouterSettings& ControlPlane::settings() const { return parts_->link_state.settings(); }

std::vector<PortReport> ControlPlane::ports() const {
  std::vector<PortReport> reports;
  for (const auto& [number, port] : parts_->link_state.ports()) reports.push_back(port->report());
  return reports;
}

std::vector<PortNumber> ControlPlane::ports_last_drained() const {
  std::vector<PortNumber> numbers;
  for (const auto& [number, port] : parts_->link_state.ports()) {
    if (port->was_drained()) numbers.push_back(number);
  }
  return numbers;
}

const Lsdb& ControlPlane::database() const { return parts_->link_state.database(); }

void ControlPlane::for_each_advert(const std::function<void(const Advert&)>& visit) const {
  for (const auto& [key, advert] : parts_->link_state.database().adverts()) visit(advert);
}

LoadReport ControlPlane::load_report() const { return parts_->load.report(); }

std::uint64_t ControlPlane::database_digest() const { return parts_->link_state.database().digest(); }

bool ControlPlane::is_idle() const {
  const Parts& parts = *parts_;
  return parts.link_state.is_idle() && parts.builder.is_idle() && parts.views.is_idle() &&
         parts.prefixes.is_idle() && !parts.link_state.group_states().starting &&
         (!parts.own_paths || parts.own_paths->is_idle());
}

bool ControlPlane::is_stub() const { return parts_->link_state.is_stub(); }

bool ControlPlane::has_duplicate_id(Instant now) const { return parts_->link_state.has_duplicate_id(now); }

std::vector<RouterId> ControlPlane::routers_without(std::uint32_t feature) const {
  return parts_->builder.routers_without(feature);
}

const Graph& ControlPlane::installed_graph() const { return parts_->views.installed(); }

const RouteTree& ControlPlane::route_tree() const { return parts_->views.tree(); }

std::shared_ptr<const ForwardingTable> ControlPlane::table() const { return parts_->table; }

}  // namespace plantain
