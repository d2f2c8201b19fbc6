#include "daemon/main/daemon.hpp"

#include <sodium.h>
#include <spdlog/spdlog.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <nlohmann/json.hpp>

#include "common/input/input_error.hpp"
#include "daemon/api/control_socket.hpp"
#include "daemon/api/metrics_server.hpp"
#include "daemon/api/requests.hpp"
#include "daemon/config/network_check.hpp"
#include "daemon/config/words.hpp"
#include "daemon/host/supervisor.hpp"
#include "daemon/process/exit_deadline.hpp"
#include "daemon/process/keeper.hpp"
#include "daemon/process/logging.hpp"
#include "daemon/process/memory.hpp"
#include "daemon/process/service_manager.hpp"
#include "daemon/router/reloader.hpp"
#include "daemon/router/router.hpp"
#include "daemon/state/fallback_config.hpp"

namespace plantain {
namespace {

constexpr int kFailed = 1;
constexpr int kBadInput = 2;
// For what is still at work once the router has left the network: a reload, a long answer, the disk or the
// log.
constexpr std::chrono::milliseconds kWindingUp = 500ms;
constexpr Duration kSilenceOfAHungDisk = 5s;

void run_until_stopped(Router& router, Reloader& reloader) {
  try {
    router.run([&] { reloader.reload(); });
  } catch (const std::exception& error) {
    spdlog::error("cannot go on: {}", error.what());
    set_exit_deadline(kWindingUp, kFailed);
    throw;
  }
  spdlog::info("stopped");
  set_exit_deadline(kWindingUp, 0);
}

struct Start {
  RouterConfig config;
  std::optional<std::string> undone;
  std::future<bool> has_fallback;  // Valid only if the disk has not answered.
  std::optional<std::uint16_t> tried_mtu;
};

Start last_confirmed(const std::filesystem::path& file) {
  RouterConfig config;
  try {
    config = load_config(file);
  } catch (const InputError& error) {
    std::optional<FallbackStart> fallback = fallback_for_bad_files(file);
    if (!fallback) throw;
    spdlog::error("{}", error.what());
    return {std::move(fallback->config), std::move(fallback->undone)};
  }
  if (const auto warning = exposed_keys(file, config)) spdlog::warn("{}", *warning);
  std::future<bool> has_fallback = look_for_fallback(file, config);
  if (has_fallback.wait_for(kSilenceOfAHungDisk) != std::future_status::ready) {
    spdlog::error("{} does not answer; starting from the configuration's files, until it says otherwise",
                  printable(config.state_dir.native()));
    return {std::move(config), std::nullopt, std::move(has_fallback)};
  }
  if (auto fallback = has_fallback.get() ? fallback_at_start(file, config) : std::nullopt)
    return {std::move(fallback->config), std::move(fallback->undone), {}, config.router.largest_packet};
  return {std::move(config)};
}

void serve(const DaemonProgram& program, const std::filesystem::path& config_file, Signals& signals) {
  auto [config, undone, has_fallback, tried_mtu] = last_confirmed(config_file);
  // Before the router, which draws the host's traffic. A disk that hangs is waited for only once.
  StateFolder state(config.state_dir, has_fallback.valid() ? 0s : kSilenceOfAHungDisk);
  Router router(config, program.wire(config, config_file), state, signals);
  // A ready-made device outlasts a trial, and gets the default MTU only as a change.
  if (tried_mtu) {
    router.set_device_mtu({.router = {.largest_packet = *tried_mtu}});
    router.set_device_mtu(config);
  }
  const std::filesystem::path socket_path = config.control_socket;
  const std::optional<Endpoint> metrics_address = config.metrics;
  const std::string summary =
      fmt::format("router {} ({}), {}, on {}", raw(config.router.id), printable(config.router.name),
                  kModeWords[raw(config.router.mode)], to_string(config.listen));
  Reloader reloader(router, config_file, std::move(config), std::move(undone), std::move(has_fallback));
  Requests requests(router, reloader);
  const ControlSocket control_socket(socket_path, std::bind_front(&Requests::answer, &requests));
  const auto metrics = metrics_address ? serve_metrics(*metrics_address, requests) : nullptr;
  spdlog::info("{} {} started: {}", program.name, PLANTAIN_VERSION, summary);
  return_free_memory();
  report_ready();
  run_until_stopped(router, reloader);
}

int run(const DaemonProgram& program, int argc, char** argv) {
  limit_kept_memory();
  reserve_descriptors();
  Signals signals;
  std::string config_file;
  std::string log_level = "info";
  CLI::App app(program.description, program.name);
  app.set_version_flag("--version", fmt::format("{} {}", program.name, PLANTAIN_VERSION));
  app.add_option("config", config_file, "The router's TOML configuration")->required()->type_name("FILE");
  app.add_option("--log-level", log_level, "The least serious lines to log")
      ->check(CLI::IsMember({"debug", "info", "warning", "error"}))
      ->capture_default_str();
  app.footer(
      "SIGHUP reloads the configuration. SIGTERM or SIGINT drains the router, then stops it; a second one "
      "stops\n"
      "it at once. Exit codes: 0 stopped, 1 could not run, 2 bad arguments or configuration.");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kBadInput;
  }
  if (sodium_init() < 0) throw std::runtime_error("cannot start libsodium");
  start_logging(log_level);
  serve(program, std::filesystem::absolute(config_file), signals);
  spdlog::shutdown();  // Waits for the last lines.
  cancel_exit_deadline();
  return 0;
}

}  // namespace

int run_daemon(const DaemonProgram& program, int argc, char** argv) try {
  if (argv[0] == kKeeperName) return run_keeper();
  return argv[0] == kSupervisorName ? run_supervisor() : run(program, argc, argv);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s: %s\n", program.name, error.what());
  return dynamic_cast<const InputError*>(&error) != nullptr ? kBadInput : kFailed;
}

}  // namespace plantain
