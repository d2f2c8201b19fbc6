// Both ends of one link, in virtual time, over a fibre that a test may spoil. End 0 sends numbered packets.
#pragma once

#include <functional>
#include <map>

#include "core/link/links.hpp"
#include "lab/emulation/delay_line.hpp"
#include "lab/emulation/random.hpp"

namespace plantain {

inline constexpr PortNumber kPort{1};

struct Fibre {
  Duration delay = 2ms;
  double loss = 0;
  double reorder = 0;
  double duplicate = 0;
  Duration reordered_by{};  // Otherwise up to 3 ms.
  double mbps = 0;          // 0: unlimited.
  Duration queue = 20ms;
  std::size_t largest = SIZE_MAX;
  bool is_cut = false;
  Instant stalled_until{};
  std::function<bool()> drops;

  Instant free_at{};
  std::size_t bytes_offered = 0;
};

class TwoEnds {
 public:
  struct Packet {
    Instant sent;
    std::uint8_t tos = 0;
    std::size_t size = 0;
    bool was_refused = false;
    bool was_marked = false;
    int arrivals = 0;
    int taken_back = 0;
    int given_up = 0;
    Duration delay{};
  };

  class End final : LinkShell {
   public:
    End(TwoEnds& pair, int index);

    CounterSet<DatagramDrop> drops;
    Counter incomplete;
    Counter malformed;
    Links links{{}, *this, drops, incomplete, malformed};
    LinkTerms terms;
    Fibre fibre;  // Leaving this end.
    Instant due{};
    Duration longest_pause{};  // On a crowded host, a worker sleeps for up to this long after each round.
    Instant paused_until{};
    std::vector<std::pair<Instant, LinkVerdict>> verdicts;

    void install() { links.install(RouterId(index_ + 1), {{}, terms}); }
    void use_key(std::uint8_t id);
    DataLink& link() { return *links.at(kPort); }
    const LinkVerdict& verdict() const { return verdicts.back().second; }
    std::uint64_t count(LinkEvent event) const { return links.figures(kPort)->events(event); }
    std::uint64_t gauge(LinkGauge gauge) const { return links.figures(kPort)->gauges(gauge); }

   private:
    void send(const LinkSession& link, ByteView datagrams, std::size_t segment_size,
              std::uint8_t tos) override;
    void judge(const LinkVerdict& verdict) override { verdicts.emplace_back(pair_.now, verdict); }

    TwoEnds& pair_;
    int index_;
  };

  explicit TwoEnds(std::uint64_t seed = 1);

  void send(std::size_t size, std::uint8_t tos = 0);
  void run_for(Duration time);
  // Poisson traffic from end 0. `each_step` may add more.
  void offer(double mbps, Duration time, std::size_t size = 1200, std::uint8_t tos = 0,
             const std::function<void()>& each_step = {});
  void set_both(const Fibre& fibre) { ends[0].fibre = ends[1].fibre = fibre; }

  // Of the packets sent from `from` on, with this TOS.
  double delivered_share(Instant from = {}, std::uint8_t tos = 0) const;
  Duration delay_quantile(double share, Instant from = {}, std::uint8_t tos = 0) const;
  bool was_ever_costed_out() const;

  Instant now = Instant(1h);
  Random random;
  std::array<End, 2> ends{End(*this, 0), End(*this, 1)};
  std::vector<Packet> packets;
  // What is taken back has no other way, and is sent again.
  bool is_only_way = true;
  // How long a report takes by another way. Without it there is none.
  std::optional<Duration> detour;
  // Under each (end, key, kind, counter), what was sent. Two different datagrams there would share a nonce.
  std::map<std::tuple<int, KeyId, DatagramKind, std::uint64_t>, std::uint64_t> tags;
  bool reused_a_nonce = false;

 private:
  struct Flight {
    int to;
    Bytes bytes;
    std::uint8_t tos;
    bool is_detoured = false;
  };

  void step();
  void serve(int index);
  void receive(const Flight& flight);
  void enqueue_packets();
  void queue(std::uint32_t number);
  void carry(int from, ByteView datagram, std::uint8_t tos);
  Packet& packet_in(ByteView bytes);

  DelayLine<Flight> in_flight_;
  std::array<std::vector<Flight>, 2> unread_;
  std::size_t packets_enqueued_ = 0;
};

}  // namespace plantain
