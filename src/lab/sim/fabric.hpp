// All that lies between the simulated routers: the clock, the schedulers, the sockets and the fibres.
#pragma once

#include <array>
#include <vector>

#include "core/wire/datagram.hpp"
#include "lab/scenario/network_state.hpp"
#include "lab/sim/agenda.hpp"
#include "lab/sim/hosts.hpp"
#include "lab/sim/lane.hpp"
#include "lab/sim/socket.hpp"

namespace plantain::sim {

enum class Thread : std::uint8_t { kControl, kData };

struct Turn {
  Instant at;
  RouterIndex router;
  Thread thread;
};

// Where the router listens, for its neighbours' settings.
Endpoint address_of(RouterIndex router);

class Fabric {
 public:
  Fabric(const Topology& topology, const NetworkState& state, const Hosts& hosts, Random& random);

  Instant now() const { return now_; }
  void advance_to(Instant time) { now_ = time; }
  const Hosts& hosts() const { return hosts_; }
  Random& random() { return Lane::current != nullptr ? Lane::current->random : random_; }
  // How long something takes this time, given the most that it may.
  Duration draw(Duration most) { return most / 4 + most * 3 * (random().next() >> 54) / 4096; }

  Turn next_turn() const;
  // Strikes them from the agenda. They are in order of router, and then of time.
  std::vector<Turn> take_due_turns();
  // The thread has run, and runs again at `timer` or when a datagram comes, but not before `busy_until`.
  void sleep(RouterIndex router, Thread thread, Instant timer, Instant busy_until);
  void wake(RouterIndex router, Thread thread, Instant at);
  // kNever holds it until release().
  void hold(RouterIndex router, Thread thread, Instant until);
  void release(RouterIndex router);

  void open_sockets(RouterIndex router);
  void close_sockets(RouterIndex router);
  // Valid until the next read.
  std::vector<Datagram>& read(RouterIndex router, Channel channel);
  std::vector<Datagram>& read_pulses(RouterIndex router) { return read(machines_[router].sockets[kPulses]); }
  std::vector<Datagram>& read_customers(RouterIndex router);
  std::uint64_t overflows(RouterIndex router) const;

  void transmit(RouterIndex from, PortNumber port, Channel channel, ByteView bytes, Instant departure);
  // One that has been read, if there is one: allocating each datagram anew would dominate a run.
  Bytes spare_buffer();
  void offer(RouterIndex router, Bytes customer_packet);
  // Takes over the link's present conditions from the network's state.
  void update(LinkIndex link);
  EmulatedLink& link(LinkEnd end) { return links_[2 * end.link + end.side]; }
  bool has_carrier(RouterIndex router, PortNumber port) const;

  // Sums up the time and the bytes of every datagram so far.
  std::uint64_t fingerprint() const { return fingerprint_; }
  std::uint64_t bytes_sent(Channel channel) const { return bytes_sent_[raw(channel)]; }

 private:
  static constexpr std::size_t kPulses = 3;

  struct Fibre {
    EmulatedLink* link = nullptr;
    RouterIndex to = 0;
    PortNumber to_port{};
  };
  struct Sleeper {
    Duration latency{};
    Instant held_until = kNever;
  };
  struct Machine {
    std::array<Sleeper, 2> threads;  // By Thread.
    std::array<Socket, 4> sockets;   // By Channel, and then kPulses.
    Socket customers;
    std::vector<Fibre> fibres;  // Leaving by ports 1, 2, ...
    bool listening = false;
  };

  static std::uint32_t actor(RouterIndex router, Thread thread) { return 2 * router + raw(thread); }
  void seal_fate(const Fibre& fibre, Channel channel, ByteView bytes, const Fate& fate, Instant departure);
  void convey(const Fibre& fibre, Channel channel, ByteView bytes, Instant arrival);
  std::vector<Datagram>& read(Socket& socket);

  const Topology& topology_;
  const NetworkState& state_;
  Hosts hosts_;
  Random& random_;
  Instant now_{};
  Agenda agenda_;
  std::vector<EmulatedLink> links_;
  std::vector<Machine> machines_;
  std::vector<Datagram> batch_;
  std::vector<Bytes> spare_buffers_;
  std::uint64_t fingerprint_ = 0;
  std::array<std::uint64_t, 3> bytes_sent_{};
};

}  // namespace plantain::sim
