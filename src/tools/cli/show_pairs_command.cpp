#include <fmt/format.h>

#include <thread>

#include "common/base/time.hpp"
#include "common/input/text_table.hpp"
#include "tools/cli/router_client.hpp"

namespace plantain {
namespace {

constexpr Duration kLongestCatchingUp = 8s;

std::string pairs_table(const Json& answer) {
  TextTable table({"EGRESS", "CLASS", "SENT", "LOST", "LATEST LOSS", "DELAY (ms)"});
  for (const Json& pair : answer.at("pairs")) {
    const Json& least = pair.at("lost_at_least");
    const Json& ratio = pair.at("latest_loss_ratio");
    const Json& delay = pair.at("delay_ms");
    table.add_row({cell(pair.at("to")), cell(pair.at("class")), cell(pair.at("sent")),
                   !pair.at("lost").is_null() ? cell(least)
                   : least == 0               ? "unknown"
                                              : "unknown, at least " + cell(least),
                   ratio.is_null() ? "unknown" : fmt::format("{:.2f}%", 100 * ratio.get<double>()),
                   delay.is_null() ? "unknown" : fmt::format("{:.2f}", delay.get<double>())});
  }
  const Json& unread = answer.at("unread");
  return table.to_string() +
         (unread == 0 ? ""
                      : fmt::format("\nLost before this router could read them, and so in no pair: {}\n",
                                    cell(unread)));
}

void define(CLI::App& plantain) {
  CLI::App& command = *show_group(plantain).add_subcommand(
      "pairs", "The loss and delay of this router's customers' packets, to each egress and in each class");
  const CLI::Option* router =
      command.add_option("router", "An egress's name or id, or an address that it owns; all if left out")
          ->type_name("ROUTER");
  on_run(command, [router, client = RouterClient::add_to(command)] {
    Json request = {{"command", "pairs"}};
    if (!router->empty()) request["router"] = router->as<std::string>();
    Json answer = client->ask(request);
    request["catch_up"] = false;  // Or others would fall behind meanwhile, and it might never end.
    for (const Instant end = Instant::clock::now() + kLongestCatchingUp;
         answer.at("is_catching_up") == true && Instant::clock::now() < end; answer = client->ask(request))
      std::this_thread::sleep_for(500ms);
    client->print(answer, pairs_table);
    return ExitCode::kOk;
  });
}

const CommandRegistration kRegistration(define);

}  // namespace
}  // namespace plantain
