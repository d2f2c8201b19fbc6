// Forwarders joined by a queue of datagrams that a test can look into and tamper with.
#pragma once

#include <deque>

#include "core/forward/forwarder.hpp"
#include "support/static_network.hpp"

namespace plantain {

class WiredRouters {
 public:
  struct InFlight {
    int to;
    Bytes datagram;
  };

  struct Delivery {
    int router;
    Bytes packet;
    Downgrade mark;
  };

  explicit WiredRouters(int count, ForwarderSettings settings = {}) : routers(static_line(count)) {
    for (int id = 1; id <= count; ++id) nodes_[id] = std::make_unique<Node>(*this, id, settings);
    install();
  }

  void connect(int a, int b, std::size_t capacity = 1472) {
    for (const auto& [self, neighbor] : {std::pair(a, b), std::pair(b, a)}) {
      LinkSession session = session_between(self, neighbor, 2);
      session.datagram_capacity = capacity;
      routers[self].connect(session);
    }
  }

  Bytes id_of(const std::vector<int>& path) {
    std::vector<PathHop> hops;
    for (std::size_t i = 0; i + 1 < path.size(); ++i) {
      hops.push_back({RouterId(path[i]), PortNumber(path[i + 1]), routers[path[i]].mode});
    }
    return encode_path_id(hops, RouterId(path.back()));
  }

  void use_path(const std::vector<int>& path) { routers[path.front()].use_path(id_of(path), path.back()); }

  // Call it after changing `routers`.
  void install() {
    for (const auto& [id, router] : routers) at(id).install(router.table());
  }

  Forwarder& at(int id) { return nodes_.at(id)->forwarder; }
  std::uint64_t drops(int id, PacketDrop reason) { return at(id).counters().packet_drops(reason); }
  std::uint64_t drops(int id, DatagramDrop reason) { return at(id).counters().datagram_drops(reason); }

  void inject(int id, Bytes packet) { at(id).inject(packet); }

  void flush() {
    for (const auto& [id, node] : nodes_) node->forwarder.flush();
  }

  void run() {
    for (flush(); !in_flight.empty(); flush()) {
      for (const InFlight& next : std::exchange(in_flight, {})) at(next.to).receive(next.datagram);
    }
  }

  // No new table comes in time for what is held.
  void give_up() {
    for (const auto& [id, node] : nodes_) {
      for (Instant now{}; now != kNever;) now = node->forwarder.age_held(now);
    }
  }

  void carry(int from, int to, std::size_t size = 100) {
    install();
    inject(from, ip_packet(flow_between(from, to), size));
    run();
    give_up();
  }

  std::map<int, StaticRouter> routers;
  std::deque<InFlight> in_flight;
  std::vector<int> visits;
  std::vector<Delivery> deliveries;
  std::vector<ProbeAnswer> answers;

 private:
  struct Node : ForwarderShell, PacketObserver {
    Node(WiredRouters& owner, int router, ForwarderSettings settings)
        : network(owner), id(router), forwarder(observed(settings), *this) {}

    ForwarderSettings observed(ForwarderSettings settings) {
      settings.observer = this;
      return settings;
    }

    void send(const LinkSession& link, ByteView datagrams, std::size_t segment_size) override {
      for_each_segment(datagrams, segment_size, [&](ByteView datagram) {
        network.in_flight.push_back({raw(link.neighbor), {datagram.begin(), datagram.end()}});
      });
    }
    void deliver(ByteView packet) override {
      network.deliveries.push_back({id, {packet.begin(), packet.end()}, network.last_mark_});
    }
    void probe_answered(const ProbeAnswer& answer) override { network.answers.push_back(answer); }
    void observe(const PacketEvent& event) override {
      network.visits.push_back(id);
      if (network.routers[id].mode == Mode::kMultipath) network.last_mark_ = event.mark_out;
    }

    WiredRouters& network;
    int id;
    Forwarder forwarder;
  };

  std::map<int, std::unique_ptr<Node>> nodes_;
  Downgrade last_mark_{};  // As the last upgraded router left it; a legacy one does not read it.
};

}  // namespace plantain
