#include "tools/topology/router_names.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>

#include "common/input/input_error.hpp"
#include "core/linkstate/settings.hpp"

namespace plantain {
namespace {

// Each line break or tab, with the indent after it, becomes one space.
std::string on_one_line(std::string_view text) {
  std::string line;
  bool in_break = false;
  for (const unsigned char letter : text) {
    in_break = letter == ' ' ? in_break : std::isspace(letter) != 0;
    if (!in_break) {
      line += static_cast<char>(letter);
    } else if (!line.ends_with(' ')) {
      line += ' ';
    }
  }
  return line;
}

// Cuts `text` between two characters, if it must, to leave room for `ending`.
std::string ending_in(std::string_view text, std::string_view ending) {
  std::size_t size = std::min(text.size(), kMaxNameBytes - ending.size());
  while (size > 0 && size < text.size() && (text[size] & 0xc0) == 0x80) --size;
  return std::string(text.substr(0, size)).append(ending);
}

}  // namespace

std::vector<std::string> router_names(const std::vector<NodeLabel>& nodes, Notices& notices) {
  std::vector<std::string> names;
  std::map<std::string, std::size_t> uses;
  for (const NodeLabel& node : nodes) {
    names.push_back(on_one_line(node.label.empty() ? node.id : node.label));
    uses[names.back()] += node.label.empty() ? 0 : 1;
  }
  std::vector<std::size_t> shortened;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    const bool is_ambiguous = !nodes[i].label.empty() && uses[names[i]] > 1;
    if (!is_ambiguous && names[i].size() <= kMaxNameBytes) continue;
    const bool id_fits = names[i].size() + nodes[i].id.size() < kMaxNameBytes;
    if (!id_fits) shortened.push_back(i);
    const bool keeps_id = id_fits || nodes[i].id.size() < kMaxNameBytes / 2;
    names[i] = ending_in(names[i], "#" + (keeps_id ? nodes[i].id : std::to_string(i)));
  }
  if (!shortened.empty()) {
    notices.push_back(fmt::format("{} of {} names are cut to {} bytes; the first is now {}", shortened.size(),
                                  names.size(), kMaxNameBytes, in_quotes(names[shortened.front()])));
  }
  return names;
}

}  // namespace plantain
