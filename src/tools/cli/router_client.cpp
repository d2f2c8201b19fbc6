#include "tools/cli/router_client.hpp"

#include <fmt/format.h>

#include <cstdlib>

#include "common/input/input_error.hpp"
#include "daemon/admin/client.hpp"

namespace plantain {
namespace {

constexpr Duration kAnswerWait = 30s;
constexpr const char* kSocketVariable = "PLANTAIN_SOCKET";

}  // namespace

std::shared_ptr<const RouterClient> RouterClient::add_to(CLI::App& command) {
  auto client = std::make_shared<RouterClient>();
  client->socket_option_ = command.add_option("-s,--socket", client->socket_, "The router's control socket")
                               ->envname(kSocketVariable)
                               ->type_name("FILE")
                               ->capture_default_str();
  command.add_flag("--json", client->json_, "Print JSON");
  return client;
}

Json RouterClient::ask(const Json& request) const {
  // CLI11 skips an empty variable, and the request would go to the default router.
  if (socket_option_->empty() && ::secure_getenv(kSocketVariable) != nullptr)
    throw InputError(fmt::format("{} must not be empty", kSocketVariable));
  try {
    return ask_router(socket_, request, kAnswerWait);
  } catch (const NoRoute& refusal) {
    fmt::print(stderr, "plantain: {}\n", refusal.what());
    throw CLI::RuntimeError(static_cast<int>(ExitCode::kAnswerIsNo));
  }
}

void RouterClient::print(const Json& answer, const std::function<std::string(const Json&)>& render) const {
  if (json_) return print_json(answer);
  fmt::print("{}", render(answer));
}

void print_json(const Json& value) {
  constexpr bool kOnlyAscii = true;  // Some terminals obey control characters beyond ASCII.
  fmt::print("{}\n", value.dump(2, ' ', kOnlyAscii, Json::error_handler_t::replace));
}

std::string cell(const Json& value) {
  if (value.is_null()) return "-";
  if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
  if (value.is_number_float()) return fmt::format("{:.2f}", value.get<double>());
  return printable(value.is_string() ? value.get<std::string>() : value.dump());
}

std::string hop_list(const Json& hops, const std::string& last) {
  const auto is_legacy = [&](std::size_t hop) {
    return hop < hops.size() && hops[hop].value("legacy", false);
  };
  std::string text;
  for (std::size_t hop = 0; hop < hops.size(); ++hop) {
    const bool opens = is_legacy(hop) && (hop == 0 || !is_legacy(hop - 1));
    const bool closes = is_legacy(hop) && !is_legacy(hop + 1);
    const auto bundle = hops[hop].value("bundle", std::vector<int>{});
    text += fmt::format(
        "{}{}:{}{}{} ", opens ? "[" : "", router_name(hops[hop].at("router")), cell(hops[hop].at("port")),
        bundle.empty() ? "" : fmt::format("{{{}}}", fmt::join(bundle, ",")), closes ? "]" : "");
    const auto stock_routers = hops[hop].value("stock_routers", std::vector<std::string>{});
    if (!stock_routers.empty()) text += printable(fmt::format("({}) ", fmt::join(stock_routers, " ")));
  }
  return text + last;
}

}  // namespace plantain
