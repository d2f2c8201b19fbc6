// A router only counts, so a rate comes from asking it twice.
#include <fmt/format.h>

#include <thread>

#include "common/base/time.hpp"
#include "common/input/input_error.hpp"
#include "common/input/text_table.hpp"
#include "tools/cli/router_client.hpp"

namespace plantain {
namespace {

Json rates_between(const Json& first, Json last, double least_seconds) {
  const double seconds = last.at("uptime_s").get<double>() - first.at("uptime_s").get<double>();
  if (seconds < least_seconds / 2 || first.at("pid") != last.at("pid"))
    throw std::runtime_error("the router restarted meanwhile");
  std::map<int, Json> earlier;
  for (const Json& demand : first.at("demands")) earlier[demand.at("id").get<int>()] = demand;
  Json& demands = last.at("demands");
  for (Json& demand : demands) {
    const Json& before = earlier.try_emplace(demand.at("id").get<int>(), Json::object()).first->second;
    const auto rate = [&](const char* key) {
      return static_cast<double>(demand.at(key).get<std::uint64_t>() - before.value(key, std::uint64_t{0})) /
             seconds;
    };
    demand["mbps"] = rate("bytes") * 8 / 1e6;
    demand["pps"] = rate("packets");
  }
  std::stable_sort(demands.begin(), demands.end(),
                   [](const Json& a, const Json& b) { return a.at("mbps") > b.at("mbps"); });
  return {{"from", last.at("from")}, {"seconds", seconds}, {"demands", demands}};
}

std::string demands_table(const Json& answer) {
  TextTable table({"EGRESS", "RATE (Mbit/s)", "PACKETS/s", "BYTES SO FAR"});
  for (const Json& demand : answer.at("demands")) {
    table.add_row({cell(demand.at("to")), fmt::format("{:.3f}", demand.at("mbps").get<double>()),
                   fmt::format("{:.0f}", demand.at("pps").get<double>()), cell(demand.at("bytes"))});
  }
  return table.to_string();
}

void define(CLI::App& plantain) {
  CLI::App& command =
      *show_group(plantain).add_subcommand("demands", "What this router's customers send to each egress");
  command.footer("`plantain plan --demands` takes the JSON of any number of routers.");
  auto seconds = std::make_shared<double>(2);
  command.add_option("--seconds", *seconds, "Measure for so long")->type_name("N")->capture_default_str();
  on_run(command, [seconds, client = RouterClient::add_to(command)] {
    if (!(*seconds >= 0.1 && *seconds <= 86'400)) throw InputError("--seconds must be from 0.1 to 86400");
    const Json first = client->ask({{"command", "demands"}});
    std::this_thread::sleep_for(*seconds * 1.0s);
    client->print(rates_between(first, client->ask({{"command", "demands"}}), *seconds), demands_table);
    return ExitCode::kOk;
  });
}

const CommandRegistration kRegistration(define);

}  // namespace
}  // namespace plantain
