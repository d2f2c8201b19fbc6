#include <fmt/format.h>

#include "tools/cli/command_tree.hpp"

namespace plantain {
namespace {

constexpr std::string_view kCompletion = R"sh(# Completion for plantain, from `plantain completion`.
_plantain() {{
  local -A subcommands options values
{tables}
  local command=plantain word typed=${{COMP_WORDS[COMP_CWORD]}} previous=${{COMP_WORDS[COMP_CWORD-1]}}
  for word in "${{COMP_WORDS[@]:1:COMP_CWORD-1}}"; do
    [[ " ${{subcommands[$command]}} " == *" $word "* ]] && command+=" $word"
  done
  # With no word to offer, the shell completes file names.
  local offer=${{subcommands[$command]}}${{values[$command]}}
  if [[ $typed == -* ]]; then
    offer="--help ${{options[$command]}}"
  elif [[ ${{values[$command $previous]+takes a value}} ]]; then
    offer=${{values[$command $previous]}}
  fi
  mapfile -t COMPREPLY < <(compgen -W "$offer" -- "$typed")
}}
complete -o default -F _plantain plantain
)sh";

std::string completion_tables(const Command& command) {
  std::string text;
  const auto add = [&](std::string_view table, const std::string& key,
                       const std::vector<std::string>& words) {
    text += fmt::format("  {}['{}']+='{} '\n", table, key, fmt::join(words, " "));
  };
  for (const CLI::App* child : subcommands_of(*command.app))
    add("subcommands", command.words, {child->get_name()});
  for (const CLI::Option* option : options_of(*command.app)) {
    if (!option->nonpositional() && !choices(*option).empty()) add("values", command.words, choices(*option));
    for (const std::string& name : spellings(*option)) {
      add("options", command.words, {name});
      if (takes_value(*option)) add("values", command.words + " " + name, choices(*option));
    }
  }
  return text;
}

std::string bash_completion(const CLI::App& program) {
  std::string tables;
  for (const Command& command : commands_from({program.get_name(), &program}))
    tables += completion_tables(command);
  return fmt::format(kCompletion, fmt::arg("tables", tables));
}

void define(CLI::App& plantain) {
  on_run(*plantain.add_subcommand("completion", "Print completion for Bash: source <(plantain completion)"),
         [&plantain] {
           fmt::print("{}", bash_completion(plantain));
           return ExitCode::kOk;
         });
}

const CommandRegistration kRegistration(define);

}  // namespace
}  // namespace plantain
