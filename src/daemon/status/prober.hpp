// Matches the data plane's probe answers with those who wait for them. It belongs to the control thread.
#pragma once

#include <future>
#include <map>

#include "common/base/time.hpp"
#include "runtime/worker/data_plane.hpp"

namespace plantain {

inline constexpr Duration kLongestProbeWait = 5s;

struct ProbeResult {
  ProbeAnswer answer;
  Duration round_trip{};
};

class Prober {
 public:
  explicit Prober(DataPlane& data);

  // Chooses the token. The result never comes if the probe or its answer is lost.
  std::future<ProbeResult> send(Probe probe);
  void take_answers();
  // Breaks every promise, so that nobody goes on waiting.
  void give_up() { waiting_.clear(); }

 private:
  struct Waiting {
    Instant sent;
    std::promise<ProbeResult> result;
  };

  DataPlane& data_;
  std::uint32_t next_token_;
  std::map<std::uint32_t, Waiting> waiting_;
};

}  // namespace plantain
