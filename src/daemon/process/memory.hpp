#pragma once

namespace plantain {

// Call it before any thread starts. Left alone, glibc raises to 64 MiB what each thread's arena may keep
// unused.
void limit_kept_memory();

// Reading a long list of prefixes, or showing it, takes ten times the memory that keeping it does, and glibc
// would keep all of that. This may wait for a thread of low priority, so it is not for a running control
// thread.
void return_free_memory();

}  // namespace plantain
