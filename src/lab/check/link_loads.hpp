// How full each direction of each link was, by the lab's own queues.
#pragma once

#include <algorithm>
#include <map>

#include "lab/check/journeys.hpp"
#include "lab/check/report.hpp"

namespace plantain {

// When the report's `capacity` begins to count.
Duration capacity_counts_from(const Scenario& scenario);

// Immutable once built.
class LinkLoads {
 public:
  // `clock_errors` is by host.
  LinkLoads(const Run& run, std::span<const Duration> clock_errors);

  // Whether the link by which the packet left `hop` was full at some time from `from` to `to`.
  bool was_full(const Hop& hop, Duration from, Duration to) const;
  // The sending ends that were full then, and for which `test` holds.
  template <typename Test>
  std::size_t count_full(Duration from, Duration to, Test test) const {
    if (!any_full_.overlaps(from, to)) return 0;
    return std::ranges::count_if(
        full_, [&](const auto& end) { return end.second.overlaps(from, to) && test(end.first); });
  }
  // Of any link's capacity, in its worst second from `from` on. None if no link with a capacity was used.
  std::optional<double> fullest_share(Duration from) const;
  LinkFullness fullness() const;

 private:
  struct Spans {
    std::vector<std::pair<Duration, Duration>> merged;  // In order, and apart.

    void add_latest(Duration from, Duration to);
    bool overlaps(Duration from, Duration to) const;
  };

  std::map<std::pair<LinkEnd, std::int64_t>, double> shares_by_second(Duration from) const;

  const Scenario& scenario_;
  std::vector<LinkUse> uses_;  // In order of time.
  std::map<LinkEnd, Spans> full_;
  Spans any_full_;
};

}  // namespace plantain
