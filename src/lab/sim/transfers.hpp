// A scenario's transfers: flows that slow down for loss and marks, and otherwise take all that they can get.
// Their packets and answers cross the simulated routers like any others, but are not traced.
#pragma once

#include <vector>

#include "lab/check/report.hpp"
#include "lab/sim/cubic_sender.hpp"
#include "lab/sim/fabric.hpp"

namespace plantain::sim {

class Transfers {
 public:
  // `scenario` must outlive this.
  Transfers(const Scenario& scenario, Fabric& fabric);

  void start(Instant zero);
  Instant next_send() const { return agenda_.first().at; }
  void send_next();
  // False if it is none of theirs, or has come to the wrong router.
  bool receive(RouterIndex router, ByteView packet);

  const std::vector<TransferOutcome>& outcomes() const { return outcomes_; }

 private:
  struct Flow {
    std::size_t transfer;
    CubicSender sender;
    std::vector<bool> arrived;  // By number.
    std::uint64_t marks = 0;
  };

  void offer(std::uint32_t flow, bool is_answer, const Answer& fields);
  void answer(std::uint32_t flow, std::uint64_t number, bool is_marked);
  void schedule(std::uint32_t flow);

  const Scenario& scenario_;
  Fabric& fabric_;
  Instant zero_{};
  Agenda agenda_;
  std::vector<Flow> flows_;
  std::vector<TransferOutcome> outcomes_;  // By transfer.
};

}  // namespace plantain::sim
