// Writes down what the links' queues do, for the checker.
#pragma once

#include <vector>

#include "lab/emulation/emulated_link.hpp"
#include "lab/trace/trace_log.hpp"

namespace plantain {

class LinkMeter {
 public:
  // With an empty `folder` the log is kept in memory.
  explicit LinkMeter(const std::filesystem::path& folder) : log_(folder, LogKind::kLinkUse) {}

  // `direction` leaves that side of that link, and must outlive this.
  void watch(std::size_t link, unsigned side, const EmulatedLink& direction);
  // `zero` is time 0. What came before the first reading is left out.
  void read(Instant now, Instant zero);
  // When read() is next due, from time 0.
  Duration next_reading() const { return next_reading_; }

  LogView view() const { return log_.view(); }

 private:
  struct Watched {
    const EmulatedLink* direction;
    LinkUse name;
    QueueTotals totals;
  };

  TraceLog log_;
  std::vector<Watched> watched_;
  std::optional<Duration> last_reading_;
  Duration next_reading_{};
};

}  // namespace plantain
