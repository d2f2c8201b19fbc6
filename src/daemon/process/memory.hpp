#pragma once

namespace plantain {

// Call it before any thread starts. Left alone, glibc raises to 64 MiB what each thread's arena may keep
// unused.
void limit_kept_memory();

// Call it before any thread starts, too. After that, whoever opens the descriptor for which Linux must
// enlarge its table waits until every core has rescheduled. On a busy host that silenced workers for 800 ms.
void reserve_descriptors();

// Reading a long list of prefixes, or showing it, takes ten times the memory that keeping it does, and glibc
// would keep all of that. This may wait for a thread of low priority, so it is not for a running control
// thread.
void return_free_memory();

}  // namespace plantain
