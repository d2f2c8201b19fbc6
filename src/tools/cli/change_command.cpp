// The commands that change a running router: cost, drain, undrain and retire.
#include <fmt/core.h>

#include <thread>
#include <utility>

#include "common/base/ids.hpp"
#include "daemon/admin/client.hpp"
#include "tools/cli/router_client.hpp"

namespace plantain {
namespace {

// Returns the request, which parsing fills in.
std::shared_ptr<Json> add_link_options(CLI::App& command, int least_options) {
  auto request = std::make_shared<Json>(Json{{"command", command.get_name()}});
  CLI::App& link = *command.add_option_group("Link")->require_option(least_options, 1);
  link.add_option_function<int>(
          "-p,--port", [request](int port) { (*request)["port"] = port; }, "The link at this port")
      ->type_name("NUMBER");
  link.add_option_function<std::string>(
          "-n,--neighbor", [request](const std::string& name) { (*request)["neighbor"] = name; },
          "The only link to this neighbor, by name or id")
      ->type_name("ROUTER");
  return request;
}

std::string describe(const Json& request, const Json& answer) {
  if (request.contains("prefixes"))
    return fmt::format("the prefixes are {}ed\n", cell(request.at("command")));
  const std::string subject = answer.contains("port") ? "port " + cell(answer.at("port")) : "the router";
  if (request.contains("cost")) return fmt::format("{} now costs {}\n", subject, cell(request.at("cost")));
  return fmt::format("{} is {}ed\n", subject, cell(request.at("command")));
}

// So far, by the port that the answer names, or else into the router.
std::int64_t packets_carried(const RouterClient& client, const Json& answer) {
  std::int64_t packets = 0;
  for (const Json& port : client.ask({{"command", "neighbors"}})) {
    const auto count = [&](const char* name) { return port.at("counters").at(name).get<std::int64_t>(); };
    if (!answer.contains("port"))
      packets += count("packets_in");
    else if (port.at("port") == answer.at("port"))
      packets += count("packets_in") + count("packets_out");
  }
  return packets;
}

// The router knows only its own links' round trips, and sources may be much farther away. Traffic that has no
// other way never ends.
void wait_for_traffic_to_leave(const RouterClient& client, const Json& answer) try {
  constexpr auto kQuietTime = 100ms;
  constexpr int kMostLooks = 10;
  std::int64_t carried = packets_carried(client, answer);
  for (int look = 0; look < kMostLooks; ++look) {
    std::this_thread::sleep_for(kQuietTime);
    const std::int64_t before = std::exchange(carried, packets_carried(client, answer));
    if (carried == before) return;
  }
} catch (const std::exception&) {
  return;  // It has been stopped meanwhile, and the drain was confirmed.
}

void send_on_run(CLI::App& command, const std::shared_ptr<const Json>& request) {
  const CLI::Option* no_wait =
      command.add_flag("--no-wait")->description("Return before the other routers have followed");
  on_run(command, [request, no_wait, client = RouterClient::add_to(command)] {
    const Json answer = client->ask(*request);
    if (no_wait->empty()) {
      std::this_thread::sleep_for(1ms * answer.at("settling_ms").get<int>());
      if (request->at("command") == "drain") wait_for_traffic_to_leave(*client, answer);
    }
    client->print(answer, [&](const Json&) { return describe(*request, answer); });
    return ExitCode::kOk;
  });
}

void define_cost(CLI::App& plantain) {
  CLI::App& command =
      *plantain.add_subcommand("cost", "Set the cost of leaving a running router by one link");
  const std::shared_ptr<Json> request = add_link_options(command, 1);
  command
      .add_option_function<std::int64_t>(
          "cost", [request](std::int64_t cost) { (*request)["cost"] = cost; },
          fmt::format("1 to {}; the other direction keeps its own", kMaxLinkCost))
      ->required()
      ->type_name("NUMBER");
  command.footer("The cost outlasts a reload, but not a restart: write it in the configuration to keep it.");
  send_on_run(command, request);
}

void define_drain(CLI::App& plantain, const std::string& name, const std::string& help) {
  CLI::App& command = *plantain.add_subcommand(name, help);
  command.footer(
      "A drain outlasts reloads and restarts, until undrain. One that is written in the configuration\ncomes "
      "back at a restart.");
  const std::shared_ptr<Json> request = add_link_options(command, 0);
  command.add_flag_callback(
      "--prefixes", [request] { (*request)["prefixes"] = true; },
      "The router's prefixes instead: while they are drained, any other owner of the same goes first");
  send_on_run(command, request);
}

void define_retire(CLI::App& plantain) {
  CLI::App& command =
      *plantain.add_subcommand("retire", "Make the whole network forget a router that is gone for good");
  const CLI::Option* router =
      command.add_option("router")->description("Its name or id")->required()->type_name("ROUTER");
  command.footer("Ask any running router. If the retired one is ever heard from again, it is taken back.");
  on_run(command, [router, client = RouterClient::add_to(command)] {
    const auto name = router->as<std::string>();
    client->print(client->ask({{"command", "retire"}, {"router", name}}), [](const Json& answer) {
      return fmt::format("router {} is retired\n", cell(answer.at("router").at("id")));
    });
    return ExitCode::kOk;
  });
}

void define(CLI::App& plantain) {
  define_cost(plantain);
  define_drain(plantain, "drain",
               "Move traffic off a link or, if none is given, transit traffic off the router");
  define_drain(plantain, "undrain", "Let traffic back on a link or, if none is given, on the router");
  define_retire(plantain);
}

const CommandRegistration kRegistration(define);

}  // namespace
}  // namespace plantain
