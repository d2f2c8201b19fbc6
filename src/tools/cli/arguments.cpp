#include "tools/cli/arguments.hpp"

#include <algorithm>
#include <cmath>
#include <set>

#include "common/input/input_error.hpp"
#include "tools/cli/command_tree.hpp"
#include "tools/topology/formats.hpp"

namespace plantain {
namespace {

constexpr const char* kEmpty = "must not be empty";

// CLI11 would read 010 as octal and 0x10 as hexadecimal.
std::string make_decimal(std::string& value) {
  const std::size_t first = value.starts_with('-') || value.starts_with('+') ? 1 : 0;
  if (!std::isfinite(parse_number(value.substr(first)))) return in_quotes(value) + " is not a decimal number";
  const std::size_t last_digit = std::min(value.find_first_not_of("0123456789", first), value.size()) - 1;
  if (value[first] == '0')
    value.erase(first, std::min(value.find_first_not_of('0', first), last_digit) - first);
  return "";
}

// CLI11 keeps only the name of an option's type. A name that is not listed here is a number's.
void restrict_value(CLI::Option& option) {
  const std::set<std::string> texts{"ADDRESS", "ADDRESS[", "DIR",    "FILE",   "HEX",  "KEY=VALUE",
                                    "KIND",    "NAME",     "PREFIX", "ROUTER", "TEXT", "WHEN"};
  const std::string type = option.get_type_name().substr(0, option.get_type_name().find(':'));
  const auto check = [is_text = texts.contains(type), has_names = type == "PROTOCOL"](std::string& value) {
    if (value.empty()) return std::string(kEmpty);
    const bool is_name = has_names && std::isalpha(static_cast<unsigned char>(value.front())) != 0;
    return is_text || is_name ? "" : make_decimal(value);
  };
  option.transform(CLI::Validator(check, ""));
}

void restrict_values(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (takes_value(*option)) restrict_value(*option);
  }
  for (CLI::App* child : command.get_subcommands([](CLI::App*) { return true; })) restrict_values(*child);
}

// CLI11 would take the word after "--option=" as its value.
void refuse_bare_equals(const std::vector<std::string>& words) {
  for (const std::string& word : words) {
    if (word == "--") return;
    if (word.starts_with("--") && word.find('=') == word.size() - 1)
      throw CLI::ValidationError(printable(word.substr(0, word.size() - 1)), kEmpty);
  }
}

void put_command_first(const CLI::App& plantain, std::vector<std::string>& words) {
  const CLI::App* command = &plantain;
  auto place = words.begin();
  for (auto word = place; word != words.end() && command->get_require_subcommand_min() > 0; ++word) {
    if (*word == "-s" || *word == "--socket") {
      if (++word == words.end()) return;
    } else if (*word != "--json" && !word->starts_with("-s") && !word->starts_with("--socket=")) {
      const auto named =
          command->get_subcommands([&](const CLI::App* child) { return child->check_name(*word); });
      std::rotate(place++, word, word + 1);
      if (named.empty()) return;
      command = named.front();
    }
  }
}

}  // namespace

void parse_arguments(CLI::App& plantain, std::vector<std::string> words) {
  restrict_values(plantain);
  refuse_bare_equals(words);
  put_command_first(plantain, words);
  std::reverse(words.begin(), words.end());  // CLI11 reads from the back.
  plantain.parse(std::move(words));
}

}  // namespace plantain
