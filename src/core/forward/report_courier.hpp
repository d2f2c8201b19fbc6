// Carries links' reports by other ways than their own (rules L8 and L11): this worker's, and other routers'
// in transit. Their senders repeat them, so none is ever held, put on a failed link or counted as traffic.
#pragma once

#include "core/forward/default_routing.hpp"
#include "core/forward/report_ways.hpp"
#include "core/link/links.hpp"
#include "core/wire/detour.hpp"

namespace plantain {

class NextHop;

class ReportCourier {
 public:
  ReportCourier(const ForwardingTable& table, Links& links, NextHop& next_hop)
      : table_(table), links_(links), next_hop_(next_hop) {}

  void note_new_table();
  void send(const DetouredReport& report);
  // A record of the kind kLinkReport.
  void carry(Record record);

 private:
  void originate(RouterId egress, ByteView payload, Address to, std::uint8_t flags);
  void send_by(const ReportWay& way, RouterId egress, Detour detour);
  PortNumber next_port(const Record& record, const Detour& detour) const;
  void deliver(const Detour& detour);
  void turn_back_if_lost(const Record& indirect_probe, const Detour& detour, PortNumber port);
  void leave(Record& record, PortNumber port);

  const ForwardingTable& table_;
  Links& links_;
  NextHop& next_hop_;
  ReportWays ways_;
};

}  // namespace plantain
