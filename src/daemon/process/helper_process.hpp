// Runs the router's own program again under another name, as a process that may outlive it.
#pragma once

#include <sys/types.h>

#include <initializer_list>
#include <string_view>

namespace plantain {

// `files` become its first descriptors, and it has no others. It begins with all signals blocked and in a
// session of its own, so that none that is meant for the router or its group ends it. Throws
// std::system_error.
pid_t start_helper(std::string_view name, std::initializer_list<int> files);

}  // namespace plantain
