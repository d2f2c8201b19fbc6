// An ingress's account of what it has sent to one egress (rule P11). A block of packets is closed by changing
// the colour, and settled by the egress's answer. Both ends' counts only grow, so a lost note loses nothing.
#pragma once

#include "core/forward/pair_book.hpp"

namespace plantain {

struct PacketFates {
  std::uint64_t delivered = 0;
  std::uint64_t lost = 0;
  std::uint64_t unknown = 0;

  std::uint64_t sent() const { return delivered + lost + unknown; }
  // Whether `lost` is right to within 1% of what was sent.
  bool is_loss_known() const { return unknown <= sent() / 100; }
  PacketFates& operator+=(const PacketFates& more) {
    return *this = {delivered + more.delivered, lost + more.lost, unknown + more.unknown};
  }
};

struct PairStats {
  RouterId to{};
  TrafficClass traffic_class{};
  PacketFates total;
  PacketFates latest;           // Of the last block that had packets.
  std::optional<double> delay;  // In seconds.
  std::uint64_t pending = 0;    // Not yet in `total`, as of the last round.
  Duration behind{};            // The age of the oldest of those.
};

class PairLedger {
 public:
  PairLedger(PairPeer& peer, Micros born, std::uint32_t first_block);

  // Those that are still to be settled. `since` is before any that the last call did not see.
  std::uint64_t count_pending(Micros since);
  // For an egress that counts nothing.
  void write_off();
  // For one that does not answer.
  void settle_refused();

  void note_timed(TrafficClass traffic_class, TimedPacket packet);
  void close(Micros now);
  PairNote question() const { return {{.block = block_ - 1}}; }
  // `came` is when the answer did, and `wall_lead` as in the answer.
  void settle(const PairNote& answer, Micros came, Micros wall_lead);

  bool is_closed() const { return is_closed_; }
  Duration behind(Micros now) const { return 1us * (now - std::min(oldest_, now)); }
  void add_stats_to(std::vector<PairStats>& stats, Micros now) const;

 private:
  static constexpr Micros kNoTime = INT64_MAX;

  // What the egress's next count of a colour proves.
  enum class Proof : std::uint8_t { kLoss, kOnlyDelivery, kNothing };
  struct Colour {
    std::uint64_t sent = 0;       // When it was last settled,
    std::uint64_t delivered = 0;  // and the egress's count then.
    Proof proof{};

    PacketFates settle(std::uint64_t now_sent, std::uint64_t now_delivered);
  };
  struct Delays {
    Micros sum = 0;
    int count = 0;
  };
  struct Timing {
    Micros lead = 0;  // Of the egress's clock.
    Micros least_lead = 0;
    Micros closed_at = 0;
    bool is_short = false;  // The question's way.
  };
  struct Class {
    std::array<Colour, 2> colours;
    std::uint64_t refused = 0;
    std::uint64_t refused_at_close = 0;
    std::uint64_t open_at_close = 0;  // The count of the colour that was then taken up.
    std::vector<TimedPacket> timed;
    Delays delays;  // Of the last block that timed any.
    PairStats stats;

    void add(PacketFates fates);
    void match(std::vector<TimedPacket> arrived, const Timing& timing);
  };
  // The egress's clock is ahead of this router's by so much, as one exchange of notes shows.
  struct ClockBounds {
    Micros least = 0;
    Micros most = 0;
    Micros found = 0;
  };

  std::uint64_t sent(std::size_t index, std::size_t colour) const;
  std::uint64_t refused(std::size_t index) const;
  Micros clock_lead(const PairNote& answer, Micros came, Micros wall_lead);
  void meet_new_life(const PairNote& answer, Micros lead);

  PairPeer& peer_;
  const Micros born_;
  std::uint32_t block_;     // The open one.
  bool is_closed_ = false;  // The one before it awaits an answer.
  Micros closed_at_ = 0;
  Micros oldest_ = kNoTime;  // Of the packets that are pending.
  Micros egress_born_ = kNoTime;
  ClockBounds clock_;
  std::array<Class, kTrafficClasses> classes_;
};

}  // namespace plantain
