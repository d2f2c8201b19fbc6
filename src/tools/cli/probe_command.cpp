// ping and traceroute, over each of a router's paths to another.
#include <fmt/core.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "common/base/ids.hpp"
#include "common/base/time.hpp"
#include "lab/runner/interruption.hpp"
#include "tools/cli/router_client.hpp"

namespace plantain {
namespace {

struct ProbeOptions {
  std::shared_ptr<const RouterClient> client;
  std::string destination;
  unsigned timeout_ms = 1000;
  unsigned count = 3;
  unsigned interval_ms = 50;
};

bool arrived_on_path(const Json& reply, const Json& destination) {
  return reply.at("answered").get<bool>() && reply.at("responder").at("id") == destination.at("id") &&
         reply.at("downgrade").is_null();
}

std::string reply_text(const Json& reply) {
  if (!reply.at("answered").get<bool>()) return "no answer";
  const std::string responder = router_name(reply.at("responder"));
  std::string text = fmt::format("{} {:.3f} ms", responder, reply.at("round_trip_ms").get<double>());
  if (reply.at("downgrade").is_null()) return text;
  return fmt::format("{}, downgraded ({}) to {}", text, cell(reply.at("downgrade")),
                     hop_list(reply.at("trail"), responder));
}

enum class Tool { kPing, kTraceroute };

// Probes one path after another, and prints each answer as it comes.
class Probing {
 public:
  Probing(const ProbeOptions& options, Tool tool, Json destination)
      : options_(options), tool_(tool), destination_(std::move(destination)) {}

  // Whether the path is good.
  bool probe(Json path) {
    path_ = std::move(path);
    show(fmt::format("{}: {}",
                     path_.contains("path_id") ? "path " + cell(path_.at("path_id")) : "default route",
                     hop_list(path_.at("hops"), router_name(destination_))));
    tool_ == Tool::kPing ? ping() : trace();
    close_path();
    return paths_.back().at("ok").get<bool>();
  }

  void conclude() const {
    if (options_.client->wants_json()) print_json({{"destination", destination_}, {"paths", paths_}});
    std::fflush(stdout);
  }

 private:
  static constexpr Duration kLookForSignals = 20ms;

  void ping() {
    for (unsigned i = 0; i < options_.count; ++i) {
      if (i > 0) pause(1ms * options_.interval_ms);
      show("  " + reply_text(send(kMaxHops)));
    }
  }

  void trace() {
    constexpr unsigned kSilentHopsToGiveUp = 3;
    unsigned silent = 0;
    for (std::size_t hop = 1; hop <= kMaxHops && silent < kSilentHopsToGiveUp; ++hop) {
      const Json& reply = send(hop);
      show(fmt::format("{:4}  {}", hop, reply_text(reply)));
      silent = reply.at("answered").get<bool>() ? 0 : silent + 1;
      if (silent == 0 && reply.at("responder").at("id") == destination_.at("id")) break;
    }
  }

  const Json& send(std::size_t hop_limit) {
    stop_if_interrupted();
    const Json request = {{"command", "probe"},
                          {"router_id", destination_.at("id")},
                          {"path_id", path_.value("path_id", "")},
                          {"hop_limit", hop_limit},
                          {"timeout_ms", options_.timeout_ms}};
    auto reply = std::async(std::launch::async, [&] { return options_.client->ask(request); });
    while (reply.wait_for(kLookForSignals) != std::future_status::ready) stop_if_interrupted();
    return path_["replies"].emplace_back(reply.get());
  }

  void pause(Duration length) {
    for (const Instant end = now() + length; now() < end; stop_if_interrupted())
      std::this_thread::sleep_until(std::min(end, now() + kLookForSignals));
  }

  void close_path() {
    if (!path_.contains("replies")) return;
    const Json& replies = path_.at("replies");
    const auto arrives = [&](const Json& reply) { return arrived_on_path(reply, destination_); };
    const std::size_t arrived = std::count_if(replies.begin(), replies.end(), arrives);
    if (tool_ == Tool::kPing) show(fmt::format("  {} of {} answered on this path", arrived, replies.size()));
    path_["ok"] = tool_ == Tool::kPing ? arrived == replies.size() : arrives(replies.back());
    paths_.push_back(std::exchange(path_, {}));
  }

  // Sums up, and then lets the signal end the process.
  void stop_if_interrupted() {
    sigset_t pending;
    sigpending(&pending);
    if (std::ranges::none_of(std::array{SIGINT, SIGTERM, SIGHUP},
                             [&](int signal) { return sigismember(&pending, signal) == 1; }))
      return;
    close_path();
    conclude();
    held_signals_.reset();
    throw Interrupted();  // Only if the process was started with the signal blocked.
  }

  // JSON comes whole at the end. Meanwhile someone at a terminal sees the lines on standard error.
  void show(const std::string& line) const {
    const bool json = options_.client->wants_json();
    if (json && isatty(STDERR_FILENO) == 0) return;
    fmt::print(json ? stderr : stdout, "{}\n", line);
    std::fflush(stdout);
  }

  const ProbeOptions& options_;
  Tool tool_;
  Json destination_;
  Json path_;  // The one being probed.
  Json paths_ = Json::array();
  std::optional<Interruption> held_signals_{std::in_place};
};

ExitCode probe_each_path(const ProbeOptions& options, Tool tool) {
  const Json known = options.client->ask({{"command", "paths"}, {"router", options.destination}}).at(0);
  const Json& destination = known.at("destination");
  if (known.at("status") == "local" || known.at("status") == "unreachable") {
    fmt::print(stderr, "plantain: cannot probe {}: {}\n", router_name(destination), cell(known.at("reason")));
    return ExitCode::kAnswerIsNo;
  }
  Probing probing(options, tool, destination);
  bool all_ok = true;
  for (const Json& path : known.at("paths")) all_ok &= probing.probe(path);
  all_ok &= probing.probe(known.at("default_route"));
  probing.conclude();
  return all_ok ? ExitCode::kOk : ExitCode::kAnswerIsNo;
}

std::shared_ptr<ProbeOptions> define_probing(CLI::App& command, Tool tool) {
  auto options = std::make_shared<ProbeOptions>();
  command.add_option("router", options->destination, "A router's name or id, or an address that it owns")
      ->required()
      ->type_name("ROUTER");
  command.add_option("-W,--timeout-ms", options->timeout_ms, "How long to wait for each answer")
      ->check(CLI::Range(1, 5000))
      ->capture_default_str();
  options->client = RouterClient::add_to(command);
  command.footer(
      "Answers come back on the default route. Exits 1 if any path loses or downgrades a probe.\n"
      "Ctrl-C prints the results so far.");
  on_run(command, [=] { return probe_each_path(*options, tool); });
  return options;
}

void define(CLI::App& plantain) {
  CLI::App& command = *plantain.add_subcommand("ping", "Time the round trip to a router over each path");
  const auto options = define_probing(command, Tool::kPing);
  command.add_option("-c,--count", options->count, "Probes on each path")
      ->check(CLI::Range(1, 10'000))
      ->capture_default_str();
  command.add_option("-i,--interval-ms", options->interval_ms, "Pause between probes")
      ->check(CLI::Range(0, 60'000))
      ->capture_default_str();
  define_probing(
      *plantain.add_subcommand("traceroute", "List the routers that really carry each path to a router"),
      Tool::kTraceroute);
}

const CommandRegistration kRegistration(define);

}  // namespace
}  // namespace plantain
