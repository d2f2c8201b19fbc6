#pragma once

#include <cstdint>

#include "common/base/file_descriptor.hpp"
#include "common/base/time.hpp"

namespace plantain {

// Waits for descriptors and a deadline in one system call, to the nanosecond.
class Poller {
 public:
  using Sources = std::uint32_t;  // A bit for each.

  Poller();

  void watch_input(int descriptor, Sources source);
  // Input alone does not end a wait.
  void watch_errors(int descriptor, Sources source);
  // Changes a watched descriptor from the one to the other.
  void wake_on_input(int descriptor, Sources source, bool wanted);
  // Returns those that are ready.
  Sources wait_until(Instant deadline);

 private:
  void control(int operation, int descriptor, std::uint32_t events, Sources source);

  FileDescriptor epoll_;
};

}  // namespace plantain
