#include "runtime/fib/table_lengths.hpp"

#include <utility>

#include "runtime/base/capture_settings.hpp"

namespace plantain {

const TableLengths::Lengths& TableLengths::read_on() {
  constexpr int kMostBatches = 8;
  std::optional<RouteDump> dump = std::exchange(dump_, std::nullopt);  // A failure begins it again.
  if (!dump) dump.emplace(table_, family_, RouteDump::kLongestBatch, kCaptureProtocol);
  for (int count = 0; count < kMostBatches; ++count) {
    const RouteDump::Batch batch = dump->next();
    for (const RouteMessage& entry : batch.entries) in_this_dump_.insert(entry.prefix.length);
    if (batch.is_last) return known_ = std::exchange(in_this_dump_, {});
  }
  dump_ = std::move(dump);
  known_.insert(in_this_dump_.begin(), in_this_dump_.end());
  return known_;
}

}  // namespace plantain
