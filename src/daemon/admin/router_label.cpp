#include "daemon/admin/router_label.hpp"

#include <nlohmann/json.hpp>

#include "common/input/input_error.hpp"

namespace plantain {

std::string router_name(const nlohmann::json& label) {
  if (label.is_null()) return "?";
  const std::string name = label.value("name", "");
  return name.empty() ? label.at("id").dump() : printable(name);
}

}  // namespace plantain
