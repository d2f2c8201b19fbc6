#include <cstdio>
#include <iostream>

#include "common/input/input_error.hpp"
#include "tools/cli/arguments.hpp"

namespace plantain {
namespace {

constexpr int kCouldNotRun = static_cast<int>(ExitCode::kCouldNotRun);

// CLI11 says only that a subcommand is required, whether none or a misspelt one was typed.
std::string explain(const CLI::App* plantain, const CLI::Error& error) {
  const CLI::App* command = plantain;
  while (!command->get_subcommands().empty()) command = command->get_subcommands().front();
  if (command->get_require_subcommand_min() == 0 || error.get_name() == "ValidationError")
    return CLI::FailureMessage::simple(plantain, error);
  if (command->remaining().empty()) return plantain->help();
  std::vector<std::string_view> known;
  for (const CLI::App* child : command->get_subcommands({})) {
    if (!child->get_group().empty()) known.push_back(child->get_name());
  }
  return "plantain: " + unknown_name("command", command->remaining().front(), known) + "\n";
}

int run(int argc, char** argv) {
  CLI::App plantain(PLANTAIN_DESCRIPTION, "plantain");
  plantain.set_version_flag("--version", "plantain " PLANTAIN_VERSION);
  plantain.require_subcommand(1);
  plantain.failure_message(explain);
  define_commands(plantain);
  try {
    parse_arguments(plantain, {argv + 1, argv + argc});
  } catch (const CLI::RuntimeError& result) {
    return result.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return plantain.exit(error) == 0 ? 0 : kCouldNotRun;
  }
  return 0;
}

}  // namespace
}  // namespace plantain

int main(int argc, char** argv) {
  try {
    const int code = plantain::run(argc, argv);
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)
      throw std::runtime_error("cannot write the output");
    return code;
  } catch (const std::exception& error) {
    std::cerr << "plantain: " << error.what() << '\n';
    return plantain::kCouldNotRun;
  }
}
