#include <fmt/core.h>

#include "common/input/input_error.hpp"
#include "core/wire/path_id.hpp"
#include "daemon/admin/hex.hpp"
#include "tools/cli/router_client.hpp"

namespace plantain {
namespace {

Json to_json(const DecodedPathId& id) {
  Json hops = Json::array();
  for (const PathHop& hop : id.hops) {
    hops.push_back({{"router", hop.router == RouterId::kNone ? Json() : Json{{"id", raw(hop.router)}}},
                    {"port", raw(hop.port)},
                    {"legacy", hop.mode == Mode::kLegacy}});
  }
  return {{"hops", hops}, {"hash", fmt::format("{:08x}", id.hash)}, {"open", id.is_open}};
}

std::string to_text(const Json& id) {
  std::string text;
  std::size_t number = 0;
  for (const Json& hop : id.at("hops")) {
    text += fmt::format("hop {}: {} router leaves by port {}{}\n", ++number,
                        hop.at("legacy").get<bool>() ? "a legacy" : "an upgraded", cell(hop.at("port")),
                        hop.at("router").is_null()
                            ? ""
                            : "; its stretch ends here, at router " + router_name(hop.at("router")));
  }
  if (id.at("open").get<bool>()) text += "then default routes lead to a legacy egress\n";
  return text + fmt::format("hash: {}\n", cell(id.at("hash")));
}

void define(CLI::App& plantain) {
  CLI::App& command =
      *plantain.add_subcommand("decode", "Spell out a path ID; it needs no router and no topology");
  const CLI::Option* hex = command.add_option("id", "As `show paths` or a packet analyser prints it")
                               ->required()
                               ->type_name("HEX");
  const CLI::Option* json = command.add_flag("--json")->description("Print JSON");
  on_run(command, [hex, json] {
    const auto text = hex->as<std::string>();
    const std::optional<DecodedPathId> id = decode_path_id(bytes_from_hex(text));
    if (!id) throw InputError(in_quotes(text) + " is not a well-formed path ID");
    if (json->empty()) {
      fmt::print("{}", to_text(to_json(*id)));
    } else {
      print_json(to_json(*id));
    }
    return ExitCode::kOk;
  });
}

const CommandRegistration kRegistration(define);

}  // namespace
}  // namespace plantain
