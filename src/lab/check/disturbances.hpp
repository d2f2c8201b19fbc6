// Says where watched packets were lost or held up, so that a run need not be repeated to explain them.
#pragma once

#include "lab/check/watched_pair.hpp"

namespace plantain {

// Joins the packets that met the same fate at one place, at about the same time.
class Disturbances {
 public:
  // `packet` was lost or late at `time`. `event` is what it is blamed on.
  void add(const WatchedPacket& packet, Duration time, std::optional<std::size_t> event);
  void add(const Disturbances& others);
  // The most packets first.
  std::vector<Disturbance> largest(const Evidence& evidence) const;

 private:
  std::vector<Disturbance> found_;
};

}  // namespace plantain
