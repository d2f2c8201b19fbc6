#pragma once

#include <malloc.h>

namespace plantain {

// Reading a long list of prefixes, or showing it, takes ten times the memory that keeping it does, and glibc
// would keep all of that. This may wait for a thread of low priority, so it is not for a running control
// thread.
inline void return_free_memory() { ::malloc_trim(0); }

}  // namespace plantain
