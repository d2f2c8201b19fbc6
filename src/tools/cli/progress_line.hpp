// Shows on standard error that long work goes on.
#pragma once

#include <chrono>
#include <string_view>

namespace plantain {

// A terminal gets one line that is rewritten, and wiped at the end. Anything else gets a line now and then,
// and none from work that ends soon.
class ProgressLine {
 public:
  ProgressLine();

  void operator()(std::string_view text);
  void wipe();

 private:
  bool is_terminal_;
  std::size_t width_ = 0;
  std::chrono::steady_clock::time_point last_line_ = std::chrono::steady_clock::now();
};

}  // namespace plantain
