// Both ends of one link, in virtual time, over a fibre that a test may spoil. They send numbered packets.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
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
  std::size_t largest_burst = SIZE_MAX;  // A send of more bytes loses all but `burst_survivors` datagrams.
  std::size_t burst_survivors = 0;
  std::function<bool()> spares_burst;
  bool is_cut = false;
  Instant stalled_until{};
  std::function<bool()> drops;
  std::function<bool(ByteView datagram, std::uint8_t tos)> filters_out;
  std::function<std::uint8_t(std::uint8_t tos)> rewrites_tos;
  std::size_t bucket_bytes = 0;  // So many pass at once after a rest, as through a shaper.
  bool keeps_bursts = false;     // What was sent in one call arrives together, as with segmentation offload.
  std::array<Duration, kTrafficClasses> class_delay{};
  std::array<double, kTrafficClasses> class_mbps{};  // A policer drops the rest. 0: there is none.
  Duration class_bucket = 50ms;
  Duration class_queue{};  // Makes it a shaper.

  // Makes it a LAG: the source port picks one of these in its place.
  std::vector<Fibre> members;
  bool is_fair =
      false;  // Small datagrams from other ports pass its queue, as a sparse flow's do in fq_codel.
  bool refuses_other_ports = false;

  std::size_t sends_from_other_ports = 0;
  Instant free_at{};
  std::array<Instant, kTrafficClasses> class_free_at{};
  std::size_t bytes_offered = 0;
  std::size_t sends = 0;
  std::size_t report_bytes = 0;  // Of those, in reports and polls.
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
    int from = 0;
    unsigned worker = 0;
    std::uint64_t flow = 0;
  };

  class End final : LinkShell {
   public:
    End(TwoEnds& pair, int index, unsigned worker_count, std::uint64_t capabilities,
        std::size_t datagram_size, StrandUse strands);

    CounterSet<DatagramDrop> drops;
    Counter incomplete;
    Counter malformed;
    std::deque<Links> workers;
    Links& links;  // The first worker's.
    LinkTerms terms;
    Fibre fibre;               // Leaving this end.
    std::vector<Instant> due;  // By worker.
    Duration longest_pause{};  // On a crowded host, a worker sleeps for up to this long after each round.
    Instant paused_until{};
    double stalls_per_second = 0;  // At random, its host stops for up to `longest_stall`.
    Duration longest_stall{};
    std::size_t most_read = SIZE_MAX;  // Datagrams in one round. Its socket holds ten times as many.
    bool sees_waits = false;  // It knows how long each datagram lay in its socket, and drops it after 600 ms.
    Duration time_to_read{};  // One datagram.
    Duration last_wait{};
    Duration clock_lead{};  // Its clock is this far ahead.
    std::vector<std::pair<Instant, LaneStatus>> verdicts;
    Bytes last_sent;

    void install();
    void use_key(std::uint8_t id);
    DataLink& link() { return *links.at(kPort); }
    const LaneStatus& verdict() const { return verdicts.back().second; }
    std::uint64_t count(LinkEvent event) const { return stats().events(event); }
    std::uint64_t gauge(LinkGauge gauge) const { return stats().gauges(gauge); }

   private:
    Links& make_workers(unsigned count, StrandUse strands);
    LinkStats stats() const;
    void send(const LinkSession& link, ByteView datagrams, std::size_t segment_size,
              std::uint8_t tos) override;
    void send_by(Strand strand, const LinkSession& link, ByteView datagrams, std::size_t segment_size,
                 std::uint8_t tos) override;
    void judge(const LaneStatus& verdict) override { verdicts.emplace_back(pair_.now, verdict); }

    TwoEnds& pair_;
    int index_;
  };

  explicit TwoEnds(std::uint64_t seed = 1, std::array<unsigned, 2> workers = {1, 1},
                   std::uint64_t capabilities = kCapabilities, std::size_t datagram_size = 1472,
                   StrandUse strands = StrandUse::kNone);

  // By any of that end's workers.
  void send(std::size_t size, std::uint8_t tos = 0, int from = 0);
  void send_by(unsigned worker, std::size_t size, std::uint8_t tos, int from = 0);
  void run_for(Duration time);
  // Poisson traffic from end 0. `each_step` may add more.
  void offer(double mbps, Duration time, std::size_t size = 1200, std::uint8_t tos = 0,
             const std::function<void()>& each_step = {});
  void set_both(const Fibre& fibre) { ends[0].fibre = ends[1].fibre = fibre; }

  // Of the packets sent from `from` on, with this TOS.
  double delivered_share(Instant from = {}, std::uint8_t tos = 0) const;
  Duration delay_quantile(double share, Instant from = {}, std::uint8_t tos = 0) const;
  bool was_ever_costed_out() const;

  static constexpr Instant kStart{1h};
  Instant now = kStart;
  Random random;
  std::array<End, 2> ends;
  std::vector<Packet> packets;
  // What is taken back has no other way, and is sent again.
  bool is_only_way = true;
  std::uint64_t flows = 1;         // That packets are drawn from.
  double share_of_first_flow = 0;  // Beyond that.
  // How long a report takes by another way. Without it there is none.
  std::optional<Duration> detour;
  // Under each (end, key, kind, counter), a hash of the body. Two different datagrams there would share a
  // nonce.
  absl::btree_map<std::tuple<int, KeyId, DatagramKind, std::uint64_t>, std::size_t> bodies;
  bool reused_a_nonce = false;

 private:
  struct Flight {
    int to;
    Bytes bytes;
    std::uint8_t tos;
    bool is_detoured = false;
    bool follows_drop = false;
    Instant arrived{};
  };

  void step();
  void serve(int index);
  void receive(const Flight& flight);
  void enqueue_packets(int index);
  void take_returned(Links& worker);
  void queue(std::uint32_t number);
  void carry(int from, Strand strand, ByteView datagrams, std::size_t segment_size, std::uint8_t tos);
  // When it leaves the fibre's queue, unless it is lost.
  std::optional<Instant> pass(Fibre& fibre, ByteView datagram, std::uint8_t tos);
  Packet& packet_in(ByteView bytes);

  std::uint64_t hash_seed_;
  DelayLine<Flight> in_flight_;
  std::array<std::deque<Flight>, 2> unread_;
  std::array<Instant, 2> next_read_{};
  std::array<bool, 2> has_dropped_{};
  std::array<std::vector<std::uint32_t>, 2> unqueued_;
};

}  // namespace plantain
