// How a command joins the `plantain` program. Each is one file, cli/NAME_command.cpp:
//
//   void define(CLI::App& plantain) {
//     auto file = std::make_shared<std::string>();
//     CLI::App* command = plantain.add_subcommand("plan", "One line of help");
//     command->add_option("topology", *file, "Topology file")->required()->type_name("FILE");
//     on_run(*command, [file] { return run(*file); });
//   }
//   const CommandRegistration kRegistration(define);
#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>
#include <string>
#include <vector>

namespace plantain {

enum class ExitCode {
  kOk = 0,
  kAnswerIsNo = 1,   // It ran: a promise broke, or a check failed.
  kCouldNotRun = 2,  // Also the result of any exception, whose message is printed.
};

using CommandDefinition = void (*)(CLI::App& plantain);

struct CommandRegistration {
  explicit CommandRegistration(CommandDefinition define) noexcept;
};

// Adds every registered command.
void define_commands(CLI::App& plantain);

// Runs `action` if the command line selects `command`.
void on_run(CLI::App& command, std::function<ExitCode()> action);

// The command `name` under `parent`, made on first use, for subcommands that live in several files.
CLI::App& command_group(CLI::App& parent, const std::string& name, const std::string& help);

}  // namespace plantain
