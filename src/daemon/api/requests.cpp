#include "daemon/api/requests.hpp"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "common/input/input_error.hpp"
#include "core/wire/path_id.hpp"
#include "daemon/admin/client.hpp"
#include "daemon/admin/hex.hpp"
#include "daemon/api/health_views.hpp"
#include "daemon/api/history_views.hpp"
#include "daemon/api/pairs_view.hpp"
#include "daemon/api/topology_views.hpp"
#include "daemon/config/config_json.hpp"
#include "daemon/igp/igp_state.hpp"
#include "daemon/router/reloader.hpp"
#include "daemon/router/router.hpp"

namespace plantain {
namespace {

using nlohmann::json;

// Less than the 30 s that `plantain` waits for an answer.
constexpr Duration kDiskPatience = 25s;
// Any more give up soon, so that a disk which does not answer cannot hold all of the socket's handlers.
constexpr std::size_t kMostPatientClients = 16;
constexpr Duration kShortDiskPatience = 1s;

// A member that was ignored could turn the drain of one link into that of the whole router.
void require_known_members(const json& request, const std::string& command) {
  using Members = std::vector<std::string_view>;
  const Members listing{"router", "max_prefixes"};
  const Members past{"since_unix_s", "until_unix_s", "router", "last"};
  const std::map<std::string_view, Members> members{
      {"status", {}},
      {"counters", {}},
      {"neighbors", {}},
      {"links", {}},
      {"demands", {}},
      {"pairs", {"router", "catch_up"}},
      {"events", past},
      {"drops", past},
      {"exits", {}},
      {"igp", {"as_map"}},
      {"classes", {}},
      {"reload", {"dry_run", "confirm_within_s"}},
      {"confirm", {}},
      {"config", {"as_toml"}},
      {"database", listing},
      {"routes", listing},
      {"paths", listing},
      {"flow", {"source", "destination", "protocol", "source_port", "destination_port", "from", "dscp"}},
      {"probe", {"router_id", "path_id", "hop_limit", "timeout_ms"}},
      {"cost", {"cost", "port", "neighbor"}},
      {"drain", {"port", "neighbor", "prefixes"}},
      {"undrain", {"port", "neighbor", "prefixes"}},
      {"retire", {"router"}}};
  const auto known = members.find(command);
  if (known == members.end()) throw InputError(unknown_name("command", command, {}));
  for (const auto& member : request.items()) {
    if (member.key() != "command" && std::ranges::count(known->second, member.key()) == 0)
      throw InputError(unknown_name("member", member.key(), known->second));
  }
  if (request.contains("port") && request.contains("neighbor"))
    throw InputError("give a port or a neighbor, not both");
}

// Commands that waited for a paused router all begin at once. One that is overtaken counts as done, and then
// undone by the later one.
bool take_turn(std::uint64_t& last, std::uint64_t number) {
  last = std::max(last, number);
  return last == number;
}

PortSettings& port_in(RouterSettings& settings, PortNumber number) {
  const auto port = std::ranges::find(settings.ports, number, &PortSettings::number);
  if (port == settings.ports.end()) throw InputError(fmt::format("this router has no port {}", raw(number)));
  return *port;
}

std::int64_t integer_of(const json& request, const char* key, std::int64_t least, std::int64_t most) {
  const json value = request.value(key, json());
  if (!value.is_number_integer() || value < least || value > most) {
    throw InputError(fmt::format("{} must be a whole number from {} to {}", key, least, most));
  }
  return value.get<std::int64_t>();
}

bool flag_of(const json& request, const char* key) {
  const json value = request.value(key, json(false));
  if (!value.is_boolean()) throw InputError(fmt::format("{} must be true or false", key));
  return value.get<bool>();
}

std::string text_of(const json& request, const char* key) {
  if (!request.contains(key) || !request[key].is_string())
    throw InputError(fmt::format("{} must be text", key));
  return request[key].get<std::string>();
}

IpAddress address_of(const json& request, const char* key) {
  const std::string text = text_of(request, key);
  const std::optional<IpAddress> address = IpAddress::parse(text);
  if (!address) throw InputError(in_quotes(text) + " is not an IP address");
  return *address;
}

std::size_t max_prefixes_in(const json& request) {
  return request.contains("max_prefixes") ? integer_of(request, "max_prefixes", 1, kMaxPrefixesPerRouter)
                                          : kMaxPrefixesPerRouter;
}

double unix_seconds_of(const json& request, const char* key) {
  const json& value = request.at(key);
  if (!value.is_number() || value < 0 || value > UINT32_MAX)
    throw InputError(fmt::format("{} must be a number of seconds since 1970", key));
  return value.get<double>();
}

Flow flow_in(const json& request) {
  Flow flow{address_of(request, "source"), address_of(request, "destination"),
            static_cast<std::uint8_t>(integer_of(request, "protocol", 0, 255)),
            static_cast<std::uint16_t>(integer_of(request, "source_port", 0, 65535)),
            static_cast<std::uint16_t>(integer_of(request, "destination_port", 0, 65535))};
  if (flow.source.family != flow.destination.family)
    throw InputError("the addresses are of different IP versions");
  if (!has_ports(flow.protocol)) flow.source_port = flow.destination_port = 0;
  return flow;
}

json flow_answer(const json& request, const TopologyViews& views) {
  return views.flow(flow_in(request),
                    request.contains("from") ? views.resolve(text_of(request, "from")) : views.self(),
                    request.contains("dscp") ? integer_of(request, "dscp", 0, kDscpCount - 1) : 0);
}

json igp_answer(const json& request, const TopologyViews& views, const HealthSnapshot& health) {
  if (views.igp() == nullptr) throw InputError("this router's configuration has no [igp]");
  if (request.value("as_map", json()) == true) return igp_map_view(*views.igp());
  return igp_view(*views.igp(), health.ports, views.directory());
}

}  // namespace

json Requests::answer(const json& request, std::uint64_t number) {
  const std::string command = text_of(request, "command");
  require_known_members(request, command);
  if (command == "status") return status_view(health());
  if (command == "counters") return counters_view(health());
  if (command == "neighbors") return neighbors_view(health(), topology().directory());
  if (command == "demands") return demands_view(health(), topology().directory());
  if (command == "pairs") return pairs(request);
  if (command == "database") return list(request, &TopologyViews::advertised, max_prefixes_in(request));
  if (command == "routes") return list(request, &TopologyViews::route, max_prefixes_in(request));
  if (command == "paths") return list(request, &TopologyViews::paths, 0);
  if (command == "links") return topology().links();
  if (command == "events" || command == "drops") return history(request, command == "events");
  if (command == "exits") return topology().exits();
  if (command == "igp") return igp_answer(request, topology(), health());
  if (command == "classes") return topology().classes();
  if (command == "flow") return flow_answer(request, topology());
  if (command == "probe") return probe(request);
  if (command == "cost") return set_cost(request, number);
  if (command == "drain" || command == "undrain") return set_drained(request, number, command == "drain");
  if (command == "retire") return retire(request);
  if (command == "config") return config(request);
  if (command == "confirm") return await(reloader_.confirm(), "confirm");
  return reload(request);
}

HealthSnapshot Requests::health() {
  return router_.inbox().call([&] { return router_.health(); });
}

ListedPairs Requests::listed_pairs() {
  ListedPairs listed(router_.inbox().call([&] { return router_.pair_meter().stats(Instant::clock::now()); }));
  router_.inbox().call([&] {
    for (const PairStats& row : listed.rows) listed.names[row.to] = router_.name_of(row.to);
  });
  return listed;
}

json Requests::pairs(const json& request) {
  const TopologyViews views = topology();
  std::optional<RouterId> egress;
  if (request.contains("router")) egress = views.resolve(text_of(request, "router"));
  const bool must_catch_up = !request.contains("catch_up") || flag_of(request, "catch_up");
  const auto [stats, is_catching_up] = router_.inbox().call([&] {
    PairMeter& meter = router_.pair_meter();
    if (must_catch_up) meter.catch_up(egress, Instant::clock::now());
    return std::pair(meter.stats(Instant::clock::now()), meter.is_catching_up());
  });
  const std::uint64_t unread = health().data.unread;
  return {{"from", views.directory().unique_names().at(views.self())},
          {"pairs", pairs_view(stats, unread, egress, views.directory())},
          {"unread", unread},
          {"is_catching_up", is_catching_up}};
}

TopologyViews Requests::topology() { return topology({}); }

TopologyViews Requests::topology(const WantedPrefixes& wanted) {
  return TopologyViews(router_.inbox().call([&] { return router_.topology(wanted); }), wanted.most);
}

json Requests::list(const json& request, View view, std::size_t max_prefixes) {
  WantedPrefixes wanted{max_prefixes};
  if (request.contains("router")) wanted.router = topology().resolve(text_of(request, "router"));
  const TopologyViews views = topology(wanted);
  json result = json::array();
  for (const auto& [id, entry] : views.directory().entries()) {
    if (wanted.router.value_or(id) == id) result.push_back((views.*view)(id));
  }
  if (result.empty()) throw InputError("that router has just been retired");
  return result;
}

json Requests::history(const json& request, bool with_events) {
  const TopologyViews views = topology();
  HistoryQuery query;
  if (request.contains("since_unix_s"))
    query.since = query.clock.instant_of(unix_seconds_of(request, "since_unix_s"));
  if (request.contains("until_unix_s"))
    query.until = query.clock.instant_of(unix_seconds_of(request, "until_unix_s"));
  if (request.contains("router")) query.router = views.resolve(text_of(request, "router"));
  if (request.contains("last")) query.last = integer_of(request, "last", 1, INT32_MAX);
  const bool is_sifted = query.router || query.until != kNever;
  const std::size_t most_events = is_sifted ? SIZE_MAX : query.last;
  const HistorySnapshot past =
      router_.inbox().call([&] { return router_.history(query.since, with_events ? most_events : 0); });
  return (with_events ? events_view : drops_view)(past, query, views.directory());
}

json Requests::probe(const json& request) {
  const Probe probe{.egress = static_cast<RouterId>(integer_of(request, "router_id", 1, 65535)),
                    .path_id = bytes_from_hex(text_of(request, "path_id")),
                    .hop_limit = static_cast<std::uint8_t>(integer_of(request, "hop_limit", 1, kMaxHops))};
  if (!probe.path_id.empty() && !decode_path_id(probe.path_id)) throw InputError("path_id is not a path ID");
  const Duration timeout = 1ms * integer_of(request, "timeout_ms", 1, kLongestProbeWait / 1ms);
  std::future<ProbeResult> pending = router_.inbox().call([&] { return router_.prober().send(probe); });
  if (pending.wait_for(timeout) != std::future_status::ready) return {{"answered", false}};

  const ProbeResult result = pending.get();
  const TopologyViews views = topology();
  json trail = json::array();
  for (const Address& hop : result.answer.trail) {
    trail.push_back({{"router", views.directory().label(hop.router)}, {"port", raw(hop.port)}});
  }
  return {
      {"answered", true},
      {"responder", views.directory().label(result.answer.responder)},
      {"round_trip_ms", result.round_trip / 1.0ms},
      {"downgrade", result.answer.mark == Downgrade::kNone ? json() : json(to_string(result.answer.mark))},
      {"trail", trail}};
}

json Requests::set_cost(const json& request, std::uint64_t number) {
  const std::uint32_t cost = integer_of(request, "cost", 1, kMaxLinkCost);
  const PortNumber port = chosen_port(request);
  json result = router_.inbox().call([&] {
    return change_settings(port, [&](RouterSettings& settings) {
      PortSettings& link = port_in(settings, port);
      if (!take_turn(last_costs_[port], number)) return;
      link.cost = cost;
      reloader_.note_cost(port, cost);
    });
  });
  spdlog::info("operator: port {} now costs {}", raw(port), cost);
  return result;
}

json Requests::set_drained(const json& request, std::uint64_t number, bool drained) {
  const bool is_whole = !request.contains("port") && !request.contains("neighbor");
  const PortNumber port = is_whole ? PortNumber::kNone : chosen_port(request);
  const bool is_of_prefixes = request.contains("prefixes");
  if (is_of_prefixes && request.at("prefixes") != true)
    throw InputError("prefixes must be true, or left out");
  if (is_of_prefixes && !is_whole) throw InputError("give a link or the prefixes, not both");
  const Drain drain = is_of_prefixes ? Drain::kPrefixes : drain_of(port);
  StateFolder::Outcome stored;
  // In one call, so that the router and its disk see rival commands in the same order.
  json result = router_.inbox().call([&] {
    json answer = change_settings(port, [&](RouterSettings& settings) {
      bool& flag = is_whole ? *drain_flag(settings, drain) : port_in(settings, port).drained;
      if (!take_turn(last_drains_[drain], number)) return;
      flag = drained;
      reloader_.note_drain(drain, drained);
      stored_drains_[drain] = router_.remember_drain(drain, drained);
    });
    stored = stored_drains_.at(drain);
    return answer;
  });
  const std::string subject = to_string(drain);
  const std::string_view done = drained ? "drained" : "undrained";
  spdlog::info("operator: {} {}", subject, done);
  const std::optional<std::string> failure =
      wait_for_disk(stored) ? stored.get() : "the disk does not answer";
  if (failure) {
    throw Unfinished(
        fmt::format("{} {}, but a restart would undo that: {}; the router keeps trying to store it", subject,
                    done, *failure));
  }
  return result;
}

json Requests::retire(const json& request) {
  const std::string name = text_of(request, "router");
  const TopologyViews views = topology();
  const RouterId id = views.directory().resolve(name);
  if (views.directory().entries().at(id).reachable) {
    throw InputError(in_quotes(name) + " can be reached, so it is not gone; stop it first");
  }
  router_.inbox().call([&] { router_.retire(id); });
  spdlog::info("operator: router {} retired", raw(id));
  return {{"router", views.directory().label(id)}};
}

PortNumber Requests::chosen_port(const json& request) {
  if (topology().igp() != nullptr)
    throw InputError("this router's ports follow its IGP; change the link's cost there");
  if (!request.contains("neighbor"))
    return static_cast<PortNumber>(integer_of(request, "port", 1, kPortSlots - 1));
  const std::string name = text_of(request, "neighbor");
  const RouterId neighbor = topology().directory().resolve(name);
  std::vector<std::uint8_t> ports;
  const std::vector<PortReport> reports = health().ports;
  for (const PortReport& port : reports) {
    // A parallel link that has not been up since the start shows only by its settings.
    const auto tells = [&](const PortReport& other) {
      return other.neighbor == neighbor && !port.settings.roams &&
             other.settings.neighbor_address == port.settings.neighbor_address &&
             !needs_interface(port.settings.neighbor_address.address);
    };
    if (port.neighbor == neighbor || port.settings.neighbor_id == neighbor ||
        (port.neighbor == RouterId::kNone && std::ranges::any_of(reports, tells)))
      ports.push_back(raw(port.settings.number));
  }
  if (ports.empty()) throw InputError(fmt::format("no port leads to {}", in_quotes(name)));
  if (ports.size() > 1) {
    throw InputError(
        fmt::format("ports {} all lead to {}; give a port", fmt::join(ports, ", "), in_quotes(name)));
  }
  return PortNumber{ports.front()};
}

json Requests::change_settings(PortNumber port, const std::function<void(RouterSettings&)>& change) {
  RouterSettings settings = router_.settings();
  change(settings);
  router_.change_settings(std::move(settings));
  json result = {{"settling_ms", router_.settling_time() / 1ms}};
  if (port != PortNumber::kNone) result["port"] = raw(port);
  return result;
}

json Requests::reload(const json& request) {
  if (flag_of(request, "dry_run"))
    return await(reloader_.dry_run(request.contains("confirm_within_s")), "take commands for them");
  if (!request.contains("confirm_within_s")) return await(reloader_.reload(), "reload");
  return await(
      reloader_.reload_on_trial(1s * integer_of(request, "confirm_within_s", 1, kLongestTrialSeconds)),
      "reload");
}

json Requests::config(const json& request) {
  const RouterConfig config = reloader_.in_force();
  const bool is_drained = config.router.prefixes_drained;  // No file can say so.
  if (flag_of(request, "as_toml"))
    return (is_drained ? "# Its prefixes are drained, until `undrain --prefixes`.\n" : "") +
           config_text(config, Secrets::kLeftOut);
  json settings = config_json(config, Secrets::kLeftOut);
  if (is_drained) settings["prefixes_drained"] = true;
  return settings;
}

json Requests::await(const Reloader::Outcome& outcome, std::string_view deed) {
  if (!wait_for_disk(outcome))
    throw Unfinished(
        fmt::format("the router is still reading its files, and will {} when the disk has answered", deed));
  // The exception is copied while `outcome` holds it. ThreadSanitizer cannot see the library count its users.
  try {
    return outcome.get();
  } catch (const std::future_error&) {
    throw RequestRefused(kRouterIsStopping);
  } catch (const Unfinished& trouble) {
    throw Unfinished(trouble.what());
  } catch (const std::exception& refusal) {
    throw RequestRefused(refusal.what());
  }
}

template <typename Result>
bool Requests::wait_for_disk(const std::shared_future<Result>& outcome) {
  const Duration patience = ++waiting_for_disk_ <= kMostPatientClients ? kDiskPatience : kShortDiskPatience;
  const bool is_done = outcome.wait_for(patience) == std::future_status::ready;
  --waiting_for_disk_;
  return is_done;
}

}  // namespace plantain
