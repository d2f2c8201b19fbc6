// One forwarder's ends of all its links: datagrams become records, and records become datagrams.
#pragma once

#include <array>
#include <memory>
#include <utility>
#include <vector>

#include "core/forward/bundler.hpp"
#include "core/forward/default_routing.hpp"
#include "core/forward/link_gate.hpp"
#include "core/forward/reassembler.hpp"

namespace plantain {

class Links {
 public:
  Links(const ForwarderSettings& settings, ForwarderShell& shell, ForwardCounters& counters);

  // With nothing waiting to be sent.
  void install(RouterId self, const PortTable& ports);
  const NextRouters& next_routers() const { return next_routers_; }

  // Calls handle(port, bytes) for each record that this datagram completes.
  template <typename Handle>
  void receive(ByteView datagram, Handle handle) {
    if (const DatagramDrop drop = admit(datagram); drop != DatagramDrop::kNone) {
      return counters_.datagram_drops[drop].add();
    }
    const auto header = load<DatagramHeader>(datagram.data());
    const auto prefix = load<SegmentPrefix>(body_of(datagram).data());
    const ByteView stream = body_of(datagram).subspan(sizeof prefix);
    const SegmentName name{links_[raw(header.to_port)]->epoch * kLanes + lane_of(header), header.counter};
    if (prefix.continued > 0) {
      const SegmentName first{name.stream, name.counter - prefix.back};
      const ByteView record = reassembler_.add(first, prefix.offset, stream.first(prefix.continued));
      if (!record.empty()) handle(header.to_port, record);
    }
    for (ByteView rest = stream.subspan(prefix.continued); rest.size() >= sizeof(RecordHeader);) {
      const std::size_t size = load<std::uint16_t>(rest.data());
      if (size < sizeof(RecordHeader) || size > kMaxRecordSize) {
        return counters_.packet_drops[PacketDrop::kMalformedRecord].add();
      }
      const ByteView record = size <= rest.size() ? rest.first(size) : reassembler_.add(name, 0, rest);
      if (!record.empty()) handle(header.to_port, record);
      rest = rest.subspan(std::min(size, rest.size()));
    }
  }

  // `hop.port` must have a next router.
  void send(const Record& record, Address hop) {
    Link& link = *links_[raw(hop.port)];
    if (!std::exchange(link.is_waiting, true)) waiting_.push_back(&link);
    link.bundler.add(record, hop);
  }

  void flush();
  Instant age_pieces(Instant now) { return reassembler_.age(now); }
  void limit_segment_size(PortNumber port, std::size_t size);
  DataArrivals arrivals(PortNumber port) const { return arrivals_[raw(port)].read(); }

 private:
  // Outlives its session's place in the table, so that no counter can repeat if the session returns.
  struct Link {
    bool is_waiting = false;
    Bundler bundler;
    std::uint64_t epoch;
    std::shared_ptr<const LinkSession> session;
    LinkGate gate;
  };

  static unsigned lane_of(const DatagramHeader& header) {
    return raw(header.kind) - unsigned{raw(DatagramKind::kData)};
  }

  void install_session(std::size_t port, unsigned lane, const std::shared_ptr<const LinkSession>& session);
  // Also checks that the segment's prefix fits it.
  DatagramDrop admit(ByteView datagram);

  ForwarderSettings settings_;
  ForwarderShell& shell_;
  ForwardCounters& counters_;
  NextRouters next_routers_{};
  std::vector<std::unique_ptr<Link>> links_;  // By port.
  std::vector<Link*> waiting_;
  Reassembler reassembler_;
  std::array<ArrivalGauge, kPortSlots> arrivals_;
};

}  // namespace plantain
