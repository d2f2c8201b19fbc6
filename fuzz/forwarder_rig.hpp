// Router 1's forwarder. Port 1 leads to router 2 and port 2 to router 3, with router 4 beyond it.
#pragma once

#include <fmt/format.h>

#include "core/forward/edge_policy.hpp"
#include "core/forward/forwarder.hpp"
#include "core/forward/path_table.hpp"
#include "core/forward/prefix_table.hpp"
#include "core/wire/datagram.hpp"
#include "fuzzer.hpp"
#include "samples.hpp"

namespace plantain {

class ForwarderRig : public ForwarderShell, PacketObserver {
 public:
  static constexpr std::size_t kDatagramCapacity = 1232;
  static constexpr Instant kStart{1h};

  explicit ForwarderRig(Mode mode) {
    static const ForwardingTable kTable = make_table();
    ForwardingTable table = kTable;
    table.mode = mode;
    table.edge = std::make_shared<EdgePolicy>(EdgePolicy::Settings{}, std::make_shared<RecentDeliveries>(1));
    if (mode == Mode::kMultipath) table.paths = std::make_shared<PathTable>();
    forwarder.set_time(kStart);
    forwarder.install(std::make_shared<ForwardingTable>(table));
  }

  // Signs `body` as router 2 would.
  void receive_from_neighbor(std::uint64_t counter, ByteView body) {
    Bytes datagram;
    append(datagram,
           DatagramHeader{
               .kind = data_kind(0, TrafficClass::kDefault), .to_port = PortNumber{1}, .counter = counter});
    append_bytes(datagram, body);
    datagram.resize(datagram.size() + kTagSize);
    Authenticator(SessionKey{}).sign(datagram);
    forwarder.receive(Bytes(datagram));  // A copy has no spare capacity to hide a read past its end.
  }

  bool passed_something_on() {
    forwarder.advance();
    // Nothing is acknowledged, so by then the links have handed it all back.
    forwarder.set_time(kStart + 2s);
    forwarder.advance();
    return passed_on_;
  }

  Forwarder forwarder{{.observer = this}, *this};

 private:
  void observe(const PacketEvent& /*event*/) override {}
  static ForwardingTable make_table() {
    PortTable ports(1);
    for (const std::uint8_t port : {1, 2}) {
      const LinkSession session{.epoch = port,
                                .port = PortNumber{port},
                                .neighbor = static_cast<RouterId>(port + 1),
                                .neighbor_port = PortNumber{1},
                                .datagram_capacity = kDatagramCapacity,
                                .receive_keys = {{}}};
      ports.push_back({std::make_shared<LinkSession>(session), true});
    }
    std::vector<OwnedPrefix> prefixes;
    for (const std::uint16_t router : {1, 2, 3, 4}) {
      prefixes.push_back({*IpPrefix::parse(fmt::format("10.{}.0.0/16", router)), RouterId{router}});
      prefixes.push_back({*IpPrefix::parse(fmt::format("2001:db8:{}::/48", router)), RouterId{router}});
    }
    return {.self = RouterId{1},
            .ports = std::make_shared<PortTable>(ports),
            .routes = std::make_shared<RouteTable>(
                RouteTable{{}, {}, {PortNumber{1}}, {PortNumber{2}}, {PortNumber{2}, PortNumber{1}}}),
            .prefixes = std::make_shared<PrefixTable>(prefixes, RouterId{1})};
  }

  void send(const LinkSession& /*link*/, ByteView datagrams, std::size_t segment_size,
            std::uint8_t /*tos*/) override {
    require(segment_size <= kDatagramCapacity, "datagrams fit the link");
    passed_on_ |= is_data(read_header(datagrams).value().kind);
  }
  void judge(const LaneStatus& /*verdict*/) override {}

  void deliver(ByteView packet) override {
    require(ip_packet_size(packet) == packet.size(), "a delivery is exactly one IP packet");
    passed_on_ = true;
  }

  bool passed_on_ = false;
};

}  // namespace plantain
