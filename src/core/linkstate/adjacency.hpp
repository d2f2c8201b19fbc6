// One port: its handshake, its session if it has one, and the status that follows from them.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/linkstate/database.hpp"
#include "core/linkstate/flooder.hpp"
#include "core/linkstate/liveness.hpp"
#include "core/linkstate/loss_meter.hpp"
#include "core/linkstate/port_report.hpp"
#include "core/linkstate/probe_budget.hpp"
#include "core/linkstate/secure_channel.hpp"
#include "core/linkstate/shell.hpp"

namespace plantain {

// What all ports of a router share. LinkState owns it.
struct PortContext {
  RouterSettings settings;
  LinkStateShell& shell;
  Database database;
  Neighborhood neighborhood{database};

  std::vector<Advert> received_adverts;  // Waiting for LinkState, which empties both.
  std::vector<SummaryEntry> own_in_summaries;
  bool ports_changed = true;

  std::uint64_t last_epoch = 0;
  std::uint64_t local_drops = 0;
  Instant overloaded_until{};
  ProbeBudget probes;
  Bytes scratch;
};

class Adjacency {
 public:
  Adjacency(PortContext& context, const PortSettings& settings, Instant now);

  std::optional<Rejection> receive_hello(const Hello& hello, const Endpoint& sender, Instant now);
  std::optional<Rejection> receive_sealed(const DatagramHeader& header, ByteView datagram, Instant now);
  // `source` sent it, and is null for the router's own.
  void on_stored(AdvertKey key, AdvertVersion version, const Adjacency* source, Urgency urgency);

  void set_carrier(bool present, Instant now);
  void hint_unreachable();
  // Another router suspects its own link to `router`. Returns whether that is news about this neighbour.
  bool note_accusation(RouterId router);
  void reconfigure(const PortSettings& settings, Instant now);
  void roll_keys();
  void leave(Instant now, LinkCause cause = LinkCause::kReconfigured);

  // Once a beat, first: judges silence and loss.
  void judge(Duration own_lateness, Duration least_patience, Instant now);
  void update_status(Instant now);
  void send_control(Instant now);
  // Once a beat, last. `next_chance` is the router's next beat.
  void send_beat(Instant now, Instant next_chance);

  // Whether the router's timers may run at the quiet rate, as far as this port goes.
  bool is_quiet(Instant now) const;
  const PortSettings& settings() const { return report_.settings; }
  LinkStatus status() const { return report_.status; }
  Instant since() const { return report_.since; }
  RouterId neighbor() const { return report_.neighbor; }
  // Up, between two routers that it has joined before.
  bool is_back_up() const;
  // The neighbour has had a session with this router, but not with this process.
  bool knew_an_earlier_life() const {
    return session_ && session_->neighbor.same_wiring && !session_->same_wiring;
  }
  std::shared_ptr<const LinkSession> link_session() const;
  std::optional<AdvertLink> advertised() const;
  PortReport report() const;

 private:
  struct Session {
    SecureChannel channel;
    Liveness liveness;
    Flooder flooder;
    Status neighbor;
    bool same_wiring = false;
    bool confirmed = false;  // A sealed datagram has arrived, so the neighbour has this session too.
    bool synced = false;
    bool status_due = false;
    bool asks_for_probes = false;
    std::size_t unacknowledged_bytes = 0;
    ReplayWindow
        loads_received;  // Only datagrams with items, or signs of life would push them out of a status.
    std::uint64_t acknowledged = 0;
    std::uint64_t data_accepted = 0;
    Instant busy_until{};
    Instant next_beat{};
    Instant next_full_size_beat{};
  };

  void draw_nonce();
  void send_hello(HelloStage stage, std::uint64_t own_nonce, std::uint64_t echoed_nonce);
  void open_session(const Hello& hello, Instant now);
  void close_session(LinkCause cause, Instant now);
  void hear(Instant now);
  void note_load(std::uint64_t counter, std::size_t bytes, Instant now);
  bool has_news_from(RouterId source);
  void note_data(const DataArrivals& data, Instant now);
  Duration beat_interval(Instant now) const;
  void measure_loss(const DataArrivals& data, Instant now);
  bool may_ask_for_probes(Instant now);
  void set_status(LinkStatus status, LinkCause cause, Instant now);

  Bytes& begin_datagram(Instant now, bool leaving = false);
  void seal_and_send(Channel channel, Bytes& datagram);
  void send(Channel channel, ByteView datagram);

  PortContext& context_;
  PortReport report_;
  bool carrier_ = true;
  std::uint64_t unused_nonce_ = 0;
  Instant next_offer_{};
  // Not advertised before these (rule S5).
  Instant held_until_{};
  Instant held_unless_known_until_{};
  std::unique_ptr<Session> session_;
  LossMeter loss_;
};

}  // namespace plantain
