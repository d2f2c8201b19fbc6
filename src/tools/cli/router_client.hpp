// What the commands that talk to a running router have in common.
#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>

#include "daemon/admin/router_label.hpp"
#include "tools/cli/command.hpp"

namespace plantain {

using Json = nlohmann::json;

// The options --socket and --json.
class RouterClient {
 public:
  static std::shared_ptr<const RouterClient> add_to(CLI::App& command);

  Json ask(const Json& request) const;
  bool wants_json() const { return json_; }
  // As JSON, or as `render` has it.
  void print(const Json& answer, const std::function<std::string(const Json&)>& render) const;

 private:
  std::string socket_ = "/run/plantain/plantaind.sock";
  const CLI::Option* socket_option_ = nullptr;
  bool json_ = false;
};

inline CLI::App& show_group(CLI::App& plantain) {
  return command_group(plantain, "show", "Look into a running router");
}

void print_json(const Json& value);

// These are safe for a terminal, whatever names the network holds.

// Text as it is, yes or no, a number, or "-" for null.
std::string cell(const Json& value);
// "a:1 [b:2 c:1] d": each router and the port it leaves by, with each legacy stretch in brackets.
std::string hop_list(const Json& hops, const std::string& last);

}  // namespace plantain
