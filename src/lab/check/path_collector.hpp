// Keeps the paths of each source's busiest pairs, for the HTML page's map.
#pragma once

#include "lab/check/judge.hpp"
#include "lab/check/path_book.hpp"

namespace plantain {

// The settled part of the last quiet window, or the whole run if there is none.
std::pair<Duration, Duration> mapped_time(const Evidence& evidence);

class PathCollector {
 public:
  explicit PathCollector(const Evidence& evidence) : evidence_(evidence), time_(mapped_time(evidence)) {}

  void see(const Packet& packet, PathBook& paths);
  void finish_source(RouterIndex source, const PathBook& paths);
  void add_to(Report& report) const;

 private:
  struct Use {
    std::uint64_t packets = 0;
    std::map<PathNumber, std::uint64_t> by_path;
  };

  const Evidence& evidence_;
  std::pair<Duration, Duration> time_;
  std::map<RouterIndex, Use> uses_;  // By destination.
  std::vector<PairPaths> kept_;
};

}  // namespace plantain
