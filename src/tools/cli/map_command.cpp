#include <fmt/core.h>

#include <csignal>

#include "common/input/input_error.hpp"
#include "tools/cli/router_client.hpp"
#include "tools/map/map_site.hpp"

namespace plantain {
namespace {

ExitCode serve(const std::string& listen, const RouterClient& client) {
  const std::optional<Endpoint> address = Endpoint::parse(listen);
  if (!address)
    throw InputError(in_quotes(listen) + " is not an address and a port, as 127.0.0.1:7080 or [::1]:7080");
  const std::string router = cell(client.ask({{"command", "links"}}).at("seen_from"));
  // Before any thread starts.
  sigset_t endings;
  ::sigemptyset(&endings);
  for (const int signal : {SIGINT, SIGTERM}) ::sigaddset(&endings, signal);
  ::pthread_sigmask(SIG_BLOCK, &endings, nullptr);

  MapSite site([&](const Json& request) { return client.ask(request); }, is_loopback(address->address));
  const FileDescriptor listener = bind_tcp(*address);
  const auto server = serve_http(listener, [&](const HttpRequest& request) { return site.answer(request); });
  const std::string url = fmt::format("http://{}/", to_string(bound_endpoint(listener)));
  client.print({{"url", url}},
               [&](const Json&) { return fmt::format("the network as {} sees it: {}\n", router, url); });
  std::fflush(stdout);
  int signal = 0;
  ::sigwait(&endings, &signal);
  return ExitCode::kOk;
}

void define(CLI::App& plantain) {
  CLI::App& command =
      *plantain.add_subcommand("map", "Serve a live, read-only page of the network as one router sees it");
  command.footer(
      "It runs until interrupted. Anyone who can reach the address sees the network's routers, links and "
      "events.");
  auto listen = std::make_shared<std::string>("127.0.0.1:7080");
  command.add_option("--listen", *listen, "Where to serve it")
      ->type_name("ADDRESS:PORT")
      ->capture_default_str();
  on_run(command, [listen, client = RouterClient::add_to(command)] { return serve(*listen, *client); });
}

const CommandRegistration kRegistration(define);

}  // namespace
}  // namespace plantain
