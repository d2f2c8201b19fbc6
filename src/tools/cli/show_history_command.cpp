// show events and show drops.
#include <fmt/format.h>

#include <set>

#include "common/input/text_table.hpp"
#include "tools/cli/router_client.hpp"
#include "tools/cli/time_argument.hpp"

namespace plantain {
namespace {

constexpr std::size_t kLinesUnasked = 100;

std::string time_in(const Json& entry, const char* key) {
  std::string text = cell(entry.at(key));
  std::ranges::replace(text, 'T', ' ');
  std::erase(text, 'Z');
  return text;
}

std::string remarks_on(const Json& event) {
  if (event.contains("samples"))
    return event.at("samples").empty()
               ? ""
               : fmt::format(" [such as {}]", cell(event.at("samples").front().at("text")));
  std::vector<std::string> remarks;
  if (const Json delay = event.value("installed_after_ms", Json()); !delay.is_null())
    remarks.push_back(fmt::format("installed after {:.1f} ms", delay.get<double>()));
  for (const char* loss : {"dropped", "downgraded"}) {
    if (event.value(loss, 0U) != 0)
      remarks.push_back(fmt::format("{} {} here then", cell(event.at(loss)), loss));
  }
  return remarks.empty() ? "" : fmt::format(" [{}]", fmt::join(remarks, "; "));
}

std::string events_text(const Json& events) {
  std::string text = events.empty() ? "no events\n" : fmt::format("{:25}EVENT\n", "TIME (UTC)");
  for (const Json& event : events) {
    const std::string why = cell(event.at("why"));
    text += fmt::format("{}  {}{}{}{}\n", time_in(event, "time"), cell(event.at("what")),
                        why.empty() ? "" : ": ", why, remarks_on(event));
  }
  return text;
}

std::string drops_text(const Json& spells) {
  if (spells.empty()) return "no drops or downgrades\n";
  TextTable table({"FROM (UTC)", "UNTIL", "FATE", "REASON", "PACKETS", "SUCH AS"});
  std::set<std::string> meanings;
  for (const Json& spell : spells) {
    const Json& samples = spell.at("samples");
    table.add_row({time_in(spell, "time").substr(0, 19), time_in(spell, "until").substr(11, 8),
                   cell(spell.at("kind")), cell(spell.at("reason")), cell(spell.at("packets")),
                   samples.empty() ? "-" : cell(samples[0].at("text"))});
    for (std::size_t i = 1; i < samples.size(); ++i)
      table.add_row({"", "", "", "", "", cell(samples[i].at("text"))});
    meanings.insert(fmt::format("{} as {}: {}\n", cell(spell.at("kind")), cell(spell.at("reason")),
                                cell(spell.at("why"))));
  }
  return fmt::format("{}\n{}", table.to_string(), fmt::join(meanings, ""));
}

void define_listing(CLI::App& show, const std::string& name, const std::string& help,
                    std::string (*render)(const Json&)) {
  CLI::App& command = *show.add_subcommand(name, help);
  auto request = std::make_shared<Json>(Json{{"command", name}});
  auto times = std::make_shared<std::map<std::string, std::string>>();
  const auto note_time = [=](const std::string& key, const std::string& text) {
    (*times)[key] = text;
    for (const auto& [end, each] : *times) (*request)[end + "_unix_s"] = parse_time_argument(each, false);
    // A time of day ends the span that has begun, even if it lies just ahead.
    if (times->contains("until") &&
        (!times->contains("since") || request->at("until_unix_s") < request->at("since_unix_s")))
      (*request)["until_unix_s"] = parse_time_argument(times->at("until"), true);
  };
  const auto add_time = [&](const std::string& key, const std::string& description) {
    command
        .add_option_function<std::string>(
            "--" + key, [=](const std::string& text) { note_time(key, text); }, description)
        ->type_name("WHEN");
  };
  add_time("since", fmt::format("Such as {}", kTimeForms));
  add_time("until", "In the same forms");
  command
      .add_option_function<std::string>(
          "--router", [=](const std::string& router) { (*request)["router"] = router; },
          "Only what concerns this router")
      ->type_name("ROUTER");
  command
      .add_option_function<std::int64_t>(
          "--last", [=](std::int64_t count) { (*request)["last"] = count; },
          fmt::format("Only so many; {} if there is no --since and no --json", kLinesUnasked))
      ->type_name("N");
  on_run(command, [=, client = RouterClient::add_to(command)] {
    const bool is_shortened =
        !client->wants_json() && !request->contains("since_unix_s") && !request->contains("last");
    if (is_shortened) (*request)["last"] = kLinesUnasked;
    const Json answer = client->ask(*request);
    client->print(answer, render);
    if (is_shortened && answer.size() == kLinesUnasked)
      fmt::print("these are the last {}; --since gives more\n", kLinesUnasked);
    return ExitCode::kOk;
  });
}

void define(CLI::App& plantain) {
  CLI::App& show = show_group(plantain);
  define_listing(show, "events",
                 "What has changed anywhere in the network, why, and what this router lost then",
                 events_text);
  define_listing(show, "drops", "Recent drops and downgrades, by reason, with examples", drops_text);
}

const CommandRegistration kRegistration(define);

}  // namespace
}  // namespace plantain
