// Tells which of the duplicates that a neighbour reports were needless repairs, and so no loss (rule L5). The
// rest are the work of the underlay, or of a stranger.
#pragma once

#include <boost/circular_buffer.hpp>

#include "core/wire/link_report.hpp"

namespace plantain {

class RepairLog {
 public:
  void note_repair(std::uint64_t counter) { repairs_.push_back(static_cast<std::uint16_t>(counter)); }
  // Returns how many more repairs were needless.
  std::size_t note_duplicates(const Duplicates& duplicates);

 private:
  boost::circular_buffer_space_optimized<std::uint16_t> repairs_{1024};
  std::uint32_t duplicates_ = 0;
  double needless_share_ = 1;
};

}  // namespace plantain
