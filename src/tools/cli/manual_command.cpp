#include <fmt/format.h>

#include "tools/cli/command_tree.hpp"

namespace plantain {
namespace {

std::string roff(std::string_view text) {
  std::string escaped = "\\&";
  for (const char letter : text) {
    switch (letter) {
      case '\\':
        escaped += "\\e";
        break;
      case '-':
        escaped += "\\-";
        break;
      case '\n':
        escaped += "\n.br\n\\&";
        break;
      default:
        escaped += letter;
    }
  }
  return escaped;
}

std::string option_paragraph(const CLI::Option& option) {
  std::string heading =
      option.nonpositional() ? fmt::to_string(fmt::join(spellings(option), ", ")) : option.get_name();
  std::string value;
  if (!choices(option).empty()) {
    value = fmt::to_string(fmt::join(choices(option), "|"));
  } else if (takes_value(option) && option.nonpositional()) {
    value = option.get_type_name().substr(0, option.get_type_name().find(':'));
  }
  std::string help = option.get_description();
  if (takes_value(option) && !option.get_default_str().empty())
    help += " (default: " + option.get_default_str() + ")";
  if (option.nonpositional() && option.get_required()) help += " (required)";
  return fmt::format(".TP\n\\fB{}\\fR \\fI{}\\fR\n{}\n", roff(heading), roff(value), roff(help));
}

std::string command_section(const Command& command) {
  std::string usage = command.words;
  std::string paragraphs;
  for (const CLI::Option* option : options_of(*command.app)) {
    paragraphs += option_paragraph(*option);
    if (option->nonpositional()) continue;
    const std::string name = option->get_name() + (option->get_items_expected_max() > 1 ? "..." : "");
    usage += option->get_required() ? " " + name : " [" + name + "]";
  }
  if (!command.app->get_footer().empty()) paragraphs += ".PP\n" + roff(command.app->get_footer()) + "\n";
  return fmt::format(".SS {}\n{}\n{}", roff(usage), roff(command.app->get_description()), paragraphs);
}

constexpr std::string_view kManual = R"(.TH PLANTAIN 1 "" "Plantain {version}" "User Commands"
.SH NAME
plantain \- operate, plan and test a network of multipath routers
.SH SYNOPSIS
.B plantain
.I command
.RI [ options ]
.SH DESCRIPTION
{description}.
Every command takes \fB\-\-help\fR.
.SH COMMANDS
{commands}.SH EXIT STATUS
.TP
0
Success.
.TP
1
The command ran and the answer is no: a promise broke, or a check failed.
.TP
2
The command could not run.
.SH SEE ALSO
.BR plantaind (8)
)";

std::string manual_page(const CLI::App& program) {
  std::string sections;
  for (const Command& command : commands_from({program.get_name(), &program})) {
    if (command.app != &program) sections += command_section(command);
  }
  return fmt::format(kManual, fmt::arg("version", PLANTAIN_VERSION),
                     fmt::arg("description", roff(program.get_description())),
                     fmt::arg("commands", sections));
}

void define(CLI::App& plantain) {
  on_run(*plantain.add_subcommand("manual", "Print the manual page: plantain manual | man -l -"),
         [&plantain] {
           fmt::print("{}", manual_page(plantain));
           return ExitCode::kOk;
         });
}

const CommandRegistration kRegistration(define);

}  // namespace
}  // namespace plantain
