#pragma once

#include "common/base/time.hpp"

namespace plantain {

struct ThreadPriority {
  int nice = 0;        // Added to the nice value that the thread inherited.
  Duration slice{};    // A short slice gets a core sooner after waking, from Linux 6.12. Zero: the default.
  bool batch = false;  // Never preempts another thread on waking.
};

// Names the calling thread and sets its priority. It needs no privileges, and a refusal only costs speed.
// A policy that an operator has chosen, as with chrt, stands.
void set_up_thread(const char* name, ThreadPriority priority = {});

// Of the calling thread. A lower value may be refused.
int thread_nice();
void set_thread_nice(int nice);

// Of CLOCK_THREAD_CPUTIME_ID, or of any other CPU clock.
Duration cpu_time(clockid_t clock);

}  // namespace plantain
