#pragma once

#include <chrono>

namespace plantain {

// Ends the process with `code` after `time`, whatever its threads are stuck in, unless it is cancelled first.
// It needs no thread, and destroys nothing.
void set_exit_deadline(std::chrono::milliseconds time, int code);
void cancel_exit_deadline();

}  // namespace plantain
