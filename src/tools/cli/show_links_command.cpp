#include <fmt/format.h>

#include "common/input/text_table.hpp"
#include "tools/cli/router_client.hpp"

namespace plantain {
namespace {

std::string number(const Json& value) { return value.is_null() ? "-" : fmt::to_string(value.get<double>()); }

std::string both_ways(const Json& there, const Json& back) {
  return there == back ? number(there) : fmt::format("{}/{}", number(there), number(back));
}

std::string load(const Json& link, std::string_view direction) {
  const Json& offered = link.at(fmt::format("load{}_mbps", direction));
  if (offered.is_null()) return "-";
  return fmt::format(
      "{:.0f}%{}",
      100 * offered.get<double>() / link.at(fmt::format("capacity{}_mbps", direction)).get<double>(),
      link.at(fmt::format("full{}", direction)).get<bool>() ? " full" : "");
}

std::string links_table(const Json& network) {
  TextTable table({"A", "B", "STATE", "COST", "CAPACITY (Mbit/s)", "LOAD A>B", "LOAD B>A", "DESCRIPTION"});
  for (const Json& link : network.at("links")) {
    const auto end = [&](const std::string& key) {
      return cell(link.at(key)) + ':' + cell(link.at(key + "_port"));
    };
    table.add_row({end("a"), end("b"),
                   cell(link.at("state")) + (link.at("standby").get<bool>() ? ", standby" : ""),
                   both_ways(link.at("cost"), link.at("cost_ba")),
                   both_ways(link.at("capacity_mbps"), link.at("capacity_ba_mbps")), load(link, ""),
                   load(link, "_ba"), cell(link.at("description"))});
  }
  for (const Json& router : network.at("routers")) {
    for (const Json& port : router.value("loose_ports", Json::array()))
      table.add_row({cell(router.at("name")) + ':' + cell(port), "-", "down", "-", "-", "-", "-", "-"});
  }
  return table.to_string();
}

void define(CLI::App& plantain) {
  CLI::App& command = *show_group(plantain).add_subcommand(
      "links", "Every link of the network, with its state, capacity and load as last flooded");
  on_run(command, [client = RouterClient::add_to(command)] {
    client->print(client->ask({{"command", "links"}}), links_table);
    return ExitCode::kOk;
  });
}

const CommandRegistration kRegistration(define);

}  // namespace
}  // namespace plantain
