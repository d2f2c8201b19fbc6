// Under a limit on memory, a large job asks first. If it ran until an allocation failed, the next to fail
// might be another thread's, which ends the process.
#pragma once

#include <cstddef>
#include <string_view>

namespace plantain {

// Throws std::runtime_error, which says that there is too little memory to do `what`. A small job always may
// go on, since it could be the one that frees memory.
void require_memory(std::size_t size, std::string_view what);
// Whether this thread has been let do one that is not small, since it last asked.
bool has_done_large_job();

// Sets a little address space aside, unless that is done or there is none. The first allocation that fails
// gets it, so that a limit which comes down on a running process leaves it room to refuse the rest.
void keep_memory_in_reserve();

}  // namespace plantain
