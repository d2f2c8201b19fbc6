#include "daemon/shell/requests.hpp"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "common/input/input_error.hpp"
#include "core/wire/path_id.hpp"
#include "daemon/admin/hex.hpp"
#include "daemon/config/reload.hpp"
#include "daemon/shell/health_views.hpp"
#include "daemon/shell/memory.hpp"
#include "daemon/shell/router.hpp"
#include "daemon/shell/topology_views.hpp"

namespace plantain {
namespace {

using nlohmann::json;

constexpr std::size_t kManyPrefixes = 1000;

std::int64_t integer_of(const json& request, const char* key, std::int64_t least, std::int64_t most) {
  const json value = request.value(key, json());
  if (!value.is_number_integer() || value < least || value > most) {
    throw InputError(fmt::format("{} must be a whole number from {} to {}", key, least, most));
  }
  return value.get<std::int64_t>();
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

Flow flow_in(const json& request) {
  const Flow flow{address_of(request, "source"), address_of(request, "destination"),
                  static_cast<std::uint8_t>(integer_of(request, "protocol", 0, 255)),
                  static_cast<std::uint16_t>(integer_of(request, "source_port", 0, 65535)),
                  static_cast<std::uint16_t>(integer_of(request, "destination_port", 0, 65535))};
  if (flow.source.family != flow.destination.family)
    throw InputError("the addresses are of different IP versions");
  return flow;
}

json flow_answer(const json& request, const TopologyViews& views) {
  return views.flow(flow_in(request),
                    request.contains("from") ? views.resolve(text_of(request, "from")) : views.self());
}

}  // namespace

Requests::Requests(Router& router, std::filesystem::path config_file, RouterConfig loaded)
    : router_(router), config_file_(std::move(config_file)), loaded_(std::move(loaded)) {}

json Requests::answer(const json& request) {
  const std::string command = text_of(request, "command");
  if (command == "status") return status_view(health());
  if (command == "counters") return counters_view(health());
  if (command == "neighbors") return neighbors_view(health(), topology().directory());
  if (command == "database") return list(request, &TopologyViews::advertised, max_prefixes_in(request));
  if (command == "routes") return list(request, &TopologyViews::route, max_prefixes_in(request));
  if (command == "paths") return list(request, &TopologyViews::paths, 0);
  if (command == "flow") return flow_answer(request, topology());
  if (command == "probe") return probe(request);
  if (command == "cost") return set_cost(request);
  if (command == "drain" || command == "undrain") return set_drained(request, command == "drain");
  if (command == "retire") return retire(request);
  if (command != "reload") throw InputError(unknown_name("command", command, {}));
  reload();
  return {{"file", config_file_.string()}};
}

HealthSnapshot Requests::health() {
  return router_.inbox().call([&] { return router_.health(); });
}

TopologyViews Requests::topology(std::size_t max_prefixes) {
  return TopologyViews(router_.inbox().call([&] { return router_.topology(max_prefixes > 0); }),
                       max_prefixes);
}

json Requests::list(const json& request, View view, std::size_t max_prefixes) {
  const TopologyViews views = topology(max_prefixes);
  json result = json::array();
  if (request.contains("router")) {
    result.push_back((views.*view)(views.resolve(text_of(request, "router"))));
  } else {
    for (const auto& [id, entry] : views.directory().entries()) result.push_back((views.*view)(id));
  }
  return result;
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

json Requests::set_cost(const json& request) {
  const std::uint32_t cost = integer_of(request, "cost", 1, kMaxLinkCost);
  const PortNumber port = chosen_port(request);
  json result = change_port(port, [&](PortSettings& settings) { settings.cost = cost; });
  spdlog::info("operator: port {} now costs {}", raw(port), cost);
  return result;
}

json Requests::set_drained(const json& request, bool drained) {
  const std::string_view done = drained ? "drained" : "undrained";
  if (!request.contains("port") && !request.contains("neighbor")) {
    json result = change_settings([&](RouterSettings& settings) { settings.drained = drained; });
    router_.inbox().call([&] { router_.remember_drain(PortNumber::kNone, drained); });
    spdlog::info("operator: router {}", done);
    return result;
  }
  const PortNumber port = chosen_port(request);
  json result = change_port(port, [&](PortSettings& settings) { settings.drained = drained; });
  router_.inbox().call([&] { router_.remember_drain(port, drained); });
  spdlog::info("operator: port {} {}", raw(port), done);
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
  if (!request.contains("neighbor"))
    return static_cast<PortNumber>(integer_of(request, "port", 1, kPortSlots - 1));
  const std::string name = text_of(request, "neighbor");
  const RouterId neighbor = topology().directory().resolve(name);
  std::vector<std::uint8_t> ports;
  for (const PortReport& port : health().ports) {
    if (port.neighbor == neighbor) ports.push_back(raw(port.settings.number));
  }
  if (ports.empty()) throw InputError(fmt::format("no port leads to {}", in_quotes(name)));
  if (ports.size() > 1) {
    throw InputError(
        fmt::format("ports {} all lead to {}; give a port", fmt::join(ports, ", "), in_quotes(name)));
  }
  return PortNumber{ports.front()};
}

json Requests::change_port(PortNumber port, const std::function<void(PortSettings&)>& change) {
  json result = change_settings([&](RouterSettings& settings) {
    for (PortSettings& candidate : settings.ports) {
      if (candidate.number == port) return change(candidate);
    }
    throw InputError(fmt::format("this router has no port {}", raw(port)));
  });
  result["port"] = raw(port);
  return result;
}

json Requests::change_settings(const std::function<void(RouterSettings&)>& change) {
  const Duration settling = router_.inbox().call([&] {
    RouterSettings settings = router_.settings();
    change(settings);
    router_.change_settings(std::move(settings));
    return router_.settings().timers.settling();
  });
  return {{"settling_ms", settling / 1ms}};
}

void Requests::reload() {
  const std::lock_guard lock(reloading_);
  bool was_large = false;
  try {
    RouterConfig edited = load_config(config_file_);
    was_large = edited.router.prefixes.sorted().size() > kManyPrefixes;
    require_reloadable(loaded_, edited);
    const PrefixSet old_prefixes = loaded_.router.prefixes;  // Freed here, as there may be a million.
    if (edited.router.prefixes == old_prefixes) edited.router.prefixes = old_prefixes;
    router_.inbox().call([&] {
      RouterConfig running = edited;
      keep_operator_changes(loaded_.router, router_.settings(), running.router);
      router_.reconfigure(std::move(running));
      loaded_ = edited;
    });
  } catch (const InputError& error) {
    spdlog::error("not reloaded, so the running configuration stays: {}", error.what());
    throw;
  }
  if (was_large) return_free_memory();
  spdlog::info("reloaded {}", printable(config_file_.native()));
}

}  // namespace plantain
