// The commands about a running router's configuration: reload, confirm and show config.
#include <fmt/core.h>

#include <sstream>

#include "common/input/input_error.hpp"
#include "daemon/admin/client.hpp"
#include "tools/cli/router_client.hpp"

namespace plantain {
namespace {

std::string value_text(const Json& value, std::string_view if_null) {
  constexpr std::ptrdiff_t kMostItems = 10;
  if (value.is_null()) return std::string(if_null);
  if (!value.is_array() || value.size() <= kMostItems) return printable(value.dump());
  return fmt::format("{} and {} more", value_text(Json(value.begin(), value.begin() + kMostItems), {}),
                     value.size() - kMostItems);
}

std::string change_line(const Json& change) {
  const std::string setting = cell(change.at("setting"));
  const Json& from = change.at("from");
  const Json& to = change.at("to");
  if (setting == "prefixes")
    return fmt::format("prefixes: withdraws {}, adds {}\n", value_text(from, "none"), value_text(to, "none"));
  if (from.is_object() || to.is_object())
    return fmt::format("{} to {}: {}\n", setting, cell((to.is_null() ? from : to).value("neighbor", Json())),
                       to.is_null() ? "removed" : "added");
  if (from == to) return setting + " changes\n";
  return fmt::format("{} {} -> {}\n", setting, value_text(from, "default"), value_text(to, "default"));
}

std::string dry_run_text(const Json& answer) {
  std::string text;
  for (const Json& change : answer.at("changes")) text += change_line(change);
  for (const auto& [key, fate] : {std::pair("links_down", "would"), {"links_at_risk", "may"}}) {
    for (const Json& link : answer.at(key)) {
      const std::string description = cell(link.at("description"));
      text += fmt::format("the link on port {} to {}{} {} go down: {}\n", cell(link.at("port")),
                          router_name(link.at("neighbor")),
                          description.empty() ? "" : fmt::format(" ({})", description), fate,
                          cell(link.at("reason")));
    }
  }
  if (text.empty()) return "nothing would change\n";
  return text + (answer.at("links_down").empty() && answer.at("links_at_risk").empty()
                     ? "no link would go down\n"
                     : "");
}

std::string reloaded_text(const Json& answer) {
  std::string text = fmt::format("reloaded {}\n", cell(answer.at("file")));
  if (!answer.contains("confirm_within_s")) return text;
  return text + fmt::format("that is undone unless `plantain confirm` follows within {} s\n",
                            cell(answer.at("confirm_within_s")));
}

ExitCode run(const RouterClient& client, const Json& request, std::string (*render)(const Json&),
             std::string_view if_refused) try {
  client.print(client.ask(request), render);
  return ExitCode::kOk;
} catch (const RequestRefused& refusal) {
  fmt::print(stderr, "plantain: {}: {}\n", if_refused, refusal.what());
  return ExitCode::kAnswerIsNo;
}

void define_reload(CLI::App& plantain) {
  CLI::App& command =
      *plantain.add_subcommand("reload", "Make a running router read its configuration again");
  command.footer("Exits 1, and nothing changes, if the file is bad or the edit needs a restart.");
  const CLI::Option* dry_run =
      command.add_flag("--dry-run")->description("Only say what would change, and which links would go down");
  auto seconds = std::make_shared<std::optional<std::int64_t>>();
  command
      .add_option("--confirm", *seconds,
                  "Undo it unless `plantain confirm` follows within N seconds, and before a restart")
      ->check(CLI::Range(std::int64_t{1}, kLongestTrialSeconds).description(""))
      ->type_name("N");
  on_run(command, [=, client = RouterClient::add_to(command)] {
    Json request = {{"command", "reload"}};
    if (*seconds) request["confirm_within_s"] = **seconds;
    if (dry_run->as<bool>()) {
      request["dry_run"] = true;
      return run(*client, request, dry_run_text, "it would not reload");
    }
    return run(*client, request, reloaded_text, "not reloaded");
  });
}

void define_confirm(CLI::App& plantain) {
  CLI::App& command = *plantain.add_subcommand("confirm", "Keep what `reload --confirm` has put on trial");
  command.footer("Exits 1 if nothing is on trial, as when it has been undone already.");
  on_run(command, [client = RouterClient::add_to(command)] {
    const auto render = [](const Json& answer) {
      return fmt::format("confirmed {}\n", cell(answer.at("file")));
    };
    return run(*client, {{"command", "confirm"}}, render, "not confirmed");
  });
}

void define_show_config(CLI::App& plantain) {
  CLI::App& command =
      *show_group(plantain).add_subcommand("config", "The configuration that is in force, without secrets");
  on_run(command, [client = RouterClient::add_to(command)] {
    client->print(client->ask({{"command", "config"}, {"as_toml", !client->wants_json()}}),
                  [](const Json& toml) {
                    std::istringstream lines(toml.get<std::string>());
                    std::string text;
                    for (std::string line; std::getline(lines, line);) text += printable(line) + '\n';
                    return text;
                  });
    return ExitCode::kOk;
  });
}

void define(CLI::App& plantain) {
  define_reload(plantain);
  define_confirm(plantain);
  define_show_config(plantain);
}

const CommandRegistration kRegistration(define);

}  // namespace
}  // namespace plantain
