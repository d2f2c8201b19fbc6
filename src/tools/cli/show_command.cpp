#include <netinet/in.h>

#include <map>

#include "common/base/ip.hpp"
#include "common/input/input_error.hpp"
#include "core/forward/ip_packet.hpp"
#include "tools/cli/show_tables.hpp"

namespace plantain {
namespace {

using Render = std::string (*)(const Json&);

void define_status(CLI::App& show) {
  CLI::App& command =
      *show.add_subcommand("status", "The router at a glance; exits 1 if its id is used twice");
  on_run(command, [client = RouterClient::add_to(command)] {
    const Json status = client->ask({{"command", "status"}});
    client->print(status, status_table);
    return status.at("duplicate_id").get<bool>() ? ExitCode::kAnswerIsNo : ExitCode::kOk;
  });
}

void define_table(CLI::App& show, const std::string& name, const std::string& help, Render table) {
  CLI::App& command = *show.add_subcommand(name, help);
  on_run(command, [=, client = RouterClient::add_to(command)] {
    client->print(client->ask({{"command", name}}), table);
    return ExitCode::kOk;
  });
}

void define_counters(CLI::App& show) {
  CLI::App& command =
      *show.add_subcommand("counters", "Packets, and each drop, downgrade and refusal by reason");
  const CLI::Option* all = command.add_flag("--all")->description("Also list the counters that are zero");
  on_run(command, [all, client = RouterClient::add_to(command)] {
    client->print(client->ask({{"command", "counters"}}),
                  [&](const Json& groups) { return counters_table(groups, all->count() > 0); });
    return ExitCode::kOk;
  });
}

void define_classes(CLI::App& show) {
  CLI::App& command =
      *show.add_subcommand("classes", "Each class of traffic; exits 1 if one is not honoured to some router");
  on_run(command, [client = RouterClient::add_to(command)] {
    const Json classes = client->ask({{"command", "classes"}});
    client->print(classes, classes_table);
    const auto is_honoured = [](const Json& entry) { return entry.at("not_honoured").empty(); };
    return std::all_of(classes.begin(), classes.end(), is_honoured) ? ExitCode::kOk : ExitCode::kAnswerIsNo;
  });
}

void define_igp(CLI::App& show) {
  CLI::App& command =
      *show.add_subcommand("igp", "The tunnels across stock routers; exits 1 if the IGP cannot be used");
  const CLI::Option* as_map =
      command.add_flag("--map")->description("Write the IGP's routers and links, for plan --igp");
  on_run(command, [as_map, client = RouterClient::add_to(command)] {
    if (!as_map->empty()) {
      client->print(client->ask({{"command", "igp"}, {"as_map", true}}),
                    [](const Json& map) { return map.dump(1) + '\n'; });
      return ExitCode::kOk;
    }
    const Json igp = client->ask({{"command", "igp"}});
    client->print(igp, igp_table);
    return igp.at("problem").is_null() ? ExitCode::kOk : ExitCode::kAnswerIsNo;
  });
}

// About every router or, given one, about that one.
void define_listing(CLI::App& show, const std::string& name, const std::string& help, Render table,
                    Render details) {
  CLI::App& command = *show.add_subcommand(name, help);
  const CLI::Option* router =
      command.add_option("router", "A router's name or id, or an address that it owns; all if left out")
          ->type_name("ROUTER");
  on_run(command, [=, client = RouterClient::add_to(command)] {
    if (router->empty()) {
      Json request = {{"command", name}};
      if (!client->wants_json()) request["max_prefixes"] = kPrefixesInATable;
      client->print(client->ask(request), table);
      return ExitCode::kOk;
    }
    const Json entry = client->ask({{"command", name}, {"router", router->as<std::string>()}}).at(0);
    client->print(entry, details);
    const bool unreachable = entry.contains("default_route") && entry.at("default_route").is_null();
    return unreachable ? ExitCode::kAnswerIsNo : ExitCode::kOk;
  });
}

struct FlowOptions {
  std::string source;
  std::string destination;
  std::optional<std::string> from;
  std::optional<unsigned> dscp;
  unsigned protocol = IPPROTO_TCP;
};

void add_flow_end(Json& request, const std::string& key, const std::string& text, unsigned protocol) {
  std::optional<Endpoint> end = Endpoint::parse(text);
  if (const auto address = IpAddress::parse(text); address && !has_ports(protocol)) end = Endpoint{*address};
  if (!end) {
    throw InputError(in_quotes(text) +
                     " is not an address and a port, as 192.0.2.1:443 or [2001:db8::1]:443");
  }
  request[key] = to_string(end->address);
  request[key + "_port"] = has_ports(protocol) ? end->port : 0;
}

void define_flow(CLI::App& show) {
  CLI::App& command = *show.add_subcommand("flow", "The path that a flow takes from this router on");
  auto flow = std::make_shared<FlowOptions>();
  const std::map<std::string, unsigned> protocols = {{"tcp", IPPROTO_TCP},
                                                     {"udp", IPPROTO_UDP},
                                                     {"sctp", IPPROTO_SCTP},
                                                     {"icmp", IPPROTO_ICMP},
                                                     {"icmp6", IPPROTO_ICMPV6}};
  command.add_option("protocol", flow->protocol, "tcp, udp, sctp, icmp, icmp6 or a number")
      ->required()
      ->transform(CLI::Transformer(protocols, CLI::ignore_case).description(""))
      ->type_name("PROTOCOL");
  command.add_option("source", flow->source, "Such as 10.1.0.5:40000")
      ->required()
      ->type_name("ADDRESS[:PORT]");
  command.add_option("destination", flow->destination, "Such as [2001:db8::1]:443")
      ->required()
      ->type_name("ADDRESS[:PORT]");
  command.add_option("--from", flow->from, "It enters the network there, and comes here unstamped")
      ->type_name("ROUTER");
  command.add_option("--dscp", flow->dscp, "Its DSCP, which may put it in a class; 0 if left out")
      ->check(CLI::Range(0, 63).description(""))
      ->type_name("N");
  on_run(command, [flow, client = RouterClient::add_to(command)] {
    Json request = {{"command", "flow"}, {"protocol", flow->protocol}};
    if (flow->from) request["from"] = *flow->from;
    if (flow->dscp) request["dscp"] = *flow->dscp;
    add_flow_end(request, "source", flow->source, flow->protocol);
    add_flow_end(request, "destination", flow->destination, flow->protocol);
    const Json answer = client->ask(request);
    client->print(answer, flow_text);
    return answer.at("admitted").get<bool>() ? ExitCode::kOk : ExitCode::kAnswerIsNo;
  });
}

void define(CLI::App& plantain) {
  CLI::App& show = show_group(plantain);
  define_status(show);
  define_table(show, "neighbors", "Each port, its neighbor and the state of its link", neighbors_table);
  define_listing(show, "database", "What each router advertises", database_table, database_details);
  define_listing(show, "routes", "Default routes", routes_table, route_details);
  define_listing(show, "paths", "Explicit paths, with their hops, costs, shares and IDs", paths_table,
                 paths_details);
  define_classes(show);
  define_igp(show);
  define_flow(show);
  define_table(show, "exits", "The next hops of follow_table, and the routers that they lead to",
               exits_table);
  define_counters(show);
}

const CommandRegistration kRegistration(define);

}  // namespace
}  // namespace plantain
