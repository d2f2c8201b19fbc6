// A judge is shown every packet, source router by source router, and then adds to the report. Each
// thread has a set of judges of its own; what they share is immutable or locked.
#pragma once

#include "lab/check/evidence.hpp"

namespace plantain {

// Counts a violation. `describe` is called only for the first few.
template <typename Describe>
void add_violation(PromiseResult& result, const CheckOptions& options, Describe describe) {
  ++result.violations;
  if (result.offences.size() < options.max_offences) result.offences.push_back(describe());
}

inline void add_result(PromiseResult& total, const PromiseResult& part, const CheckOptions& options) {
  total.checked += part.checked;
  total.violations += part.violations;
  for (const std::string& offence : part.offences) {
    if (total.offences.size() < options.max_offences) total.offences.push_back(offence);
  }
}

}  // namespace plantain
