// While one of these lives, Ctrl-C, SIGTERM and SIGHUP wait for the lab's next sleep and become an
// exception there, so that everything is cleaned up. Make it before any other thread.
#pragma once

#include <csignal>
#include <stdexcept>

#include "common/base/file_descriptor.hpp"
#include "common/base/time.hpp"

namespace plantain {

inline Instant now() { return std::chrono::steady_clock::now(); }

class Interrupted : public std::runtime_error {
 public:
  Interrupted() : std::runtime_error("interrupted") {}
};

class Interruption {
 public:
  Interruption();
  Interruption(const Interruption&) = delete;
  ~Interruption();

  // Returns early, with true, if `descriptor` becomes readable.
  bool sleep_until(Instant time, int descriptor = -1) const;
  // For long work that never sleeps.
  void check() const { sleep_until(now()); }

 private:
  sigset_t earlier_{};
  FileDescriptor signals_;
};

}  // namespace plantain
