#include "core/linkstate/link_state.hpp"

#include <algorithm>
#include <utility>

#include "core/linkstate/goodbye.hpp"

namespace plantain {
namespace {

// Leaves the control thread idle between slices of a large change of prefixes.
constexpr Duration kSliceInterval = 5ms;
constexpr Duration kTwinMemory = 3s;
// A stub that has not heard sends packets at most its link's round trip out of their way.
constexpr Duration kHarmlessDetour = 2ms;
constexpr Duration kMeasuringInterval = 500ms;
// A restart raises a router's sequence by far more (rules R2 and R3).
constexpr std::uint64_t kLeapOfRestart = 1U << 19U;
// Promise 5 gives it 2 s, and its links may come up later than the first.
constexpr Duration kRestartMemory = 3s;
// It may start again at once (rule R15). Others wait as long again.
constexpr Duration kWordForAStoppedNeighbor = 500ms;
// Routers that start together make each other late, which says nothing of their hosts (rule L13).
constexpr Duration kColdStart = 2s;
// A link that has carried no data so far may begin to.
constexpr Duration kWaitForLateData = 500ms;

bool has_left(const Adjacency& port) {
  if (port.status() != LinkStatus::kDown) return false;
  const LinkCause cause = port.report().cause;
  return cause == LinkCause::kNeighborLeft || cause == LinkCause::kNeighborGaveUp;
}

// Its first session is coming up, and what is held of the neighbour lists the link to this router's last
// life.
bool is_coming_back(const Adjacency& port, RouterId self, const Lsdb& database) {
  const AdvertLink link{port.settings().number, {port.neighbor(), port.settings().neighbor_port}};
  return port.is_coming_up() && port.report().counters.times_down == 0 &&
         (port.knew_an_earlier_life() || database.listed_back(self, link));
}

// It does not change while a first session comes up, or the link's own advertisement would have to wait.
DownLink as_down_link(const Adjacency& port) {
  const PortReport report = port.report();
  const RouterId named = report.settings.neighbor_id;
  const bool goes_by_last = named == RouterId::kNone && report.counters.times_down > 0;
  return {report.settings.number, {goes_by_last ? report.neighbor : named, report.settings.neighbor_port}};
}

}  // namespace

LinkState::LinkState(RouterSettings settings, SequenceHints hints, LinkStateShell& shell, Instant now)
    : context_{.settings = std::move(settings), .shell = shell},
      originator_(context_.settings.id, hints, context_.database, shell),
      has_lived_before_(hints.reserved != Sequence{}),
      next_beat_(now) {
  apply_port_settings(now);
  originator_.prefixes().configure(context_.settings.prefixes);
  while (originator_.is_laying_out()) originator_.lay_out_some_prefixes();
}

Adjacency* LinkState::find_port(PortNumber number) const {
  const auto found = ports_.find(number);
  return found == ports_.end() ? nullptr : found->second.get();
}

void LinkState::receive(ByteView datagram, const Endpoint& sender, Instant now,
                        const std::optional<IpAddress>& reached) {
  if (const auto rejection = dispatch(datagram, sender, now, reached)) {
    context_.shell.report(
        DatagramRejected{*rejection, sender, datagram.empty() ? std::uint8_t{0} : datagram[0]});
  }
}

void LinkState::receive_pulse(ByteView datagram, const Endpoint& sender, Instant arrived, Instant now) {
  const auto header = read_header(datagram);
  if (header && header->kind == DatagramKind::kHello)
    return context_.shell.report(DatagramRejected{Rejection::kMalformed, sender, header->version});
  // Until the workers have their sockets, this one also gets what neighbours send to the last life's.
  if (header && (is_data(header->kind) || is_report(header->kind)))
    return context_.shell.report(DatagramRejected{Rejection::kStaleSession, sender, header->version});
  context_.pulse_arrived = std::min(arrived, now);
  receive(datagram, sender, now);
}

std::optional<Rejection> LinkState::dispatch(ByteView datagram, const Endpoint& sender, Instant now,
                                             const std::optional<IpAddress>& reached) {
  const auto header = read_header(datagram);
  if (!header) return Rejection::kMalformed;
  if (header->version != kWireVersion) return Rejection::kWrongVersion;
  if (header->kind == DatagramKind::kHello) return dispatch_hello(*header, datagram, sender, now, reached);
  if (!SecureChannel::carries(header->kind)) return Rejection::kMalformed;

  Adjacency* port = find_port(header->to_port);
  if (port == nullptr) return Rejection::kUnknownSender;
  const auto rejection = port->receive_sealed(*header, datagram, sender, now);
  take_received(*port);
  return rejection;
}

std::optional<Rejection> LinkState::dispatch_hello(const DatagramHeader& header, ByteView datagram,
                                                   const Endpoint& sender, Instant now,
                                                   const std::optional<IpAddress>& reached) {
  const auto hello = decode_hello(datagram);
  if (!hello) return Rejection::kMalformed;
  // Before the tag, which costs most.
  Adjacency* port = find_port(header.to_port);
  if (port == nullptr || (!port->settings().roams && sender != port->settings().neighbor_address))
    return Rejection::kUnknownSender;
  const SharedKey* const key = find_key(settings().keys, header.key);
  if (key == nullptr || !port->settings().accepts(header.key)) return Rejection::kUnknownKey;
  if (!verify_hello(datagram, *key)) return Rejection::kBadTag;
  if (hello->sender.port != port->settings().neighbor_port) return Rejection::kUnknownSender;
  return port->receive_hello(*hello, sender, now, reached);
}

void LinkState::take_received(Adjacency& from) {
  for (const auto& [key, version] : std::exchange(context_.own_in_summaries, {})) {
    if (database().is_news(key, version)) originator_.challenge(key, version.sequence);
  }
  for (const Advert& advert : std::exchange(context_.received_adverts, {})) {
    const AdvertKey key = advert.key();
    const AdvertVersion version = advert.version();
    if (!database().is_news(key, version)) {
      note_no_news(key, version, from);
    } else if (key.origin == settings().id) {
      originator_.challenge(key, version.sequence);
    } else if (context_.overflow.admits(advert, from.settings().number, next_beat_)) {
      store(advert, &from);
    }
  }
}

// On the circle a neighbour may have moved past the version that we await, to one that is older than ours.
void LinkState::note_no_news(AdvertKey key, AdvertVersion version, Adjacency& from) const {
  const AdvertVersion held = database().find(key)->version();
  if (held != version && !is_on_circle(version.sequence)) return;
  from.on_stored(key, version, &from, Urgency::kAsBackup);
  if (held > version) from.on_stored(key, held, nullptr, Urgency::kPressing);
}

bool LinkState::follows_restart(const Advert& advert) {
  const AdvertKey key = advert.key();
  if (!key.holds_links()) return false;
  absl::erase_if(restarted_,
                 [this](const auto& entry) { return entry.second + kRestartMemory < next_beat_; });
  const Advert* held = database().find(key);
  if (held != nullptr && raw(advert.version().sequence) - raw(held->version().sequence) >= kLeapOfRestart)
    restarted_[key.origin] = next_beat_;
  const Advert* first_part = key.part == 0 ? &advert : database().find({key.origin, 0});
  return restarted_.contains(key.origin) || (first_part != nullptr && first_part->origin_is_returning());
}

void LinkState::store(const Advert& advert, const Adjacency* from) {
  const AdvertKey key = advert.key();
  const AdvertVersion version = advert.version();
  Effect effect = Effect::of(advert, database());
  const bool is_news = effect.kind != Effect::Kind::kNone;
  if (from != nullptr && is_news) check_on_accused(advert, *from);
  // Quiet news makes one hop a beat, which is too slow for a neighbour that must hear it round a ring.
  if (follows_restart(advert) && effect.kind <= Effect::Kind::kBurial) effect.kind = Effect::Kind::kOther;
  if (effect.kind == Effect::Kind::kBurial) std::ranges::copy(effect.ends, std::back_inserter(buried_ends_));
  context_.shell.will_store(advert);
  context_.overflow.will_store(advert);
  const bool changes_lost = context_.database.store(context_.shell.copy_to_keep(advert));
  changes_lost ? context_.neighborhood.forget_all() : context_.neighborhood.forget(key);
  if (changes_lost) {
    effect.kind = Effect::Kind::kOther;
    effect.ends.clear();
  }
  tombstones_.note_stored(key);
  if (key.part == 0) note_table_size(advert);
  effect.keeps_all_paths = effect.kind == Effect::Kind::kPlanned && has_upgraded_stub() &&
                           context_.neighborhood.keeps_all_paths(effect);
  const bool is_answer =
      changes_lost && database().is_accused(key.origin) && !database().lost().contains(key.origin);
  for (const auto& [number, port] : ports_) {
    // Half a link becomes news only where it meets the other half, so its own go to every neighbour at once.
    // So does an accusation's answer, which makes news of the alarms that have been left to wait.
    from != nullptr && !is_answer
        ? pass_on(advert, effect, *from, *port)
        : port->on_stored(key, version, nullptr, std::min(effect.urgency(), Urgency::kAtOnce));
  }
  stored_.push_back(key);
  context_.shell.report(from != nullptr ? AdvertStored{key, version, from->settings().number}
                                        : AdvertStored{key, version, {}, &advert});
}

bool LinkState::has_upgraded_stub() {
  return std::ranges::any_of(ports_, [&around = context_.neighborhood](const auto& entry) {
    return around.is_bypassed(entry.second->neighbor()) && !around.is_legacy(entry.second->neighbor());
  });
}

// Rule F6.
void LinkState::pass_on(const Advert& advert, const Effect& effect, const Adjacency& from, Adjacency& port) {
  Neighborhood& around = context_.neighborhood;
  const Adjacency* source = &from;
  Urgency urgency = effect.urgency();
  if (can_spare(port, from, effect)) {
    urgency = effect.kind == Effect::Kind::kBurial ? Urgency::kAtNextBeat : Urgency::kQuietly;
  } else if (effect.kind == Effect::Kind::kPlanned && &port != &from) {
    if (around.is_doubled(from.neighbor(), port.neighbor())) source = nullptr;  // It has not told this one.
    if (port.is_trusted(next_beat_) && around.is_doubled(settings().id, port.neighbor()))
      urgency = Urgency::kAsBackup;
  }
  if (urgency != effect.urgency()) {
    spared_.push_back({port.settings().number, advert.key(),
                       effect.kind == Effect::Kind::kBurial ? from.settings().number : PortNumber::kNone});
  }
  port.on_stored(advert.key(), advert.version(), source, urgency, effect.kind == Effect::Kind::kNone);
}

bool LinkState::can_spare(const Adjacency& port, const Adjacency& from, const Effect& effect) {
  if (&port == &from || !port.is_trusted(next_beat_)) return false;
  if (effect.kind == Effect::Kind::kBurial) return true;
  Neighborhood& around = context_.neighborhood;
  return short_links_.contains(port.settings().number) && around.can_do_without(port.neighbor(), effect) &&
         !around.are_linked(from.neighbor(), port.neighbor());
}

// The shortest round trip counts. A busy host lengthens the others, just when stubs most need sparing.
void LinkState::measure_links(Instant now) {
  next_measuring_ = now + kMeasuringInterval;
  absl::erase_if(short_links_, [&](PortNumber number) {
    return find_port(number) == nullptr || !find_port(number)->is_trusted(now);
  });
  for (const auto& [number, port] : ports_) {
    if (!port->is_trusted(now) || short_links_.contains(number)) continue;
    const LinkStats stats = context_.shell.link_stats(number);
    if (std::chrono::microseconds(stats.gauges(LinkGauge::kRoundTripMicroseconds)) <= kHarmlessDetour)
      short_links_.insert(number);
  }
}

void LinkState::review_spared(bool has_changed_reach, absl::FunctionRef<PortNumber(RouterId)> last_resort_to,
                              Instant now) {
  if (!has_changed_reach) {
    std::erase_if(spared_, [&](const auto& copy) {
      return std::ranges::none_of(buried_ends_,
                                  [&](RouterId end) { return last_resort_to(end) == copy.port; });
    });
  }
  if (!spared_.empty()) {
    for (const auto& [number, key, source] : spared_) {
      if (Adjacency* port = find_port(number))
        port->on_stored(key, database().find(key)->version(), has_changed_reach ? find_port(source) : nullptr,
                        Urgency::kPressing);
    }
    for (const auto& [number, port] : ports_) port->send_control(now);
    schedule_beat(false, now);
  }
  spared_.clear();
  buried_ends_.clear();
}

// Rule L3. Traffic goes on entering a dead router until the last of its neighbours has noticed.
void LinkState::check_on_accused(const Advert& advert, const Adjacency& from) {
  for (const AdvertLink link : advert.links()) {
    if (link.condition != LinkCondition::kSuspect || link.proof == FailureProof::kCut) continue;
    for (const auto& [number, port] : ports_) {
      if (port.get() == &from || port->neighbor() != link.far_end.router) continue;
      if (port->status() == LinkStatus::kUp || port->status() == LinkStatus::kLossy)
        context_.shell.check_link(number);
    }
  }
}

// Rule L16. With two links or fewer, a router's neighbours say as much by themselves.
void LinkState::review_accusations(Instant now) {
  if (database().lost().contains(settings().id))
    originator_.challenge({settings().id, 0}, database().find({settings().id, 0})->version().sequence);
  bool has_changed = accuser_.drop_answered(now);
  for (const auto& [number, port] : ports_) {
    const LinkFindings* findings = context_.heeds_accusations ? port->findings() : nullptr;
    if (findings == nullptr || findings->is_cut() || context_.neighborhood.link_count(port->neighbor()) <= 2)
      continue;
    // Where routers stall, a hasty word would cost out links that a short stall spares.
    if (context_.trust.has_stalled({port->neighbor()}, now)) continue;
    const bool is_proved =
        findings->was_turned_back() && context_.trust.believes_any(FailureProof::kRouterLost, now);
    if (const std::optional<AdvertLink> link = port->advertised())
      has_changed |= accuser_.accuse(*link, is_proved);
  }
  if (!has_changed) return;
  originator_.set_accusations(accuser_.accusations());
  context_.ports_changed = true;
}

// Rules L12 and L13.
void LinkState::read_proofs(const Advert& part, Instant now) {
  if (!part.key().holds_links()) return;
  const auto names_lost_router = [&part] {
    for (const AdvertLink link : part.links()) {
      if (link.proof == FailureProof::kRouterLost) return true;
    }
    return false;
  };
  if (now >= started_ + kColdStart || !names_lost_router())
    context_.trust.read(part, settings().timers.suspect + context_.hesitation, now);
  for (const AdvertLink link : part.links()) {
    if (link.proof != FailureProof::kRouterLost || part.key().origin == settings().id) continue;
    for (const auto& [number, port] : ports_) {
      if (port->neighbor() == link.far_end.router) port->note_accusation(now);
    }
  }
}

void LinkState::set_carrier(PortNumber port, bool present, Instant now) {
  if (Adjacency* adjacency = find_port(port)) adjacency->set_carrier(present, now);
}

void LinkState::hear_verdict(const LaneStatus& verdict, Instant now) {
  if (Adjacency* adjacency = find_port(verdict.port)) adjacency->hear_verdict(verdict, now);
}

void LinkState::reconfigure(RouterSettings next, Instant now) {
  absl::erase_if(ports_, [&](const auto& entry) {
    const bool kept = std::any_of(next.ports.begin(), next.ports.end(),
                                  [&](const PortSettings& port) { return port.number == entry.first; });
    if (!kept) entry.second->leave(now);
    return !kept;
  });
  const RouterSettings old = std::exchange(context_.settings, std::move(next));
  originator_.prefixes().configure(settings().prefixes);
  if (old.timers != settings().timers) {
    for (const auto& [number, port] : ports_) port->restart_timers(now);
  }
  apply_port_settings(now);
}

void LinkState::retire(RouterId router) {
  if (router != settings().id) store(tombstones_.make_for(router), nullptr);
}

void LinkState::apply_port_settings(Instant now) {
  for (const PortSettings& port : settings().ports) {
    if (Adjacency* adjacency = find_port(port.number)) {
      adjacency->reconfigure(port, now);
    } else {
      ports_.emplace(port.number, std::make_unique<Adjacency>(context_, port, now));
    }
  }
  originator_.describe_labels(settings().ports);
  context_.ports_changed = true;
}

// One advertisement withdraws every link, so that the neighbours' own need wake nobody.
void LinkState::announce_stop(Duration longest_wait) {
  context_.stops_within = longest_wait;
  for (const auto& [number, port] : ports_) port->tell_status();
}

void LinkState::leave(Instant now) {
  context_.settings.drained = false;  // Then the next life's first advertisement is no news either.
  originator_.set_self_drained(false);
  originator_.describe_groups(
      {.withholding = group_states().withholding, .withdrawn = group_states().withdrawn});
  originator_.describe_links(settings(), {});
  for (const Advert& advert : originator_.take_due(now)) store(advert, nullptr);
  for (const auto& [number, port] : ports_) {
    port->send_control(now);
    port->leave(now, LinkCause::kStopping);
  }
  ports_.clear();
  context_.ports_changed = true;
}

// Links that are new are left out, or a cold start would advertise each by itself.
void LinkState::hurry_for_neighbors(absl::FunctionRef<bool(RouterId)> is_cut_off) {
  originator_.hurry(originator_.has_news_waiting() &&
                    std::any_of(ports_.begin(), ports_.end(), [&](const auto& entry) {
                      return entry.second->is_back_up() && is_cut_off(entry.second->neighbor());
                    }));
}

LinkState::News LinkState::advance(Instant now) {
  const bool on_beat = now >= next_beat_;
  const bool on_quiet_beat = now >= next_quiet_beat_;
  if (now >= next_look()) look_for_pulses(now);
  if (on_beat) lateness_.note(now - next_beat_, settings().timers, now);
  if (on_beat && now >= next_measuring_) measure_links(now);
  for (const AdvertKey key : stored_) {
    if (key.holds_links()) read_proofs(*database().find(key), now);
  }
  for (const auto& [number, port] : ports_) {
    if (on_beat) port->run_timers(now - next_beat_, now);
    if (on_beat && port->status() == LinkStatus::kUp && now >= port->since() + kRestartMemory)
      long_up_.insert(number);
    has_lived_before_ |= port->knew_an_earlier_life();
    port->update_status(now);
    context_.has_joined |= port->status() >= LinkStatus::kUp && !port->is_up_ahead_of_prefixes();
  }
  review_accusations(now);
  context_.database.advance(now);
  if (on_beat && context_.overflow.is_on()) review_overflow(now);
  std::size_t unsettled = 0;
  for (const auto& [number, port] : ports_) {
    unsettled += port->is_up_ahead_of_prefixes() || port->is_coming_up() || has_just_stopped(*port, now);
    unsettled += has_lived_before_ && is_coming_back(*port, settings().id, database());
  }
  if (!context_.has_joined && is_shut_out(now) != is_shut_out_) {
    is_shut_out_ = !is_shut_out_;
    context_.ports_changed = true;
  }
  if (std::exchange(unsettled_links_, unsettled) != unsettled || context_.ports_changed) describe_links(now);
  if (now >= next_slice_ && has_slices()) {
    originator_.lay_out_some_prefixes();
    for (const Advert& advert : tombstones_.take_slice()) store(advert, nullptr);
    next_slice_ = now + kSliceInterval;
  }
  for (const Advert& advert : originator_.take_due(now)) {
    store(advert, nullptr);
    read_proofs(advert, now);
  }

  for (const auto& [number, port] : ports_) port->send_control(now);
  schedule_beat(on_beat, now);
  if (on_beat) {
    for (const auto& [number, port] : ports_) port->send_beat(on_quiet_beat, now);
  }
  return {std::exchange(stored_, {}), std::exchange(context_.ports_changed, false)};
}

void LinkState::review_overflow(Instant now) {
  std::vector<PortNumber> numbers;
  for (const auto& [number, port] : ports_) numbers.push_back(number);
  const auto is_settled = [this](PortNumber number) {
    return find_port(number) == nullptr || !find_port(number)->may_hold_more();
  };
  context_.ports_changed |= context_.overflow.review(numbers, is_settled, now);
}

void LinkState::look_for_pulses(Instant now) {
  pulse_missing_at_ = kNever;
  for (const auto& [number, port] : ports_) {
    port->look_for_pulse(now);
    pulse_missing_at_ = std::min(pulse_missing_at_, port->next_look());
  }
}

// Rule F14. Routers with traffic keep out of step, since those that share a host would hold up its workers.
Instant LinkState::quiet_beat_after(Instant now) const {
  const Duration interval = settings().timers.quiet_beat();
  std::size_t up = 0;
  std::size_t idle = 0;
  for (const auto& [number, port] : ports_) {
    up += port->status() >= LinkStatus::kUp;
    idle += port->sends_pulses(now);
  }
  if (2 * idle <= up) return now + interval - (now - started_) % interval;
  return now + time_to_beat_in_step(context_.shell.time_of_day(now), up, interval);
}

void LinkState::schedule_beat(bool on_beat, Instant now) {
  const auto is_resting = [&](const auto& entry) { return entry.second->is_resting(now); };
  const bool rests = originator_.is_idle() && std::all_of(ports_.begin(), ports_.end(), is_resting);
  const Timers& timers = settings().timers;
  // A host that is short of CPU has none for beats that could only come late.
  const Duration quick_beat = std::clamp(context_.shell.workers_lateness(), timers.beat, timers.quiet_beat());
  // Quick beats come between the quiet ones, and do not move them.
  if (on_beat && now >= next_quiet_beat_) next_quiet_beat_ = quiet_beat_after(now);
  const Instant next = std::min(next_quiet_beat_, now + (rests ? timers.quiet_beat() : quick_beat));
  next_beat_ = on_beat ? next : std::min(next_beat_, next);
}

Instant LinkState::next_wake() const {
  Instant wake = std::min({next_look(), originator_.next_wake(), has_slices() ? next_slice_ : kNever});
  for (const auto& [number, port] : ports_) wake = std::min(wake, port->next_wake());
  return wake;
}

bool LinkState::has_just_stopped(const Adjacency& port, Instant now) const {
  if (now >= port.since() + kWordForAStoppedNeighbor || !has_left(port)) return false;
  const Advert* last = database().find({port.neighbor(), 0});
  return last != nullptr && is_goodbye(*last, database());
}

// Rule R15. Counting from the start keeps a long link's handshake from adding to the wait.
bool LinkState::is_shut_out(Instant now) const {
  bool is_blocked = false;
  bool is_late = now >= started_ + settings().timers.dead + kWaitForLateData;
  for (const auto& [number, port] : ports_) {
    if (port->is_coming_up()) return false;
    if (port->status() != LinkStatus::kSyncing) continue;
    is_blocked = true;
    is_late |=
        port->report().neighbor_status >= LinkStatus::kUp;  // Others then wait on that neighbour's word.
  }
  return is_blocked && is_late;
}

void LinkState::describe_links(Instant now) {
  const auto any_port = [this](const auto& is_so) {
    return std::ranges::any_of(ports_, [&](const auto& entry) { return is_so(*entry.second); });
  };
  std::vector<AdvertLink> links;
  std::vector<AdvertLink> restarting;
  std::vector<DownLink> down;
  for (const auto& [number, port] : ports_) {
    if (std::optional<AdvertLink> link = port->advertised(); link && !context_.overflow.is_cut(number)) {
      // Rule S8. The prefixes still fill it, so transit keeps to other ways.
      if (port->is_up_ahead_of_prefixes() && context_.can_route_without_prefixes)
        link->condition = std::max(link->condition, LinkCondition::kDrained);
      links.push_back(*link);
      in_service_.insert(number);
      continue;
    }
    down.push_back(as_down_link(*port));
    const bool is_due = port->is_coming_up() || has_just_stopped(*port, now);
    if (in_service_.contains(number)
            ? is_due
            : has_lived_before_ && is_coming_back(*port, settings().id, database())) {
      restarting.push_back({number, {port->neighbor()}});
    } else if (!has_left(*port) && port->status() != LinkStatus::kSyncing) {
      in_service_.erase(number);
    }
  }
  // Rule R15. This may overtake what its neighbours say, and would then look like a goodbye.
  const auto is_returning_link = [](const Adjacency& port) {
    return port.is_coming_up() && port.knew_an_earlier_life();
  };
  if ((!context_.has_joined && links.empty() && !is_shut_out_) || any_port(is_returning_link))
    restarting.push_back({.far_end = {settings().id}});
  originator_.set_returning(has_lived_before_ && any_port([this](const Adjacency& port) {
                              return !long_up_.contains(port.settings().number);
                            }));
  originator_.describe_links(settings(), links, restarting, down);
}

// Rule S8. With only small tables there is no hurry.
void LinkState::note_table_size(const Advert& first_part) {
  if (first_part.item(AdvertItem::kLastPrefixPart).empty()) {
    with_several_parts_.erase(first_part.key().origin);
  } else {
    with_several_parts_.insert(first_part.key().origin);
  }
  context_.can_route_without_prefixes = !with_several_parts_.empty();
}

bool LinkState::is_joining(Instant now) const {
  bool syncing = false;
  for (const auto& [number, port] : ports_) {
    if (port->status() >= LinkStatus::kUp) return false;
    syncing |= port->status() == LinkStatus::kSyncing && now < port->since() + settings().timers.dead;
  }
  return syncing;
}

bool LinkState::is_returning(Instant now) const {
  bool is_back = false;
  for (const auto& [number, port] : ports_) {
    if (port->status() >= LinkStatus::kUp && now >= port->since() + settings().timers.settling())
      return false;
    is_back |= port->knew_an_earlier_life();
  }
  return is_back;
}

bool LinkState::is_idle() const {
  return originator_.is_idle() && !has_slices() &&
         std::none_of(ports_.begin(), ports_.end(), [](const auto& entry) {
           return entry.second->is_coming_up() || entry.second->is_up_ahead_of_prefixes() ||
                  entry.second->is_out_of_step();
         });
}

bool LinkState::has_duplicate_id(Instant now) const {
  return now < context_.twin_heard + kTwinMemory || originator_.has_duplicate_id(now);
}

}  // namespace plantain
