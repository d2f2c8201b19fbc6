#include "common/input/label_list.hpp"

#include <fmt/format.h>

#include "common/base/labels.hpp"
#include "common/input/input_error.hpp"
#include "common/input/toml.hpp"

namespace plantain {

void add_label(std::vector<std::string>& names, std::string name, std::size_t most) {
  if (!is_valid_label(name)) throw InputError(kLabelRule);
  if (std::ranges::count(names, name) != 0)
    throw InputError(fmt::format("{} is listed twice", in_quotes(name)));
  if (names.size() == most) throw InputError(fmt::format("there can be at most {}", most));
  names.push_back(std::move(name));
}

std::string labels_as_toml(std::vector<std::string> names) {
  for (std::string& name : names) name = toml_string(name);
  return fmt::format("[{}]", fmt::join(names, ", "));
}

}  // namespace plantain
