#include "tools/cli/command_tree.hpp"

namespace plantain {

// CLI11 hides what is in the unnamed group, and keeps a group of options as a subcommand with no name.
std::vector<const CLI::App*> subcommands_of(const CLI::App& app) {
  return app.get_subcommands(
      [](const CLI::App* child) { return !child->get_group().empty() && !child->get_name().empty(); });
}

std::vector<const CLI::Option*> options_of(const CLI::App& app) {
  auto options = app.get_options([&](const CLI::Option* option) {
    return !option->get_group().empty() && option != app.get_help_ptr();
  });
  for (const CLI::App* group :
       app.get_subcommands([](const CLI::App* child) { return child->get_name().empty(); })) {
    const auto more = options_of(*group);
    options.insert(options.end(), more.begin(), more.end());
  }
  return options;
}

std::vector<Command> commands_from(const Command& command) {
  std::vector<Command> all{command};
  for (const CLI::App* child : subcommands_of(*command.app)) {
    const auto below = commands_from({command.words + " " + child->get_name(), child});
    all.insert(all.end(), below.begin(), below.end());
  }
  return all;
}

std::vector<std::string> spellings(const CLI::Option& option) {
  std::vector<std::string> names;
  for (const std::string& name : option.get_snames()) names.push_back("-" + name);
  for (const std::string& name : option.get_lnames()) names.push_back("--" + name);
  return names;
}

bool takes_value(const CLI::Option& option) { return option.get_items_expected_max() > 0; }

// CLI11 shows a set of choices in the type's name, as "TEXT:{us,ms}".
std::vector<std::string> choices(const CLI::Option& option) {
  const std::string type = option.get_type_name();
  const std::size_t open = type.find('{');
  if (open == std::string::npos) return {};
  auto words = CLI::detail::split(type.substr(open + 1, type.find('}') - open - 1), ',');
  for (std::string& word : words) word = word.substr(0, word.find("->"));
  return words;
}

}  // namespace plantain
