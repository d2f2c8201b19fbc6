#include "tools/cli/progress_line.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <utility>

namespace plantain {
namespace {

constexpr std::chrono::seconds kBetweenLines{10};

}  // namespace

ProgressLine::ProgressLine() : is_terminal_(isatty(STDERR_FILENO) != 0) {}

void ProgressLine::operator()(std::string_view text) {
  if (is_terminal_) return fmt::print(stderr, "\r{:<{}}\r", text, std::exchange(width_, text.size()));
  const auto now = std::chrono::steady_clock::now();
  if (now - last_line_ < kBetweenLines) return;
  last_line_ = now;
  fmt::print(stderr, "{}\n", text);
}

void ProgressLine::wipe() {
  if (width_ > 0) (*this)("");
}

}  // namespace plantain
