// What the code relies on. Test builds abort where it is untrue; other builds do not evaluate it.
#pragma once

#include <cstdio>
#include <cstdlib>

namespace plantain {

#ifdef PLANTAIN_INVARIANTS
inline constexpr bool kCheckInvariants = true;
#else
inline constexpr bool kCheckInvariants = false;
#endif

inline void require_invariant(bool holds, const char* text, const char* file, int line) {
  if (holds) return;
  static_cast<void>(std::fprintf(stderr, "%s:%d: broken invariant: %s\n", file, line, text));
  std::abort();
}

}  // namespace plantain

// Never for what a neighbour or a user can make untrue: that is input, and must be refused.
#define PLANTAIN_INVARIANT(condition) \
  ::plantain::require_invariant(!::plantain::kCheckInvariants || (condition), #condition, __FILE__, __LINE__)
