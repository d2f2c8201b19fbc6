// Forwarders joined by a queue of datagrams that a test can look into and tamper with.
#pragma once

#include <deque>
#include <functional>

#include "core/forward/forwarder.hpp"
#include "core/forward/held_packets.hpp"
#include "support/static_network.hpp"

namespace plantain {

class WiredRouters {
 public:
  struct InFlight {
    int to;
    Bytes datagram;
    std::uint8_t tos = 0;
  };

  struct Delivery {
    int router;
    Bytes packet;
    Downgrade mark;
  };

  explicit WiredRouters(int count, ForwarderSettings settings = {}) : routers(static_line(count)) {
    for (int id = 1; id <= count; ++id) nodes_[id] = std::make_unique<Node>(*this, id, settings);
    set_time(now_);
    install();
  }

  void connect(int a, int b, std::size_t capacity = 1472) {
    for (const auto& [self, neighbor] : {std::pair(a, b), std::pair(b, a)}) {
      LinkSession session = session_between(self, neighbor, 2);
      session.datagram_capacity = capacity;
      routers[self].connect(session);
    }
  }

  std::vector<PathHop> hops_of(const std::vector<int>& path) {
    std::vector<PathHop> hops;
    for (std::size_t i = 0; i + 1 < path.size(); ++i) {
      hops.push_back({RouterId(path[i]), PortNumber(path[i + 1]), routers[path[i]].mode});
    }
    return hops;
  }

  Bytes id_of(const std::vector<int>& path, Mode egress_mode = Mode::kMultipath) {
    return encode_path_id(hops_of(path), RouterId(path.back()), egress_mode);
  }

  void use_path(const std::vector<int>& path) { routers[path.front()].use_path(id_of(path), path.back()); }

  // Call it after changing `routers`.
  void install() {
    for (const auto& [id, router] : routers) at(id).install(router.table());
  }

  // With a new forwarder, whose clock is so far ahead. Its links need new sessions.
  void replace(int id, ForwarderSettings settings, Duration clock_lead) {
    nodes_[id] = std::make_unique<Node>(*this, id, settings);
    nodes_[id]->clock_lead = clock_lead;
    set_time(now_);
  }
  Instant now() const { return now_; }

  Forwarder& at(int id) { return nodes_.at(id)->forwarder; }
  std::uint64_t drops(int id, PacketDrop reason) { return at(id).counters().packet_drops(reason); }
  std::uint64_t drops(int id, DatagramDrop reason) { return at(id).counters().datagram_drops(reason); }

  void inject(int id, Bytes packet) { at(id).inject(packet); }

  void flush() {
    for (const auto& [id, node] : nodes_) node->forwarder.advance();
  }

  void run() {
    for (flush(); !in_flight.empty() || !reports_.empty(); flush()) {
      for (const InFlight& next : std::exchange(in_flight, {})) at(next.to).receive(next.datagram, next.tos);
      for (const InFlight& next : std::exchange(reports_, {})) at(next.to).receive(next.datagram);
    }
  }

  void run_for(Duration time) {
    for (const Instant end = now_ + time; now_ < end;) {
      set_time(now_ + 1ms);
      run();
    }
  }

  // What is under way crosses one link, which takes so long.
  void cross_in(Duration time) {
    flush();
    set_time(now_ + time);
    for (const InFlight& next : std::exchange(in_flight, {})) at(next.to).receive(next.datagram, next.tos);
    for (const InFlight& next : std::exchange(reports_, {})) at(next.to).receive(next.datagram);
  }

  // No new table comes in time for what is held.
  void give_up() { run_for(kLongestHold + 1ms); }
  void stall_for(Duration time) {
    set_time(now_ + time);
    run();
  }

  void carry(int from, int to, std::size_t size = 100) {
    install();
    inject(from, ip_packet(flow_between(from, to), size));
    run();
    give_up();
  }

  std::map<int, StaticRouter> routers;
  std::deque<InFlight> in_flight;  // Data only.
  std::function<bool(int from, int to)> is_cut = [](int, int) { return false; };
  std::vector<int> visits;
  std::vector<Delivery> deliveries;
  std::size_t frames_delivered = 0;  // Their segments are among the deliveries.
  std::vector<ProbeAnswer> answers;

 private:
  struct Node : ForwarderShell, PacketObserver {
    Node(WiredRouters& owner, int router, ForwarderSettings settings)
        : network(owner), id(router), forwarder(observed(settings), *this) {}

    ForwarderSettings observed(ForwarderSettings settings) {
      settings.observer = this;
      return settings;
    }

    void send(const LinkSession& link, ByteView datagrams, std::size_t segment_size,
              std::uint8_t tos) override {
      if (network.is_cut(id, raw(link.neighbor))) return;
      for_each_segment(datagrams, segment_size, [&](ByteView datagram) {
        auto& queue =
            is_data(load<DatagramHeader>(datagram.data()).kind) ? network.in_flight : network.reports_;
        queue.push_back({raw(link.neighbor), {datagram.begin(), datagram.end()}, tos});
      });
    }
    void judge(const LaneStatus& /*verdict*/) override {}
    void deliver(ByteView packet) override {
      network.deliveries.push_back({id, {packet.begin(), packet.end()}, network.last_mark_});
    }
    void deliver_frame(const TcpFrame& frame) override {
      ++network.frames_delivered;
      ForwarderShell::deliver_frame(frame);
    }
    void probe_answered(const ProbeAnswer& answer) override { network.answers.push_back(answer); }
    void observe(const PacketEvent& event) override {
      if (!event.is_taken_back) network.visits.push_back(id);
      network.last_mark_ = event.mark_out;
    }

    WiredRouters& network;
    int id;
    Duration clock_lead{};
    Forwarder forwarder;
  };

  void set_time(Instant now) {
    now_ = now;
    for (const auto& [id, node] : nodes_) node->forwarder.set_time(now + node->clock_lead);
  }

  Instant now_{1h};
  std::deque<InFlight> reports_;
  std::map<int, std::unique_ptr<Node>> nodes_;
  Downgrade last_mark_{};
};

}  // namespace plantain
