// Sends and answers the routers' own packets, for ping and traceroute.
#pragma once

#include <functional>

#include "core/forward/forwarder.hpp"

namespace plantain {

class Probes {
 public:
  // For a record that has only its kind, egress and payload.
  using Originate = std::function<void(Record& record, ByteView path_id)>;

  Probes(const ForwardingTable& table, ForwarderShell& shell, Originate originate)
      : table_(table), shell_(shell), originate_(std::move(originate)) {}

  void send(const Probe& probe);
  // For any record but a customer's. Null if its way ends here. By value, so that the caller's can stay in
  // registers.
  std::optional<Decision> handle(Record record, Decision decision);

 private:
  void answer(const Record& probe, ProbeBody body);
  void report_answer(const ProbeBody& body, ByteView trail_bytes);

  const ForwardingTable& table_;
  ForwarderShell& shell_;
  const Originate originate_;
};

}  // namespace plantain
