#include "core/linkstate/adjacency.hpp"

#include <algorithm>
#include <utility>

#include "core/link/rate/pacer.hpp"
#include "core/linkstate/crowded_beats.hpp"

namespace plantain {
namespace {

// Less than this is acknowledged at the beat port, which wakes nobody.
constexpr std::size_t kAcknowledgeAtOnceBytes = 2500;
// A status names only the last 64 datagrams, and one read of the socket can bring more.
constexpr std::uint64_t kAcknowledgeEvery = 32;
constexpr int kBeatsToAcknowledge = 2;
// Shares of a link's rate.
constexpr double kFullestWithPrefixes = 0.85;
constexpr double kLeastShareForPrefixes = 0.05;
// Data that has queued for longer leaves no room, however little of it is sent.
constexpr Duration kLongestQueueBesidePrefixes = 50ms;
// Even if the rate is absurd, and then corrected.
constexpr Duration kLongestGap = 200ms;
// Pulses do not show that news would cross. So a resting link still gets a beat this often. One that is
// missed is asked for, and at last pulses no longer keep the session (rule F14).
constexpr Duration kBetweenRestingBeats = 1s;
constexpr Duration kRestingBeatIsMissed = 1250ms;
constexpr Duration kPulsesKeepSession = 2s;
constexpr Duration kShowDigestInterval = 1s;
// No packet that the neighbour delivered before then can still come back (rule P3).
constexpr Duration kLongDown = 2s;
// A stopping neighbour's goodbye may be so late (rule R7).
constexpr Duration kGoodbyeMargin = 100ms;

}  // namespace

Adjacency::Adjacency(PortContext& context, const PortSettings& settings, Instant now)
    : context_(context), report_{.settings = settings, .since = now} {}

std::optional<Rejection> Adjacency::receive_hello(const Hello& hello, const Endpoint& sender, Instant now,
                                                  const std::optional<IpAddress>& reached) {
  // Rule S1. Neither end names the other, and it was meant for whoever has some other address.
  if (settings().goes_by_address() && hello.sent_to && reached && hello.sent_to != reached) {
    if (!session_) report_.cause = LinkCause::kRelayed;
    return Rejection::kRelayed;
  }
  // A neighbour back from a pause answers the offers that waited for it, oldest first (rule S7).
  if (session_ && hello.stage != HelloStage::kOffer &&
      hello.sender.nonce == session_->channel.remote().nonce &&
      hello.echoed_nonce == session_->channel.local().nonce) {
    const Duration round_trip = Handshake::round_trip_of(hello, now);
    session_->round_trip = std::min(session_->round_trip, round_trip);
    session_->flooder.on_handshake(round_trip);
  }
  Handshake::Outcome outcome =
      handshake_.receive(hello, session_ ? &session_->channel.remote() : nullptr, carrier_, now);
  if (outcome.reply)
    outcome.reply->was_long_down =
        !session_ && report_.neighbor != RouterId::kNone && now >= since() + kLongDown;
  if (outcome.reply && hello.stage != HelloStage::kConfirm) send_hello(*outcome.reply, sender);
  if (session_ && session_->key_check.hear(hello, session_->channel.local())) return std::nullopt;
  if (outcome.is_from_twin) {
    context_.twin_heard = now;
    context_.shell.report(DuplicateId{});
  }
  if (outcome.rejection == Rejection::kOldRelease && !session_) report_.cause = LinkCause::kOldRelease;
  if (!outcome.rejection) open_session(hello, sender, outcome, now);
  return outcome.rejection;
}

void Adjacency::send_hello(const Hello& hello, std::optional<Endpoint> to) {
  Hello whole = hello;
  whole.database_digest = context_.database.digest();
  send(Channel::kControl, encode_hello(whole, keys_.front()), to);
}

void Adjacency::open_session(const Hello& hello, const Endpoint& sender, const Handshake::Outcome& outcome,
                             Instant now) {
  close_session(LinkCause::kNeighborRestarted, now);
  const Timers& timers = context_.settings.timers;
  const bool same_wiring = report_.neighbor == hello.sender.router;
  if (report_.neighbor == RouterId::kNone) {
    // It may have been rewired while this router was off, which only the neighbour can rule out.
    held_unless_known_until_ = now + timers.ordering_lead();
  } else if (!same_wiring) {
    held_until_ = now + timers.dead;
    context_.shell.report(PortRewired{settings().number, report_.neighbor, hello.sender.router});
  }
  report_.neighbor = hello.sender.router;
  may_lead_elsewhere_ = false;
  neighbor_had_drained_ &= same_wiring;

  LinkSession link{
      .epoch = ++context_.last_epoch,
      .port = settings().number,
      .neighbor = hello.sender.router,
      .neighbor_port = hello.sender.port,
      .neighbor_address = sender,
      .outlet = settings().outlet,
      .datagram_capacity = datagram_capacity(std::min(settings().mtu, hello.mtu), sender.address.family),
      .capabilities = shared_capabilities(outcome.local, hello.sender),
      .is_roaming_end = hello.sender.wants_locators,
      .lanes = agree_lanes(outcome.local.router, outcome.local.workers, hello.sender.router,
                           hello.sender.workers)};
  session_ = std::make_unique<Session>(
      Session{SecureChannel(std::move(link), outcome.local, hello.sender, keys_),
              KeyAgreement(outcome.local, hello.sender, keys_, context_.shell),
              PeerEndpoint(sender, settings().roams, std::exchange(sightings_, {})),
              Flooder(timers.beat, outcome.round_trip), outcome.round_trip, now, outcome.reply});
  session_->same_wiring = same_wiring;
  session_->was_long_down = hello.was_long_down;
  if (hello.stage == HelloStage::kAnswer) session_->channel.veil();
  session_->show_digest_at = now + kShowDigestInterval;
  if (outcome.early_keys) session_->agreement.begin_with(*outcome.early_keys);
  session_->channel.use(session_->agreement.ciphers(now));
  if (settings().roams) follow_neighbor();
  if (context_.can_route_without_prefixes) session_->flooder.put_links_first();
  damping_.begin_session();
  set_status(LinkStatus::kSyncing, LinkCause::kNone, now);
}

void Adjacency::close_session(LinkCause cause, Instant now) {
  const bool has_failed =
      cause == LinkCause::kCarrierLost || cause == LinkCause::kSilence || damping_.has_fallen_silent(now);
  if (has_failed && status() >= LinkStatus::kUp) damping_.note_failure(now);
  session_.reset();
  set_status(LinkStatus::kDown, cause, now);
}

std::optional<Rejection> Adjacency::receive_sealed(const DatagramHeader& header, ByteView datagram,
                                                   const Endpoint& sender, Instant now) {
  const bool is_locator = header.kind == DatagramKind::kLocator && settings().roams;
  if (!session_ && is_locator) note_sighting(header, sender, now);
  if (!session_) return Rejection::kStaleSession;
  Session& session = *session_;
  const Channel channel = header.kind == DatagramKind::kControl ? Channel::kControl : Channel::kBeat;
  const auto [rejection, counter, body] = session.channel.open(header, datagram);
  if (is_locator && (!rejection || rejection == Rejection::kReplay))
    return hear_locator(body, counter, sender, now);
  if (rejection) return rejection;
  if (header.kind == DatagramKind::kKeyNote) return hear_key_note(body, now);
  if (header.kind == DatagramKind::kLocator) return Rejection::kMalformed;
  auto message = decode_control_message(body);
  if (!message) return Rejection::kMalformed;

  if (message->status.leaving) {
    // Over a link that is cut one way, a neighbour that still runs says goodbye too.
    const bool has_given_up = message->status.link_status >= raw(LinkStatus::kSuspect);
    const LinkCause told = has_given_up ? LinkCause::kNeighborGaveUp : LinkCause::kNeighborLeft;
    close_session(damping_.has_fallen_silent(now) ? LinkCause::kSilence : told, now);
    return std::nullopt;
  }
  session.confirm.reset();
  if (header.kind == DatagramKind::kPulse)
    session.pulses.note_pulse(counter, context_.pulse_arrived, lateness());
  message->status.synced = message->status.synced || session.neighbor.synced;
  const bool is_bare = !message->has_items();
  const bool asks_for_beat = channel == Channel::kControl && is_bare && message->status.waiting &&
                             message->status.acknowledged == session.neighbor.acknowledged;
  session.owes_control_beat |= asks_for_beat;
  context_.ports_changed |=
      status() == LinkStatus::kLossy && message->status.drained != session.neighbor.drained;
  context_.ports_changed |= message->status.lateness != session.neighbor.lateness;
  if (status() >= LinkStatus::kUp) is_neighbor_prompt_ = message->status.lateness == 0;
  if (message->status.acknowledged != session.neighbor.acknowledged) session.awaited_since = now;
  session.neighbor = message->status;
  if (const Duration left = 1ms * session.neighbor.stops_within_ms; left > 0ms)
    session.neighbor_gone_by = std::min(session.neighbor_gone_by, now + left + kGoodbyeMargin);
  // Once its link is up it has heard what was remembered here, and speaks for itself.
  if (session.neighbor.synced && session.neighbor.link_status >= raw(LinkStatus::kUp))
    neighbor_had_drained_ = session.neighbor.drained;
  if (!session.synced) was_drained_ = session.neighbor.receiver_had_drained;
  // With items, a neighbour asks only for their acknowledgement. Without asking, they stand for a beat.
  const bool is_unawaited = !is_bare && !message->status.waiting;
  session.owes_beat |= is_bare && message->status.waiting;
  if (header.kind != DatagramKind::kPulse) session.heard_beside_pulses = now;
  if (now < session.heard_beside_pulses + kPulsesKeepSession) session.heard = now;
  session.flooder.on_status(message->status, context_.database, now);
  if (channel == Channel::kBeat || is_unawaited) session.flooder.on_neighbor_beat();

  for (const Summary& summary : message->summaries) {
    session.flooder.on_summary(summary, context_.database);
    std::copy_if(summary.entries.begin(), summary.entries.end(),
                 std::back_inserter(context_.own_in_summaries),
                 [&](const SummaryEntry& entry) { return entry.key.origin == context_.settings.id; });
  }
  if (channel == Channel::kControl && !is_bare) {
    note_load(counter, datagram.size(), now);
    session.owes_acknowledgement |= !is_unawaited;
  }
  context_.received_adverts = std::move(message->adverts);
  for (AdvertPiece& piece : message->pieces) {
    if (auto advert = session.pieces.add(std::move(piece)))
      context_.received_adverts.push_back(std::move(*advert));
  }
  return std::nullopt;
}

std::optional<Rejection> Adjacency::hear_key_note(ByteView body, Instant now) {
  const std::optional<KeyNote> note = decode_key_note(body);
  if (!note) return Rejection::kMalformed;
  if (!can_speak()) session_->heard = now;  // There are no beats yet.
  session_->confirm.reset();
  report_.counters.key_exchanges += session_->agreement.hear(*note, now);
  agree_keys(now);
  return std::nullopt;
}

std::optional<Rejection> Adjacency::hear_locator(ByteView body, std::uint64_t counter, const Endpoint& sender,
                                                 Instant now) {
  const PeerEndpoint::Outcome outcome = session_->peer_endpoint.hear(body, counter, sender, now);
  report_.counters.moves += outcome.has_moved;
  follow_neighbor();
  return outcome.rejection;
}

// Rule S12. The neighbour would otherwise wait for its session to fall silent.
void Adjacency::note_sighting(const DatagramHeader& locator, const Endpoint& sender, Instant now) {
  const Channel channel = kLocatedChannels.at((bare_counter(locator) - 1) % kLocatedChannels.size());
  sightings_.at(raw(channel)) = sender;
  if (channel == Channel::kControl) offer(now, sender);
}

void Adjacency::offer(Instant now, std::optional<Endpoint> to) {
  if (!carrier_ || (settings().roams && !to) || now < next_offer_) return;
  next_offer_ = now + context_.settings.timers.quiet_beat() / 2;
  send_hello(handshake_.offer(now), to);
}

void Adjacency::follow_neighbor() {
  const PeerEndpoint& peer_endpoint = session_->peer_endpoint;
  context_.ports_changed |= session_->channel.send_data_to(peer_endpoint.of(Channel::kData));
  context_.shell.follow(settings().number, peer_endpoint.of(Channel::kControl).value());
}

void Adjacency::send_locators() {
  if (!can_speak() || !session_->channel.remote().wants_locators) return;
  for (const Channel channel : kLocatedChannels) {
    context_.scratch.resize(kHeaderSize);
    append(context_.scratch, channel);
    session_->channel.seal(DatagramKind::kLocator, context_.scratch);
    send(channel, context_.scratch);
  }
}

// A silence may be a move, so locators are then sent and read at every quick beat.
bool Adjacency::seeks_roaming_end() const {
  return (settings().roams || session_->channel.remote().wants_locators) &&
         (is_coming_up() || session_->peer_endpoint.is_in_doubt() || status() == LinkStatus::kSuspect ||
          damping_.liveness() >= Liveness::kSilent);
}

void Adjacency::agree_keys(Instant now) {
  Session& session = *session_;
  if (!session.agreement.is_active()) return;
  const std::optional<KeyNote> note = session.agreement.advance(context_.settings.timers.rekey, now);
  context_.ports_changed |= session.channel.use(session.agreement.ciphers(now));
  if (!note) return;
  Bytes datagram(kHeaderSize);
  append_key_note(datagram, *note);
  session.channel.seal(DatagramKind::kKeyNote, datagram);
  // Repeats take both ports in turn, since one may be blocked (rule F8).
  send(session.agreement.repeats() % 2 == 0 ? Channel::kControl : Channel::kBeat, datagram);
}

void Adjacency::check_keys(Instant now) {
  Session& session = *session_;
  if (!session.agreement.is_active()) return;
  session.agreement.note_bytes_sent(
      context_.shell.link_stats(settings().number).events(LinkEvent::kBytesSent));
  show_digest(now);
  const Instant since = session.key_check.unanswered_since();
  if (since != kNever)
    send_hello(session.key_check.question(handshake_.offer(now), session.channel.remote()));
  session.lacks_common_keys = since <= session.heard - context_.settings.timers.dead - session.round_trip;
  if (session.lacks_common_keys)
    context_.shell.report(KeysUnanswered{settings().number, report_.neighbor, keys_.front().id});
}

// Rule S9. Other routers' TUN devices cannot read encrypted beats, so they learn from this whose session it
// is.
void Adjacency::show_digest(Instant now) {
  if (!session_->agreement.is_encrypted() || now < session_->show_digest_at) return;
  session_->show_digest_at = now + kShowDigestInterval;
  Hello hello = handshake_.offer(now);
  hello.sender.nonce = session_->channel.local().nonce;
  hello.echoed_nonce = session_->channel.remote().nonce;
  send_hello(hello);
}

void Adjacency::apply_encrypt_setting(Instant now) {
  if (!session_) return;
  session_->agreement.demand(settings().encrypt, now);
  agree_keys(now);
}

void Adjacency::note_load(std::uint64_t counter, std::size_t bytes, Instant now) {
  Session& session = *session_;
  if (session.unacknowledged_bytes > 0 && counter >= session.last_sent.acknowledged + kAcknowledgeEvery) {
    seal_and_send(Channel::kControl, begin_datagram(now));
  }
  session.loads_received.accept(counter);
  session.unacknowledged_bytes += bytes;
  session.status_due =
      session.status_due || !session.synced || session.unacknowledged_bytes >= kAcknowledgeAtOnceBytes;
}

void Adjacency::on_stored(AdvertKey key, AdvertVersion version, const Adjacency* source, Urgency urgency,
                          bool is_refresh) {
  if (!session_) return;
  if (source != nullptr && has_news_from(source->report_.neighbor)) urgency = Urgency::kAsBackup;
  session_->flooder.on_stored(key, version, urgency, is_refresh);
  if (key.holds_prefixes()) session_->flooder.hurry_labels(*context_.database.find(key));
  if (source == this) session_->flooder.on_neighbor_has(key);
}

bool Adjacency::has_news_from(RouterId source) {
  return report_.neighbor == source || context_.neighborhood.are_linked(source, report_.neighbor);
}

void Adjacency::set_carrier(bool present, Instant now) {
  if (present == carrier_) return;
  carrier_ = present;
  if (present) {
    next_offer_ = now;
  } else {
    close_session(LinkCause::kCarrierLost, now);
  }
}

void Adjacency::hear_verdict(const LaneStatus& verdict, Instant now) {
  if (!session_ || verdict.epoch != session_->channel.session()->epoch) return;
  const bool was_silent = damping_.liveness() >= Liveness::kSilent || status() == LinkStatus::kSuspect;
  const bool was_withdrawn = damping_.is_withdrawn();
  damping_.hear(verdict, now);
  context_.ports_changed |= damping_.is_withdrawn() != was_withdrawn;
  session_->findings.hear(verdict, now);
  if (was_silent && damping_.liveness() == Liveness::kAlive) session_->flooder.resend_unacknowledged();
}

void Adjacency::note_accusation(Instant now) {
  if (session_) session_->findings.note_accusation(now);
}

// A proof that is not believed is still advertised, so that all go on learning what such proofs are worth.
bool Adjacency::is_suspect(Instant now) {
  const FailureProof proof = session_->findings.proof(damping_.liveness());
  const bool was_suspect = status() == LinkStatus::kSuspect;
  if (was_suspect && (damping_.liveness() >= Liveness::kSilent || proof != FailureProof::kNone)) return true;
  const AdvertLink link{
      .port = settings().number, .far_end = {neighbor(), settings().neighbor_port}, .proof = proof};
  // Rule L13. Once the far end has raised the alarm there is no hurry, least of all where things stall.
  const auto back = damping_.liveness() >= Liveness::kSilent || proof != FailureProof::kNone
                        ? context_.database.listed_back(context_.settings.id, link)
                        : std::nullopt;
  const bool is_known = back && back->condition == LinkCondition::kSuspect;
  session_->findings.note_far_alarm(is_known && context_.trust.has_seen_stalls(now),
                                    now + context_.settings.timers.suspect);
  const bool becomes_so = damping_.is_withdrawn() || now >= end_of_hesitation() ||
                          (!is_known && context_.trust.believes(context_.settings.id, link, now));
  session_->proof = becomes_so ? proof : FailureProof::kNone;
  return becomes_so;
}

HealthReason Adjacency::reason() const {
  if (!session_) return HealthReason::kNone;
  if (session_->proof == FailureProof::kNone) return damping_.reason();
  return session_->proof == FailureProof::kCut ? HealthReason::kWitnessed : HealthReason::kNeighborLost;
}

// While either end is late, only the beats can tell that.
bool Adjacency::is_dead() const { return damping_.liveness() == Liveness::kDead && lateness() == 0ns; }

void Adjacency::reconfigure(const PortSettings& next, Instant now) {
  const bool has_new_far_end = next.neighbor_address != settings().neighbor_address ||
                               next.neighbor_port != settings().neighbor_port ||
                               (next.neighbor_id != settings().neighbor_id && !next.admits(report_.neighbor));
  if (has_new_far_end || next.outlet != settings().outlet || next.mtu != settings().mtu) leave(now);
  may_lead_elsewhere_ |= has_new_far_end;
  report_.settings = next;
  roll_keys(now);
  apply_encrypt_setting(now);
}

void Adjacency::restart_timers(Instant now) {
  if (session_) session_->heard = now;
}

void Adjacency::roll_keys(Instant now) {
  std::vector<SharedKey> keys = context_.settings.keys_of(settings());
  PLANTAIN_INVARIANT(!keys.empty());
  if (keys == keys_) return;
  keys_ = std::move(keys);
  if (!session_) return;
  session_->channel.roll_keys(keys_);
  session_->agreement.roll_keys(keys_);
  if (session_->agreement.is_active()) session_->key_check.begin(session_->channel.local(), now);
}

void Adjacency::leave(Instant now, LinkCause cause) {
  const LinkStatus told = cause == LinkCause::kSilence ? LinkStatus::kSuspect : LinkStatus::kDown;
  if (session_)
    seal_and_send(Channel::kControl, begin_datagram(now, {.leaving = true, .link_status = raw(told)}));
  close_session(cause, now);
}

void Adjacency::run_timers(Duration own_lateness, Instant now) {
  if (!session_) return;
  Session& session = *session_;
  if (now >= session.neighbor_gone_by) return close_session(LinkCause::kNeighborLeft, now);
  const Timers& timers = context_.settings.timers;
  session.heard = std::min(session.heard + own_lateness, now);
  session.heard_beside_pulses = std::min(session.heard_beside_pulses + own_lateness, now);
  // Rule S2. Any later, the neighbour might refuse the confirm.
  const Duration wanted = session.confirm ? std::min<Duration>(timers.dead, 2s) : timers.dead;
  // Rule F8. A neighbour with slower timers must be asked for a beat before it is given up.
  const Duration dead = std::max(wanted, std::min(timers.quiet_beat() * 5, 2 * Timers{}.quiet_beat()));
  const Duration patience = dead + session.round_trip + std::min(lateness(), timers.dead);
  LinkSession::Shared& workers = *session.channel.session()->shared;
  if (workers.beat_heard.load() != session.heard) workers.beat_heard = session.heard;
  const bool have_beats_stopped =
      now >= session.heard + patience && !may_be_crowded_out(session.heard, workers, timers, now);
  if (have_beats_stopped) return leave(now, can_speak() ? LinkCause::kSilence : LinkCause::kNoKeys);
  if (session.peer_endpoint.is_in_doubt()) {
    const Duration between_locators = std::max(timers.quiet_beat(), Timers{}.quiet_beat());
    const bool has_left = damping_.liveness() >= Liveness::kSilent;
    report_.counters.moves += session.peer_endpoint.settle(has_left ? 0ns : between_locators * 11 / 10, now);
    follow_neighbor();
  }
  session.agreement.excuse(own_lateness);
  if (session.agreement.exposed_since() <= now - 2 * (patience + session.round_trip))
    return leave(now, LinkCause::kNoKeys);
  await_first_answer(now);
  if (!can_speak()) return;
  session.flooder.on_beat(session.flooder.is_trusted(now) && misses_acknowledgement(now));
  report_.counters.retransmissions += session.flooder.expire(timers.beat, timers.quiet_beat(), now);
  if (damping_.loss_grade() > 0) session.flooder.distrust(now);
  if (session.synced || context_.overflow.is_on()) {
    session.flooder.compare_digests(context_.database, session.neighbor.database_digest, now);
  }
}

// Rule S5. Other routers drop packets for as long as the link is said to be coming up (rule T10), so a long
// one gets little more than the time in which its first answer is due.
void Adjacency::await_first_answer(Instant now) {
  if (status() != LinkStatus::kSyncing) return;
  if (damping_.liveness() != Liveness::kUnproven) {
    report_.cause = LinkCause::kNone;
    return;
  }
  Session& session = *session_;
  const Timers& timers = context_.settings.timers;
  // A roaming end's address comes by the data port too, so it is awaited only for so long.
  if (!can_speak() || (!can_carry_data() && now < since() + session.round_trip))
    session.first_answer_due = now + session.round_trip;
  if (session.confirm) session.first_answer_due = std::max(session.first_answer_due, now);
  const Instant overdue = session.first_answer_due + timers.quiet_beat() + lateness();
  if (!is_coming_up() || now < std::max(since() + timers.dead, overdue)) return;
  report_.cause = LinkCause::kDataBlocked;
  context_.shell.report(DataBlocked{settings().number, report_.neighbor,
                                    session.channel.session()->data_destination(0).endpoint});
}

bool Adjacency::is_resting(Instant now) const {
  if (!session_) return true;
  const Flooder& flooder = session_->flooder;
  return !(is_coming_up() || seeks_roaming_end() || is_waiting(now) || session_->owes_beat ||
           (flooder.waits_for_beats() && !flooder.is_trusted(now)));
}

// Rule S8. While no router has many prefixes there is no hurry, except for one that has just started and has
// no second neighbour.
bool Adjacency::knows_enough(Instant now) const {
  const bool is_new_leaf = !context_.has_joined && context_.settings.ports.size() == 1;
  const Timers& timers = context_.settings.timers;
  const Duration wait = context_.can_route_without_prefixes ? timers.quiet_beat() : timers.settling();
  return session_->synced || ((context_.can_route_without_prefixes || is_new_leaf) &&
                              session_->flooder.knows_all_links() && now >= since() + wait);
}

// Rule S5. Until the neighbour is synced too, T1 keeps the link unused, unless its earlier life listed it.
bool Adjacency::may_come_up(Instant now) {
  const Session& session = *session_;
  if (!knows_enough(now) || damping_.liveness() == Liveness::kUnproven || now < held_until_) return false;
  if (session.agreement.awaits_first_note()) return false;
  if (now < held_unless_known_until_ && !session.neighbor.same_wiring) return false;
  const AdvertLink link{settings().number, {report_.neighbor, settings().neighbor_port}};
  return session.neighbor.synced || session.neighbor.link_status >= raw(LinkStatus::kUp) ||
         !context_.database.listed_back(context_.settings.id, link);
}

// Rule L9. A steep rise wakes the neighbour, which is about to miss an answer. One step is within the margin.
void Adjacency::follow_workers() {
  const std::uint8_t step = lateness_step(context_.shell.workers_lateness());
  session_->status_due |= step > session_->lateness + 1;
  context_.ports_changed |= std::exchange(session_->lateness, step) != step;
  if (damping_.liveness() < Liveness::kSilent) session_->lateness_allowed_for = lateness();
}

Duration Adjacency::lateness() const {
  if (!session_) return {};
  const std::uint8_t step = std::max(session_->lateness, session_->neighbor.lateness);
  return std::min(lateness_of(step), 2 * context_.settings.timers.dead);
}

void Adjacency::update_status(Instant now) {
  if (!session_) return;
  follow_workers();
  // Only here have all verdicts been heard, and a late thread finds some that are already taken back. If only
  // this direction is cut, the goodbye may be the neighbour's only way to learn of it.
  if (is_dead()) return leave(now, can_speak() ? LinkCause::kSilence : LinkCause::kNoKeys);
  if (!session_->synced && session_->flooder.has_caught_up()) session_->synced = session_->status_due = true;
  if (status() == LinkStatus::kSyncing) {
    if (!may_come_up(now)) return;
    damping_.note_return(now, session_->round_trip);
    session_->status_due |= !session_->synced;
  }
  context_.ports_changed |= std::exchange(report_.loss_grade, damping_.loss_grade()) != damping_.loss_grade();
  context_.ports_changed |= std::exchange(is_held_, is_held_for_failure(now)) != is_held_for_failure(now);
  if (is_suspect(now)) {
    set_status(LinkStatus::kSuspect, LinkCause::kSilence, now);
  } else if (damping_.loss_grade() > 0) {
    set_status(LinkStatus::kLossy, LinkCause::kLoss, now);
  } else if (const LinkAdvice& advice = damping_.advice(); advice.remedy != Remedy::kNone) {
    const LinkCause other = is_held_down(now)  ? LinkCause::kHeldDown
                            : advice.had_grade ? LinkCause::kLoss
                                               : LinkCause::kOverflow;
    set_status(LinkStatus::kLossy, advice.has_shrunk ? LinkCause::kShrunk : other, now);
  } else if (is_held_) {
    set_status(LinkStatus::kLossy, LinkCause::kHeldDown, now);
  } else {
    set_status(LinkStatus::kUp, LinkCause::kNone, now);
  }
}

Instant Adjacency::next_wake() const {
  if (!session_) return kNever;
  return std::min({end_of_hesitation(), session_->end_of_gap, session_->agreement.next_wake()});
}

Instant Adjacency::end_of_hesitation() const {
  const bool hesitates = (status() == LinkStatus::kUp || status() == LinkStatus::kLossy) &&
                         damping_.liveness() >= Liveness::kSilent;
  if (!hesitates) return kNever;
  // Rule L9. A starved worker is slow to take its verdict back.
  const Instant since =
      damping_.silent_since() + std::max(lateness() - session_->lateness_allowed_for, Duration{});
  return std::clamp(session_->findings.far_alarm_until(), since + context_.hesitation,
                    since + kLongestFalseAlarm);
}

void Adjacency::set_status(LinkStatus next, LinkCause cause, Instant now) {
  if (next == LinkStatus::kLossy) report_.cause = cause;  // One cause can give way to another.
  if (next == status()) return;
  if (next == LinkStatus::kDown && status() >= LinkStatus::kUp) ++report_.counters.times_down;
  if (next > LinkStatus::kUp && status() == LinkStatus::kUp) ++report_.counters.times_costed_out;
  const LinkSession* link = session_ ? session_->channel.session().get() : nullptr;
  context_.shell.report(LinkChanged{settings().number, report_.neighbor, status(), next, cause,
                                    link != nullptr ? link->local_session ^ link->remote_session : 0,
                                    reason()});
  context_.ports_changed = true;
  report_.status = next;
  report_.cause = cause;
  report_.since = now;
}

void Adjacency::send_control(Instant now) {
  if (!session_) return offer(now);
  agree_keys(now);
  if (!can_speak()) return;
  if (session_->flooder.can_send(now)) send_loads(now);
  session_->end_of_gap = session_->flooder.end_of_gap(now);
  if (session_->status_due || session_->owes_control_beat) {
    seal_and_send(Channel::kControl, begin_datagram(now));
  } else if (session_->owes_acknowledgement) {
    seal_and_send(Channel::kBeat, begin_datagram(now));
  }
}

void Adjacency::send_loads(Instant now) {
  using enum Flooder::Manner;
  Flooder& flooder = session_->flooder;
  const Flooder::Manner manner = flooder.manner(context_.neighborhood.link_count(report_.neighbor), now);
  const Channel port =
      manner == kQuiet || flooder.avoids_control_port(now) ? Channel::kBeat : Channel::kControl;
  if (manner == kQuiet) session_->last_quiet_news = now;
  while (flooder.can_send(now)) {
    Bytes& datagram = begin_datagram(now, {.waiting = manner == kAwaited});
    const std::size_t limit =
        flooder.datagram_size(session_->channel.session()->datagram_capacity, now) - kTagSize;
    Flooder::Load load = flooder.fill(datagram, limit, context_.database, now);
    for (const AdvertKey key : load.adverts) {
      context_.shell.report(AdvertSent{settings().number, key, context_.database.find(key)->version()});
    }
    const std::uint64_t counter = session_->channel.seal(Channel::kControl, datagram);
    send(port, datagram);
    if (std::ranges::any_of(load.adverts, &AdvertKey::holds_prefixes)) {
      flooder.pace_prefixes(time_to_spare(datagram.size()), now);
      take_from_data(datagram.size(), now);
    }
    if (!flooder.awaits_acknowledgement()) session_->awaited_since = now;
    flooder.sent(std::move(load), manner, counter, datagram.size(), now);
  }
}

// Rule F9. Data that went on at its full pace beside prefixes would overrun the link, and that passes for the
// link's loss. A first table is not paced, and would leave it nothing.
void Adjacency::take_from_data(std::size_t bytes, Instant now) {
  if (settings().capacity_mbps <= 0 || status() < LinkStatus::kUp || !session_->neighbor.synced) return;
  Pacer(session_->channel.session()->shared->line_free_at)
      .spend(bytes + udp_overhead(settings().neighbor_address.address.family), terms().capacity, now);
}

// Rule F9. How long the link takes to carry a datagram of this size in the room that its data leaves. A
// neighbour that is not synced serves no customer, so its prefixes do not give way.
Duration Adjacency::time_to_spare(std::size_t bytes) const {
  const LinkStats stats = context_.shell.link_stats(settings().number);
  const double rate = stats.rate(settings().capacity_mbps);
  if (rate <= 0 || status() < LinkStatus::kUp || !session_->neighbor.synced) return {};
  const bool data_waits = stats.gauges(LinkGauge::kQueueMicroseconds) * 1us > kLongestQueueBesidePrefixes;
  const double used = data_waits ? rate : static_cast<double>(stats.gauges(LinkGauge::kSentBytesPerSecond));
  const double room = std::max(kFullestWithPrefixes * rate - used, kLeastShareForPrefixes * rate);
  const auto on_wire = static_cast<double>(bytes + udp_overhead(settings().neighbor_address.address.family));
  return std::min(std::chrono::duration_cast<Duration>(1s * on_wire / room), kLongestGap);
}

// For acknowledgements, or for any word from a neighbour whose beats have stopped.
bool Adjacency::is_waiting(Instant now) const {
  return session_->flooder.awaits_acknowledgement() || misses_beats(now);
}

bool Adjacency::misses_beats(Instant now) const {
  return now >= session_->heard + context_.settings.timers.quiet_beat() * 5 / 2 ||
         session_->heard >= session_->heard_beside_pulses + kRestingBeatIsMissed;
}

// News that was lost has not woken the neighbour, whose calm beats would be slow to show the loss.
bool Adjacency::misses_acknowledgement(Instant now) const {
  return session_->flooder.awaits_acknowledgement() && lateness() == 0ns &&
         now >= session_->awaited_since + session_->round_trip +
                    kBeatsToAcknowledge * context_.settings.timers.beat;
}

void Adjacency::look_for_pulse(Instant now) {
  if (session_) session_->pulses.set_measured(context_.measures_delays);
  if (session_ && session_->pulses.review(*session_->channel.session()->shared, now))
    context_.shell.check_link(settings().number);
}

bool Adjacency::sends_pulses(Instant now) const {
  if (status() != LinkStatus::kUp || !context_.shell.carries_pulses()) return false;
  const LinkSession& link = *session_->channel.session();
  return context_.settings.timers.quiet_beat() <= kPulseInterval &&
         session_->pulses.is_idle(*link.shared, now);
}

// Rule F8. The beat port may be all that is blocked, or the neighbour's timers may be slower than ours.
void Adjacency::ask_by_control_port(Instant now) {
  Session& session = *session_;
  if (!(misses_beats(now) || misses_acknowledgement(now)) || damping_.liveness() != Liveness::kAlive ||
      now < session.last_asked + context_.settings.timers.quiet_beat())
    return;
  session.last_asked = now;
  seal_and_send(Channel::kControl, begin_datagram(now));
}

// Rule F7. On a trusted link, digests and acknowledgements that nobody has asked for can wait.
bool Adjacency::has_status_to_tell(Instant now) const {
  const Session& session = *session_;
  Status status = own_status(now);
  bool asks = std::exchange(status.waiting, session.last_sent.waiting);
  if (session.flooder.is_trusted(now)) {
    asks = misses_beats(now) || misses_acknowledgement(now);
    status.database_digest = session.last_sent.database_digest;
    status.acknowledged = session.last_sent.acknowledged;
    status.acknowledged_bits = session.last_sent.acknowledged_bits;
  }
  return asks || session.owes_beat || status != session.last_sent;
}

void Adjacency::send_beat(bool is_quiet_beat, Instant now) {
  if (!session_) return;
  Session& session = *session_;
  const bool pulses = is_quiet_beat && sends_pulses(now);
  if (pulses) seal_and_send(Channel::kData, begin_datagram(now));
  if (session.confirm) send_hello(*session.confirm);
  if (is_quiet_beat) check_keys(now);
  if (is_quiet_beat || seeks_roaming_end()) send_locators();
  ask_by_control_port(now);
  const bool rests = pulses && session.pulses.hears_pulses();
  const bool is_due = is_quiet_beat && (!rests || now >= session.last_beat + kBetweenRestingBeats);
  const bool has_stand_in = session.last_quiet_news == now && session.flooder.is_trusted(now);
  if ((!is_due || has_stand_in) && !has_status_to_tell(now)) return;
  session.owes_beat = false;
  session.last_beat = now;
  seal_and_send(Channel::kBeat, begin_datagram(now));
}

Status Adjacency::own_status(Instant now) const {
  const Session& session = *session_;
  return {
      .synced = session.synced,
      .waiting = is_waiting(now),
      .same_wiring = session.same_wiring,
      .drained = settings().drained,
      .lateness = session.lateness,
      .link_status = raw(status()),
      .acknowledged = session.loads_received.highest(),
      .acknowledged_bits = session.loads_received.recent(),
      .database_digest = context_.database.digest(),
      .stops_within_ms = static_cast<std::uint16_t>(std::min<Duration>(context_.stops_within, 1min) / 1ms),
      .receiver_had_drained = neighbor_had_drained_ && !session.neighbor.synced};
}

Bytes& Adjacency::begin_datagram(Instant now, Status extra) {
  Session& session = *session_;
  session.last_sent = own_status(now);
  session.last_sent.leaving = extra.leaving;
  session.last_sent.link_status = std::max(session.last_sent.link_status, extra.link_status);
  if (std::exchange(session.owes_control_beat, false))
    session.last_sent.waiting = false;  // Or it would ask back.
  session.last_sent.waiting |= extra.waiting;
  session.status_due = session.owes_acknowledgement = false;
  session.unacknowledged_bytes = 0;
  context_.scratch.resize(kHeaderSize);
  append_status(context_.scratch, session.last_sent);
  return context_.scratch;
}

void Adjacency::seal_and_send(Channel channel, Bytes& datagram) {
  if (!can_speak()) return;
  session_->channel.seal(channel, datagram);
  send(channel, datagram);
}

void Adjacency::send(Channel channel, ByteView datagram, std::optional<Endpoint> to) {
  if (settings().roams && !to) to = session_->peer_endpoint.of(channel);
  ++report_.counters.datagrams_sent;
  report_.counters.bytes_sent += datagram.size();
  if (!settings().roams) return context_.shell.send(settings().number, channel, datagram);
  if (to) context_.shell.send_to(settings().number, channel, datagram, *to);
}

bool Adjacency::is_out_of_step() const {
  return session_ && session_->synced && session_->flooder.is_out_of_step(session_->heard);
}

bool Adjacency::is_back_up() const {
  return status() == LinkStatus::kUp &&
         (session_->same_wiring || session_->neighbor.same_wiring || report_.counters.times_costed_out > 0);
}

LinkTerms Adjacency::terms() const {
  const Timers& timers = context_.settings.timers;
  return {.session = can_carry_data() ? session_->channel.session() : nullptr,
          .can_send = status() >= LinkStatus::kUp,
          .capacity = settings().capacity_mbps > 0 ? settings().capacity_mbps * 1e6 / 8 : kUnpaced,
          .silence = {timers.suspect, timers.dead, lateness()},
          .probe = damping_.advice().probe,
          .neighbor_lateness = session_ ? lateness_of(session_->neighbor.lateness) : 0ns};
}

std::optional<AdvertLink> Adjacency::advertised() const {
  if (status() < LinkStatus::kUp || damping_.is_withdrawn()) return std::nullopt;
  LinkCondition condition = settings().drained ? LinkCondition::kDrained : LinkCondition::kClean;
  // There is one condition for a link, so either end's drain shows as one more degree of loss.
  const bool is_drained = settings().drained || session_->neighbor.drained;
  const LinkAdvice& advice = damping_.advice();
  if (advice.remedy == Remedy::kLastResort || (status() == LinkStatus::kLossy && is_held_))
    condition = lossy_condition(std::min(report_.loss_grade + (is_drained ? 1 : 0), kLossDegrees - 1));
  if (status() == LinkStatus::kSuspect) condition = LinkCondition::kSuspect;
  const std::uint32_t cost = std::max(settings().cost, advice.remedy == Remedy::kNone ? 0 : kDearerCost);
  return AdvertLink{
      settings().number, {report_.neighbor, settings().neighbor_port}, cost, condition, session_->proof};
}

PortReport Adjacency::report() const {
  PortReport report = report_;
  report.reason = reason();
  if (session_ && settings().roams) report.heard_at = session_->peer_endpoint.of(Channel::kControl);
  report.is_encrypted = session_ && session_->agreement.is_encrypted();
  if (session_ && session_->lacks_common_keys && report.cause == LinkCause::kNone)
    report.cause = LinkCause::kNoKeys;
  if (may_lead_elsewhere_) report.neighbor = RouterId::kNone;
  if (session_)
    report.neighbor_status = LinkStatus{std::min(session_->neighbor.link_status, raw(LinkStatus::kSuspect))};
  return report;
}

}  // namespace plantain
