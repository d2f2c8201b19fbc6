// The link-state protocol of one router: its ports, its database and its own advertisements. It knows
// nothing of routes or paths. One thread calls it, and calls advance() after any other change.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "core/linkstate/accuser.hpp"
#include "core/linkstate/adjacency.hpp"
#include "core/linkstate/lateness.hpp"
#include "core/linkstate/originator.hpp"
#include "core/linkstate/tombstones.hpp"

namespace plantain {

class LinkState {
 public:
  using Ports = absl::btree_map<PortNumber, std::unique_ptr<Adjacency>>;

  // What changed since the last advance().
  struct News {
    std::vector<AdvertKey> adverts;
    bool ports = false;
  };

  LinkState(RouterSettings settings, SequenceHints hints, LinkStateShell& shell, Instant now);

  void receive(ByteView datagram, const Endpoint& sender, Instant now,
               const std::optional<IpAddress>& reached = {});
  void receive_pulse(ByteView datagram, const Endpoint& sender, Instant arrived, Instant now);
  void look_for_pulses(Instant now);
  void set_carrier(PortNumber port, bool present, Instant now);
  void hear_verdict(const LaneStatus& verdict, Instant now);
  void reconfigure(RouterSettings settings, Instant now);
  void learn_prefixes(PrefixDelta delta) { originator_.prefixes().learn(std::move(delta)); }
  void report_load(AdvertContent content) { originator_.describe_load(std::move(content)); }
  void describe_notes(std::uint8_t type, std::vector<AdvertItem> notes) {
    originator_.describe_notes(type, std::move(notes));
  }
  void open_generation() { originator_.open_generation(); }
  void close_generation(IpFamily family) { originator_.close_generation(family); }
  const GroupStates& group_states() const { return originator_.group_states(); }
  void set_group_states(const GroupStates& states) { originator_.describe_groups(states); }
  void retire(RouterId router);
  void announce_stop(Duration longest_wait);
  void leave(Instant now);
  // False alarms are common, so a silence must last this much longer before it is flooded.
  void hesitate(Duration wait) { context_.hesitation = wait; }
  // Only while every router heeds them (rule L16).
  void allow_accusations(bool allowed) { context_.heeds_accusations = allowed; }
  // Others then see it as drained, whatever its settings say (rule L19).
  void drain_self(bool is_on) {
    originator_.set_self_drained(is_on);
    context_.ports_changed = true;
  }
  // While delays are measured, no link rests.
  void measure_delays(bool measures) { context_.measures_delays = measures; }
  // Hurries the advertisement of a link that has come back, if no other reaches that neighbour (rule R6).
  void hurry_for_neighbors(absl::FunctionRef<bool(RouterId)> is_cut_off);

  // All of its timers run on the beat, which is quick only while something is awaited (rule F7).
  News advance(Instant now);
  // Call it after each advance(). The stubs that were left to read its news at their next beat are woken
  // after all if that has cut a router off or brought one back, since they choose their packets' egress (rule
  // F6). `last_resort_to` names the port of a route that needs a suspect link. Withdrawals hurry that way, to
  // gather where the last such link is.
  void review_spared(bool has_changed_reach, absl::FunctionRef<PortNumber(RouterId)> last_resort_to,
                     Instant now);
  Instant next_beat() const { return next_beat_; }
  Instant next_look() const { return std::min(next_beat_, pulse_missing_at_); }
  Instant next_wake() const;

  const RouterSettings& settings() const { return context_.settings; }
  const Overflow& overflow() const { return context_.overflow; }
  const Lsdb& database() const { return context_.database; }
  const Ports& ports() const { return ports_; }
  // No default route crosses this router, and either of its two links leads anywhere (rule F6).
  bool is_stub() { return short_links_.size() == 2 && context_.neighborhood.is_bypassed(settings().id); }
  bool is_idle() const;
  // No link is up yet, and the database has just begun to arrive.
  bool is_joining(Instant now) const;
  // It has restarted in a running network, and its first link has just come up.
  bool is_returning(Instant now) const;
  double slowness(Instant now) const { return lateness_.factor(now); }
  bool has_duplicate_id(Instant now) const;

 private:
  struct Spared {
    PortNumber port;
    AdvertKey key;
    PortNumber source;  // Of a withdrawal. That neighbour's own neighbours have it already.
  };

  std::optional<Rejection> dispatch(ByteView datagram, const Endpoint& sender, Instant now,
                                    const std::optional<IpAddress>& reached);
  std::optional<Rejection> dispatch_hello(const DatagramHeader& header, ByteView datagram,
                                          const Endpoint& sender, Instant now,
                                          const std::optional<IpAddress>& reached);
  void take_received(Adjacency& from);
  void note_no_news(AdvertKey key, AdvertVersion version, Adjacency& from) const;
  void store(const Advert& advert, const Adjacency* from);
  bool has_upgraded_stub();
  // Whether it lists the links of a router that has just restarted, or is returning. Call it before storing
  // each.
  bool follows_restart(const Advert& advert);
  void pass_on(const Advert& advert, const Effect& effect, const Adjacency& from, Adjacency& port);
  bool can_spare(const Adjacency& port, const Adjacency& from, const Effect& effect);
  void measure_links(Instant now);
  void read_proofs(const Advert& part, Instant now);
  void review_accusations(Instant now);
  void check_on_accused(const Advert& advert, const Adjacency& from);
  Instant quiet_beat_after(Instant now) const;
  void review_overflow(Instant now);
  void schedule_beat(bool on_beat, Instant now);
  bool has_slices() const { return originator_.is_laying_out() || tombstones_.has_work(); }
  bool has_just_stopped(const Adjacency& port, Instant now) const;
  bool is_shut_out(Instant now) const;
  void describe_links(Instant now);
  void note_table_size(const Advert& first_part);
  void apply_port_settings(Instant now);
  Adjacency* find_port(PortNumber number) const;

  PortContext context_;
  Originator originator_;
  Accuser accuser_{context_.settings.id, context_.database};
  Tombstones tombstones_{context_.database};
  Ports ports_;
  absl::btree_set<PortNumber> in_service_;  // Advertised, or restarting since they were.
  absl::btree_set<PortNumber> long_up_;     // At some time in this life.
  bool has_lived_before_;
  bool is_shut_out_ = false;  // It has started, and its only sessions carry no data.
  absl::btree_set<PortNumber> short_links_;
  Instant next_measuring_{};
  std::size_t unsettled_links_ = 0;  // Coming up, or up ahead of the prefixes.
  absl::btree_map<RouterId, Instant> restarted_;
  absl::btree_set<RouterId> with_several_parts_;
  std::vector<AdvertKey> stored_;
  std::vector<Spared> spared_;
  std::vector<RouterId> buried_ends_;  // Of the suspect links that those withdraw.
  Instant next_beat_;
  Instant next_quiet_beat_{};
  Instant started_ = next_beat_;
  Instant pulse_missing_at_ = kNever;
  Instant next_slice_{};
  Lateness lateness_;
};

}  // namespace plantain
