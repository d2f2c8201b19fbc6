// What one acknowledgement tells of the data that a stream has sent.
#pragma once

#include <cstddef>

#include "common/base/time.hpp"

namespace plantain {

struct Delivery {
  std::size_t bytes = 0;
  // Headers, and the reports and polls that left meanwhile. The pace covers them too.
  std::size_t header_bytes = 0;
  std::size_t report_bytes = 0;
  std::size_t datagrams = 0;
  // Of first attempts only, whose fate is known at once either way.
  std::size_t in_time = 0;
  std::size_t missing = 0;
  Instant first_sent = kNever;  // Of those,
  Instant first_lost = kNever;  // and of the missing.
  std::size_t overtaken = 0;    // So many that were told as missing before have come after all.
  // Too many gaps left some datagrams undescribed, so their bytes come later, and all at once. Or some were
  // given up unanswered, so theirs never come.
  bool is_behind = false;
};

}  // namespace plantain
