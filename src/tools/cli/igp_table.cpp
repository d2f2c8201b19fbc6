// The text of `show igp`.
#include <fmt/format.h>

#include "common/input/input_error.hpp"
#include "common/input/text_table.hpp"
#include "daemon/admin/router_label.hpp"
#include "tools/cli/show_tables.hpp"

namespace plantain {

std::string igp_table(const Json& igp) {
  const auto text_of = [](const Json& value) {
    return value.is_string() ? printable(value.get<std::string>()) : value.dump();
  };
  std::string text = text_of(igp.at("protocol")) + ": ";
  if (igp.at("problem").is_null()) {
    text += fmt::format("{} has {} routers, {} of them upgraded\n", text_of(igp.at("area")),
                        text_of(igp.at("routers")), text_of(igp.at("upgraded")));
  } else {
    text += text_of(igp.at("problem")) + "\n";
  }
  TextTable table({"PORT", "NEIGHBOR", "STATUS", "INTERFACE", "TO", "COST", "STOCK ROUTERS"});
  for (const Json& tunnel : igp.at("tunnels")) {
    table.add_row(
        {text_of(tunnel.at("port")), router_name(tunnel.at("neighbor")), tunnel.at("status"),
         tunnel.at("interface"), tunnel.at("neighbor_address"), text_of(tunnel.at("cost")),
         fmt::format("{}", fmt::join(tunnel.at("stock_routers").get<std::vector<std::string>>(), " "))});
  }
  if (!igp.at("tunnels").empty()) text += table.to_string();
  std::vector<std::string> with_one_source;
  for (const Json& tunnel : igp.at("tunnels")) {
    if (tunnel.at("status") == "up" && !tunnel.at("stock_routers").empty() &&
        tunnel.value("spare_sources", 0) == 0)
      with_one_source.push_back(text_of(tunnel.at("port")));
  }
  if (!with_one_source.empty())
    text += fmt::format("ports that send from one address, since no others pass: {}\n",
                        fmt::join(with_one_source, " "));
  for (const Json& line : igp.at("unusable")) text += fmt::format("cannot use: {}\n", text_of(line));
  return text;
}

}  // namespace plantain
