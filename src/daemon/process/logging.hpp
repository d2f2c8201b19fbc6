#pragma once

#include <string>

namespace plantain {

// Sends spdlog's lines to standard error from a thread of their own. While nobody reads them, lines are
// dropped and counted, so that no caller ever waits.
void start_logging(const std::string& level);

}  // namespace plantain
