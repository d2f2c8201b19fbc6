// One port's control session, if it has one, and the status that follows from it and from the workers'
// verdicts.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/link/base/link_terms.hpp"
#include "core/linkstate/advert_pieces.hpp"
#include "core/linkstate/flap_damping.hpp"
#include "core/linkstate/flooder.hpp"
#include "core/linkstate/handshake.hpp"
#include "core/linkstate/idle_link_monitor.hpp"
#include "core/linkstate/key_check.hpp"
#include "core/linkstate/link_findings.hpp"
#include "core/linkstate/lsdb.hpp"
#include "core/linkstate/overflow.hpp"
#include "core/linkstate/peer_endpoint.hpp"
#include "core/linkstate/port_report.hpp"
#include "core/linkstate/proof_trust.hpp"
#include "core/linkstate/secure_channel.hpp"

namespace plantain {

// What all ports of a router share. LinkState owns it.
struct PortContext {
  RouterSettings settings;
  LinkStateShell& shell;
  Lsdb database;
  Neighborhood neighborhood{database};
  ProofTrust trust;
  Overflow overflow{database, shell};

  std::vector<Advert> received_adverts;  // Waiting for LinkState, which empties both.
  std::vector<SummaryEntry> own_in_summaries;
  bool ports_changed = true;
  bool has_joined = false;
  bool measures_delays = false;
  bool heeds_accusations = false;           // Every router does.
  bool can_route_without_prefixes = false;  // Some router has many (rule S8).

  std::uint64_t last_epoch = 0;
  Duration hesitation{};                // Before a silent link is costed out (rule L4).
  Instant twin_heard = Instant::min();  // When a neighbour last had this router's id (rule S6).
  Instant pulse_arrived{};              // The one that is being received.
  Duration stops_within{};              // Zero unless the router is stopping (rule R7).
  Bytes scratch;
};

class Adjacency {
 public:
  Adjacency(PortContext& context, const PortSettings& settings, Instant now);

  // `reached` is the address of this router's at which it arrived, if that is known.
  std::optional<Rejection> receive_hello(const Hello& hello, const Endpoint& sender, Instant now,
                                         const std::optional<IpAddress>& reached = {});
  std::optional<Rejection> receive_sealed(const DatagramHeader& header, ByteView datagram,
                                          const Endpoint& sender, Instant now);
  // `source` sent it, and is null for the router's own.
  void on_stored(AdvertKey key, AdvertVersion version, const Adjacency* source, Urgency urgency,
                 bool is_refresh = false);

  void hear_verdict(const LaneStatus& verdict, Instant now);
  void note_accusation(Instant now);
  // Null unless the link is suspect.
  const LinkFindings* findings() const {
    return status() == LinkStatus::kSuspect ? &session_->findings : nullptr;
  }
  // It stated no lateness when the link was last up.
  bool is_neighbor_prompt() const { return is_neighbor_prompt_; }
  unsigned loss_grade() const { return damping_.loss_grade(); }
  void advise(LinkAdvice advice) { context_.ports_changed |= damping_.advise(advice); }
  bool is_held_down(Instant now) const { return damping_.is_held_down(now); }
  bool is_held_for_failure(Instant now) const { return damping_.is_held_for_failure(now); }
  void set_carrier(bool present, Instant now);
  void reconfigure(const PortSettings& settings, Instant now);
  // Silence so far was by other timers.
  void restart_timers(Instant now);
  void tell_status() {
    if (session_) session_->status_due = true;
  }
  void leave(Instant now, LinkCause cause = LinkCause::kReconfigured);

  // Once a beat, first. `own_lateness` is not held against the neighbour.
  void run_timers(Duration own_lateness, Instant now);
  void update_status(Instant now);
  void send_control(Instant now);
  // Once a beat, last.
  void send_beat(bool is_quiet_beat, Instant now);
  // Rule F14. Once a beat and at next_look(), after the pulses have been read.
  void look_for_pulse(Instant now);
  Instant next_look() const { return session_ ? session_->pulses.next_look() : kNever; }
  bool sends_pulses(Instant now) const;
  // When update_status() and send_control() must be called, if before the next beat.
  Instant next_wake() const;

  // Whether the router's timers may run at the slow rate, as far as this port goes.
  bool is_resting(Instant now) const;
  // It is syncing, and has not been found to carry no data.
  bool is_coming_up() const { return status() == LinkStatus::kSyncing && report_.cause == LinkCause::kNone; }
  const PortSettings& settings() const { return report_.settings; }
  LinkStatus status() const { return report_.status; }
  Instant since() const { return report_.since; }
  RouterId neighbor() const { return report_.neighbor; }
  bool is_trusted(Instant now) const { return session_ && session_->flooder.is_trusted(now); }
  bool is_up_ahead_of_prefixes() const { return status() >= LinkStatus::kUp && !session_->synced; }
  // The neighbour is heard, and yet the two databases stay different.
  bool is_out_of_step() const;
  bool may_hold_more() const {
    return session_ && !context_.database.stored_since(session_->neighbor.database_digest);
  }
  // Up, between two routers that it has joined before.
  bool is_back_up() const;
  // The neighbour has had a session with this router, but not with this process.
  bool knew_an_earlier_life() const {
    return session_ && session_->neighbor.same_wiring && !session_->same_wiring;
  }
  // And that may have been so lately that what it delivered can still come back (rule P3).
  bool knew_a_recent_life() const { return knew_an_earlier_life() && !session_->was_long_down; }
  // This port was drained in the session before the present one, as the neighbour says.
  bool was_drained() const { return was_drained_; }
  LinkTerms terms() const;
  std::optional<AdvertLink> advertised() const;
  PortReport report() const;

 private:
  struct Session {
    SecureChannel channel;
    KeyAgreement agreement;
    PeerEndpoint peer_endpoint;
    Flooder flooder;
    Duration round_trip;  // Of the handshake.
    Instant heard;
    std::optional<Hello>
        confirm;  // Repeated until a sealed datagram shows that the neighbour has the session.
    Status neighbor;
    Status last_sent;
    Instant last_quiet_news{};
    Instant last_asked{};
    Instant show_digest_at = kNever;
    Instant last_beat{};
    Instant heard_beside_pulses = heard;
    Instant first_answer_due = heard + round_trip;  // On the data port.
    Instant awaited_since{};                        // The next acknowledgement.
    Instant end_of_gap = kNever;
    Instant neighbor_gone_by = kNever;
    AdvertPieces pieces;
    KeyCheck key_check;
    LinkFindings findings;
    FailureProof proof{};  // With which it became suspect.
    IdleLinkMonitor pulses;
    Duration lateness_allowed_for{};  // By the verdict of silence.
    std::uint8_t lateness = 0;        // The step of this router's workers.
    bool same_wiring = false;
    bool was_long_down = false;  // As the neighbour says.
    bool lacks_common_keys = false;
    bool synced = false;
    bool status_due = false;
    bool owes_acknowledgement = false;
    bool owes_beat = true;
    bool owes_control_beat = false;
    std::size_t unacknowledged_bytes = 0;
    ReplayWindow loads_received;  // Only datagrams with items, or others would push them out of a status.
  };

  void open_session(const Hello& hello, const Endpoint& sender, const Handshake::Outcome& outcome,
                    Instant now);
  void close_session(LinkCause cause, Instant now);
  std::optional<Rejection> hear_key_note(ByteView body, Instant now);
  std::optional<Rejection> hear_locator(ByteView body, std::uint64_t counter, const Endpoint& sender,
                                        Instant now);
  void note_sighting(const DatagramHeader& locator, const Endpoint& sender, Instant now);
  void check_keys(Instant now);
  void show_digest(Instant now);
  void offer(Instant now, std::optional<Endpoint> to = {});
  void follow_neighbor();
  void send_locators();
  bool seeks_roaming_end() const;
  bool can_carry_data() const { return can_speak() && session_->peer_endpoint.of(Channel::kData); }
  void agree_keys(Instant now);
  void roll_keys(Instant now);
  void apply_encrypt_setting(Instant now);
  // It has a session, and the keys that the session needs.
  bool can_speak() const { return session_ && !session_->agreement.awaits_first_keys(); }
  void note_load(std::uint64_t counter, std::size_t bytes, Instant now);
  bool has_news_from(RouterId source);
  void send_loads(Instant now);
  bool knows_enough(Instant now) const;
  bool may_come_up(Instant now);
  void await_first_answer(Instant now);
  void set_status(LinkStatus status, LinkCause cause, Instant now);

  bool is_suspect(Instant now);
  HealthReason reason() const;
  bool is_dead() const;
  void follow_workers();
  Duration lateness() const;  // Of the later end.
  bool is_waiting(Instant now) const;
  Instant end_of_hesitation() const;
  void take_from_data(std::size_t bytes, Instant now);
  Duration time_to_spare(std::size_t bytes) const;
  bool misses_beats(Instant now) const;
  bool misses_acknowledgement(Instant now) const;
  void ask_by_control_port(Instant now);
  bool has_status_to_tell(Instant now) const;
  Status own_status(Instant now) const;
  Bytes& begin_datagram(Instant now, Status extra = {});  // Its `waiting` and `leaving` are added.
  void seal_and_send(Channel channel, Bytes& datagram);
  void send_hello(const Hello& hello, std::optional<Endpoint> to = {});
  // A neighbour that roams gets it at `to`, or else where it was last.
  void send(Channel channel, ByteView datagram, std::optional<Endpoint> to = {});

  PortContext& context_;
  PortReport report_;
  Handshake handshake_{context_.settings, report_.settings, context_.shell};
  std::vector<SharedKey> keys_ = context_.settings.keys_of(report_.settings);
  bool carrier_ = true;
  bool may_lead_elsewhere_ = false;  // The far end has been edited since the last session.
  bool was_drained_ = false;
  bool neighbor_had_drained_ = false;
  bool is_neighbor_prompt_ = false;
  Instant next_offer_{};
  Sightings sightings_;
  // Not advertised before these (rule S5).
  Instant held_until_{};
  Instant held_unless_known_until_{};
  std::unique_ptr<Session> session_;
  FlapDamping damping_;
  bool is_held_ = false;
};

}  // namespace plantain
