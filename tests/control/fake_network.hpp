// A few control planes, with their workers' ends of the links, joined by links of one delay, in virtual time.
// Tests may cut, filter and replay.
#pragma once

#include <deque>
#include <functional>
#include <random>

#include "core/control/control_plane.hpp"
#include "core/link/links.hpp"

namespace plantain {

struct Flight {
  std::size_t from;
  std::size_t to;
  PortNumber port;
  Channel channel;
  Bytes bytes;
  Instant due;
  std::optional<Endpoint> source;       // If not the sender's own address.
  std::optional<Endpoint> destination;  // If the sender chose one.
};

class FakeNetwork {
 public:
  struct Router final : ControlShell, LinkShell {
    Router(FakeNetwork& owner, std::size_t place) : network(owner), index(place) {}

    void send(PortNumber port, Channel channel, ByteView datagram) override;
    void send_to(PortNumber port, Channel channel, ByteView datagram, const Endpoint& to) override;
    void fill_random(MutableByteView bytes) override;
    void reserve_sequence(Sequence limit) override { reserved = limit; }
    void report(const LinkStateEvent& event) override { events.push_back(event); }
    void check_link(PortNumber port) override;
    void send(const LinkSession& link, ByteView datagrams, std::size_t segment_size,
              std::uint8_t tos) override;
    void judge(const LaneStatus& verdict) override {
      if (hears_verdicts) plane->hear_verdict(verdict, network.now_);
    }
    void flush_sends() override {}
    void publish(std::shared_ptr<const ForwardingTable> /*table*/) override {}
    void start_job(std::unique_ptr<PlanJob> next) override { job = std::move(next); }
    LinkStats link_stats(PortNumber port) const override { return stats_of(port); }
    bool carries_pulses() const override { return network.carries_pulses; }
    Duration time_of_day(Instant at) const override { return at.time_since_epoch() + clock_lead; }
    Duration workers_lateness() const override { return lateness; }
    bool is_throttled() const override { return throttled; }
    bool has_room_for_prefixes(std::size_t /*bytes*/) override { return has_room; }

    void run_links();
    void post(PortNumber port, Channel channel, ByteView datagram, std::optional<Endpoint> destination = {});
    LinkStatus status(int port) const { return plane->ports().at(port - 1).status; }
    int route_to(std::size_t other) const;
    AdvertVersion version_of(std::size_t origin, std::uint16_t part = 0) const;

    template <typename Event>
    std::vector<Event> seen() const {
      std::vector<Event> found;
      for (const LinkStateEvent& event : events) {
        if (const Event* match = std::get_if<Event>(&event)) found.push_back(*match);
      }
      return found;
    }

    FakeNetwork& network;
    std::size_t index;
    RouterSettings settings;
    std::unique_ptr<ControlPlane> plane;
    std::unique_ptr<PlanJob> job;
    std::deque<Flight> inbox;
    std::vector<Flight> pulses;  // Read at the next look.
    Duration clock_lead{};
    std::vector<LinkStateEvent> events;
    Sequence reserved{};
    std::optional<Links> links;
    std::shared_ptr<const PortTable> installed_ports;
    CounterSet<DatagramDrop> drops;
    Counter bad_records;
    bool paused = false;
    bool hears_verdicts =
        true;  // If not, its links stay unproven, as when one of its workers gets no answer.
    Duration lateness{};
    bool throttled = false;
    bool has_room = true;
    std::function<LinkStats(PortNumber)> stats_of = [](PortNumber) { return LinkStats{}; };
  };

  // Router n has id n + 1, and ports from 1 in the order of `links`. Every cost is 10.
  FakeNetwork(std::size_t count, const std::vector<std::pair<std::size_t, std::size_t>>& links);

  static Endpoint address_of(std::size_t index);

  void start(std::size_t index, SequenceHints hints = {});
  void start_all();
  void apply_settings(std::size_t index);
  void run(Duration span);
  // How long it took, or `limit` if it never happened.
  Duration run_until(const std::function<bool()>& done, Duration limit);
  bool databases_agree() const;

  Router& operator[](std::size_t index) { return routers_.at(index); }
  Instant now() const { return now_; }
  bool chance(double share) { return std::bernoulli_distribution(share)(random_); }

  Duration delay = 1ms;
  bool carries_pulses = false;
  bool carries_data = false;  // Each end of each link sends a packet every millisecond.
  std::function<void(Flight&)> rewrite = [](Flight&) {};
  std::function<bool(const Flight&)> lose = [](const Flight&) { return false; };

 private:
  void step(Router& router);

  std::deque<Router> routers_;
  std::mt19937_64 random_{1};
  Instant now_{1h};
};

}  // namespace plantain
