// Plays one of the link suites over a range of seeds, and prints the mean and the median of each figure.
#include <CLI/CLI.hpp>
#include <iostream>

#include "link/suites.hpp"

namespace plantain {
namespace {

void print_each(const std::vector<Outcome>& outcomes, std::uint64_t seed) {
  for (const Outcome& outcome : outcomes) {
    std::cout << seed++;
    for (const auto& [name, value] : outcome.stats) std::cout << ' ' << name << '=' << value;
    std::cout << " | " << outcome.story << '\n';
  }
}

void print_summary(std::vector<Outcome> outcomes) {
  const auto stats = outcomes.front().stats;
  for (const auto& figure : stats) {
    const std::string& name = figure.first;
    std::ranges::sort(outcomes, {}, [&](const Outcome& outcome) { return outcome.stats.at(name); });
    std::cout << name << ": mean " << sum_of(outcomes, name) / static_cast<double>(outcomes.size())
              << ", median " << outcomes[outcomes.size() / 2].stats.at(name) << '\n';
  }
}

int run(int argc, char** argv) {
  const std::map<std::string, Suite> suites{{"campaign", play_campaign},
                                            {"full", play_full_link},
                                            {"room", play_link_with_room},
                                            {"tcp", play_tcp}};
  std::string suite;
  std::uint64_t first = 1;
  std::size_t count = 600;
  bool prints_each = false;
  CLI::App app("Plays drawn runs of one link in virtual time.");
  app.add_option("suite", suite)->required()->check(CLI::IsMember(suites));
  app.add_option("--first", first, "The first seed")->capture_default_str();
  app.add_option("--seeds", count, "How many")->capture_default_str()->check(CLI::PositiveNumber);
  app.add_flag("--each", prints_each, "Also print a line for each seed");
  CLI11_PARSE(app, argc, argv);

  const std::vector<Outcome> outcomes = play_seeds(suites.at(suite), first, count);
  std::cout.precision(4);
  if (prints_each) print_each(outcomes, first);
  print_summary(outcomes);
  return 0;
}

}  // namespace
}  // namespace plantain

int main(int argc, char** argv) try {
  return plantain::run(argc, argv);
} catch (const std::exception& error) {
  std::cerr << "error: " << error.what() << '\n';
  return 1;
}
