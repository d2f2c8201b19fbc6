// Tells the labs of neighbouring hosts that this one runs, and notes when it hears them, on a thread of its
// own.
#pragma once

#include <map>
#include <thread>

#include "lab/check/run.hpp"
#include "lab/runner/lab_messages.hpp"
#include "lab/runner/placement.hpp"

namespace plantain {

class LabPulses {
 public:
  // `own` has this lab's host and life.
  LabPulses(const Topology& topology, const Placement& placement, const LabSeal& seal, LabPulse own,
            Instant zero);

  // Those of one life are in order.
  std::vector<Contact> finish();

 private:
  struct Neighbor {
    Endpoint port;
    Duration heard = Duration::min();
  };

  void run(const std::stop_token& stop);
  void hear(const LabPulse& pulse);
  void note(const LabPulse& pulse);

  LabSeal seal_;
  LabPulse own_;
  Instant zero_;
  UdpSocket socket_;
  std::map<std::size_t, Neighbor> neighbors_;
  std::vector<Contact> contacts_;
  std::map<std::pair<std::size_t, Duration>, std::size_t> latest_;  // In contacts_, by host and life.
  std::jthread thread_;
};

}  // namespace plantain
