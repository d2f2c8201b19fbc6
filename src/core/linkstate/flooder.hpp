// Keeps one neighbour's database equal to ours during one session (rules F1 to F6, F12, F13 and R1).
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <optional>
#include <vector>

#include "common/base/time.hpp"
#include "core/linkstate/lsdb.hpp"
#include "core/linkstate/part_queue.hpp"
#include "core/linkstate/urgency.hpp"
#include "core/wire/control_message.hpp"

namespace plantain {

class Flooder {
 public:
  // What one datagram carried, kept until it is acknowledged.
  struct Load {
    std::optional<KeyRange> summary;
    std::vector<AdvertKey> adverts;
  };

  // How a datagram leaves (rule F3).
  enum class Manner : std::uint8_t {
    kAwaited,  // It wakes the neighbour, which acknowledges it at once.
    kWaking,   // The acknowledgement comes with a beat.
    kQuiet,    // It is also read with the beats.
  };

  // `round_trip` is the handshake's.
  Flooder(Duration beat, Duration round_trip);

  // Another of the handshake's hellos has come, which may have waited less.
  void on_handshake(Duration round_trip);
  // Before anything is sent. The summary of a million prefixes takes seconds on a slow link (rule F13).
  void put_links_first();
  void on_summary(const Summary& summary, const Lsdb& database);
  // Our database took this version, from anywhere. A refresh only repeats the last under a new sequence.
  void on_stored(AdvertKey key, AdvertVersion version, Urgency urgency, bool is_refresh);
  void hurry_labels(const Advert& part);
  // The neighbour sent us the version that we now hold.
  void on_neighbor_has(AdvertKey key) { due_.erase(key); }
  void on_status(const Status& status, const Lsdb& database, Instant now);
  void on_neighbor_beat() { heard_beat_ = true; }
  // Once a beat. `is_overdue` says that an awaited acknowledgement should have come by now.
  void on_beat(bool is_overdue);
  bool waits_for_beats() const { return !due_.empty() && beats_to_wait_ > 0; }
  // Whether what is sent can be expected to arrive, so that nobody need stay awake to see to it (rule F3).
  bool is_trusted(Instant now) const;
  void distrust(Instant now);

  // Returns how many datagrams it gave up on and queued again.
  std::size_t expire(Duration beat, Duration quiet_beat, Instant now);
  void resend_unacknowledged();
  void compare_digests(const Lsdb& database, std::uint64_t theirs, Instant now);

  bool can_send(Instant now) const;
  // Prefixes wait for this long after what has just been sent (rule F9).
  void pace_prefixes(Duration gap, Instant now);
  // When they may go on, if only that keeps them waiting.
  Instant end_of_gap(Instant now) const;
  // For what there is to send.
  Manner manner(std::size_t neighbors_links, Instant now) const;
  // Whether the beat port is being tried, since the control port seems to be blocked (rule F8).
  bool avoids_control_port(Instant now) const { return now < avoids_control_port_until_; }
  std::size_t datagram_size(std::size_t capacity, Instant now) const;
  // Appends one item, and more until `datagram` would exceed `limit`. Follow with sent().
  Load fill(Bytes& datagram, std::size_t limit, const Lsdb& database, Instant now);
  void sent(Load load, Manner manner, std::uint64_t counter, std::size_t bytes, Instant now);

  bool has_caught_up() const { return has_summary() && awaited_.empty(); }
  // `heard` is when the neighbour last told its digest.
  bool is_out_of_step(Instant heard) const;
  // Prefixes are all that is still to come.
  bool knows_all_links() const { return has_link_summary() && awaited_links_ == 0; }
  bool awaits_acknowledgement() const { return count_in_flight(Manner::kAwaited) > 0; }

 private:
  struct InFlight {
    Load load;
    Manner manner;
    std::uint64_t counter;
    std::size_t bytes;
    Instant sent;
    int chances = 0;  // Our beats since then that followed a beat of the neighbour's.
    int spares = 0;   // How often its load is yet to be sent again unasked.
    bool was_overdue = false;
  };

  void queue(AdvertKey key, Sequence sequence, Urgency urgency = Urgency::kPressing, bool is_refresh = false);
  void queue_again(const Load& load, Urgency urgency = Urgency::kPressing);
  void queue_unread_links(Urgency urgency);
  std::size_t count_in_flight(Manner manner) const;
  void queue_spares();
  void summarize_next_slice(const Lsdb& database);
  std::vector<AdvertKey> in_flight_within(KeyRange range) const;  // In order.
  void learn_from_late_answers(const Status& status, Instant now);
  bool has_advert_due(Instant now) const;
  std::size_t window() const;
  bool has_summary() const { return unsummarized_.empty(); }
  bool has_link_summary() const { return links_unsummarized_.empty(); }
  bool is_summary_next() const;
  AdvertKey fill_piece(Bytes& datagram);
  KeyRange fill_summary(Bytes& datagram, std::size_t limit, const Lsdb& database);
  std::size_t requeue(const std::function<bool(const InFlight&)>& is_lost,
                      Urgency urgency = Urgency::kPressing);

  bool puts_links_first_ = false;
  std::optional<Advert> being_cut_;
  std::size_t next_piece_ = 0;
  std::vector<KeyRange> summary_due_{KeyRange{}};
  std::vector<KeyRange> links_unsummarized_{KeyRange{}};  // The part of the next that matters to links.
  std::vector<KeyRange> unsummarized_{KeyRange{}};        // Where the neighbour's holdings are still unknown.
  absl::btree_map<AdvertKey, AdvertVersion> awaited_;     // The neighbour holds these, newer than ours.
  std::size_t awaited_links_ = 0;                         // Of those.
  PartQueue due_;                                         // Never a key in awaited_.
  int beats_to_wait_ = 0;                                 // Before all of due_ is sent.
  Urgency urgency_ = Urgency::kAsBackup;                  // The greatest in due_.
  bool are_only_spares_due_ = false;
  Instant first_sent_ = kNever;

  Instant flooding_until_{};  // Each datagram that wakes the neighbour puts it off.
  bool has_steady_floods_ = false;
  std::vector<AdvertKey> failures_due_;        // Those that nobody will await.
  std::vector<AdvertKey> unawaited_failures_;  // Of the last datagram.

  std::vector<InFlight> in_flight_;
  std::vector<std::pair<std::uint64_t, Instant>>
      given_up_;  // Counters of the last few, and when they were sent.
  std::size_t bytes_in_flight_ = 0;
  std::size_t window_growth_;  // What was acknowledged while more waited, since the last timeout.
  Duration smoothed_round_trip_;
  Duration shortest_round_trip_{};
  int backoff_ = 1;
  bool heard_beat_ = false;  // Since our last.
  Instant next_prefixes_{};
  Instant small_until_{};
  Instant distrusted_until_{};
  Instant avoids_control_port_until_{};

  std::pair<std::uint64_t, std::uint64_t> digests_;
  Instant digests_since_{};
  Instant next_summary_{};
  Instant next_slice_{};
  std::uint32_t slice_start_ = 0;
};

}  // namespace plantain
