#include "core/linkstate/adjacency.hpp"

#include <algorithm>
#include <utility>

namespace plantain {
namespace {

constexpr Duration kBusyMemory = 3s;
// Fast enough to clear a mended link well within the two seconds that recovery may take.
constexpr Duration kProbeSpacing = 312us;
constexpr std::int64_t kMaxProbesPerBeat = 160;
// Some beats are full size, or a link that drops only large datagrams would look healthy.
constexpr Duration kFullSizeBeatInterval = 240ms;
// A hub's neighbours take turns with them, or they would all fill its socket at once.
constexpr int kFullSizeBeatTurns = 16;
// Every fourth probe at the usual MTU; jumbo ones are rarer, or they would flood the socket.
constexpr std::size_t kPaddingPerProbe = 375;
// Less than this waits for the next beat to be acknowledged, which costs no datagram and no wake-up.
constexpr std::size_t kAcknowledgeAtOnceBytes = 2500;
// A status names only the last 64 datagrams, and one read of the socket can bring more.
constexpr std::uint64_t kAcknowledgeEvery = 32;
// Gaps that our own full socket made show up only as its queue drains.
constexpr Duration kOverloadMemory = 500ms;
// The beat socket of a router with more links has no room to spare for advertisements.
constexpr std::size_t kMostLinksForQuietNews = 32;

}  // namespace

Adjacency::Adjacency(PortContext& context, const PortSettings& settings, Instant now)
    : context_(context), report_{.settings = settings, .since = now} {
  draw_nonce();
}

void Adjacency::draw_nonce() {
  std::array<std::uint8_t, sizeof unused_nonce_> bytes{};
  context_.shell.fill_random(bytes);
  unused_nonce_ = load<std::uint64_t>(bytes.data());
}

// Rules S1 and S2. Only the echo of a nonce that no session has used changes anything, and any other
// hello is counted.
std::optional<Rejection> Adjacency::receive_hello(const Hello& hello, const Endpoint& sender, Instant now) {
  if (sender != settings().neighbor_address || hello.sender.port != settings().neighbor_port) {
    return Rejection::kUnknownSender;
  }
  if (hello.sender.nonce == unused_nonce_) return Rejection::kReplay;  // Our own, reflected.
  if (session_ && hello.sender.nonce == session_->channel.remote().nonce) return Rejection::kReplay;
  if (hello.stage == HelloStage::kOffer) {
    if (carrier_) send_hello(HelloStage::kAnswer, unused_nonce_, hello.sender.nonce);
    return Rejection::kUnprovenOffer;
  }
  if (!carrier_ || hello.echoed_nonce != unused_nonce_) return Rejection::kStaleSession;
  if (hello.sender.router == context_.settings.id) {
    context_.shell.report(DuplicateId{});
    return Rejection::kUnknownSender;
  }
  if (hello.stage == HelloStage::kAnswer) send_hello(HelloStage::kConfirm, unused_nonce_, hello.sender.nonce);
  open_session(hello, now);
  return std::nullopt;
}

void Adjacency::send_hello(HelloStage stage, std::uint64_t own_nonce, std::uint64_t echoed_nonce) {
  const Hello hello{.stage = stage,
                    .sender = {context_.settings.id, settings().number, own_nonce},
                    .to_port = settings().neighbor_port,
                    .echoed_nonce = echoed_nonce,
                    .mtu = settings().mtu};
  send(Channel::kControl, encode_hello(hello, context_.settings.keys.front()));
}

void Adjacency::open_session(const Hello& hello, Instant now) {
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

  const Endpoint& address = settings().neighbor_address;
  LinkSession link{
      .epoch = ++context_.last_epoch,
      .port = settings().number,
      .neighbor = hello.sender.router,
      .neighbor_port = hello.sender.port,
      .neighbor_address = address,
      .outlet = settings().outlet,
      .datagram_capacity = datagram_capacity(std::min(settings().mtu, hello.mtu), address.address.family)};
  const SessionEnd local{context_.settings.id, settings().number, unused_nonce_};
  session_ = std::make_unique<Session>(
      Session{SecureChannel(std::move(link), local, hello.sender, context_.settings.keys),
              Liveness(timers, now), Flooder(timers.beat)});
  session_->same_wiring = same_wiring;
  session_->next_full_size_beat =
      now + kFullSizeBeatInterval * (raw(hello.sender.port) % kFullSizeBeatTurns) / kFullSizeBeatTurns;
  draw_nonce();
  loss_.begin_session();
  set_status(LinkStatus::kSyncing, LinkCause::kNone, now);
}

void Adjacency::close_session(LinkCause cause, Instant now) {
  session_.reset();
  set_status(LinkStatus::kDown, cause, now);
}

std::optional<Rejection> Adjacency::receive_sealed(const DatagramHeader& header, ByteView datagram,
                                                   Instant now) {
  if (!session_) return Rejection::kStaleSession;
  Session& session = *session_;
  const Channel channel = header.kind == DatagramKind::kBeat ? Channel::kBeat : Channel::kControl;
  const std::uint64_t highest_before = session.channel.received(channel).highest();
  if (const auto rejection = session.channel.open(header, datagram)) return rejection;
  auto message = decode_control_message(body_of(datagram));
  if (!message) return Rejection::kMalformed;

  if (message->status.leaving) {
    close_session(LinkCause::kNeighborLeft, now);
    return std::nullopt;
  }
  session.confirmed = true;
  message->status.synced = message->status.synced || session.neighbor.synced;
  session.neighbor = message->status;
  session.flooder.on_status(message->status, context_.database, now);
  hear(now);
  if (channel == Channel::kBeat && header.counter > highest_before) {
    session.flooder.on_neighbor_beat();
    session.liveness.hear_beat(context_.settings.timers, message->status.beat_interval,
                               header.counter == highest_before + 1, now);
  }

  for (const Summary& summary : message->summaries) {
    session.flooder.on_summary(summary, context_.database);
    std::copy_if(summary.entries.begin(), summary.entries.end(),
                 std::back_inserter(context_.own_in_summaries),
                 [&](const SummaryEntry& entry) { return entry.key.origin == context_.settings.id; });
  }
  if (channel == Channel::kControl && (!message->summaries.empty() || !message->adverts.empty())) {
    note_load(header.counter, datagram.size(), now);
  }
  context_.received_adverts = std::move(message->adverts);
  return std::nullopt;
}

void Adjacency::note_load(std::uint64_t counter, std::size_t bytes, Instant now) {
  Session& session = *session_;
  if (session.unacknowledged_bytes > 0 && counter >= session.acknowledged + kAcknowledgeEvery) {
    seal_and_send(Channel::kControl, begin_datagram(now));
  }
  session.loads_received.accept(counter);
  session.unacknowledged_bytes += bytes;
  session.status_due =
      session.status_due || !session.synced || session.unacknowledged_bytes >= kAcknowledgeAtOnceBytes;
}

void Adjacency::hear(Instant now) {
  if (session_->liveness.is_suspect()) session_->flooder.resend_unacknowledged();
  session_->liveness.hear(session_->neighbor.deaf, now);
}

void Adjacency::on_stored(AdvertKey key, AdvertVersion version, const Adjacency* source, Urgency urgency) {
  if (!session_) return;
  if (source != nullptr && has_news_from(source->report_.neighbor)) urgency = Urgency::kAsBackup;
  session_->flooder.on_stored(key, version, urgency);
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
    loss_.charge_flap(now);
    close_session(LinkCause::kCarrierLost, now);
  }
}

void Adjacency::hint_unreachable() {
  if (session_) session_->liveness.hint_unreachable();
}

bool Adjacency::note_accusation(RouterId router) {
  if (router != report_.neighbor || status() < LinkStatus::kUp || session_->liveness.is_suspect())
    return false;
  session_->liveness.accuse();
  return true;
}

void Adjacency::reconfigure(const PortSettings& next, Instant now) {
  if (next.neighbor_address != settings().neighbor_address || next.outlet != settings().outlet ||
      next.neighbor_port != settings().neighbor_port || next.mtu != settings().mtu) {
    leave(now);
  }
  report_.settings = next;
}

void Adjacency::roll_keys() {
  if (session_) session_->channel.roll_keys(context_.settings.keys);
}

void Adjacency::leave(Instant now, LinkCause cause) {
  if (session_) seal_and_send(Channel::kControl, begin_datagram(now, true));
  close_session(cause, now);
}

void Adjacency::judge(Duration own_lateness, Duration least_patience, Instant now) {
  if (!session_) return;
  Session& session = *session_;
  DataArrivals data = context_.shell.data_arrivals(settings().number);
  if (data.epoch != session.channel.session()->epoch) data = {};
  note_data(data, now);

  session.liveness.judge(context_.settings.timers, own_lateness, least_patience, now);
  // If only this direction is cut, the goodbye may be the neighbour's only way to learn of it.
  if (session.liveness.is_dead()) return leave(now, LinkCause::kSilence);
  measure_loss(data, now);
  session.flooder.on_beat();
  session.asks_for_probes = may_ask_for_probes(now);
  report_.counters.retransmissions += session.flooder.expire(session.liveness.beat_interval(), now);
  if (session.synced) {
    session.flooder.compare_digests(context_.database.digest(), session.neighbor.database_digest, now);
  }
}

void Adjacency::note_data(const DataArrivals& data, Instant now) {
  Session& session = *session_;
  if (std::exchange(session.data_accepted, data.accepted) >= data.accepted) return;
  hear(now);
  session.status_due = session.status_due || (now >= session.busy_until && !session.neighbor.busy);
  session.busy_until = now + kBusyMemory;
}

// Data in either direction speeds up both, since either end may be the one that stops.
Duration Adjacency::beat_interval(Instant now) const {
  const Timers& timers = context_.settings.timers;
  const bool brisk = now < session_->busy_until || session_->neighbor.busy ||
                     session_->neighbor.wants_probes || status() != LinkStatus::kUp || loss_.is_undecided();
  return brisk ? timers.beat : timers.quiet_beat();
}

bool Adjacency::is_quiet(Instant now) const {
  return !session_ ||
         std::min(beat_interval(now), session_->liveness.beat_interval()) > context_.settings.timers.beat;
}

void Adjacency::measure_loss(const DataArrivals& data, Instant now) {
  const std::uint64_t lost = loss_.sample(session_->channel.received(Channel::kBeat), data);
  if (lost == 0) return;
  const std::uint64_t drops = context_.shell.local_drops();
  if (std::exchange(context_.local_drops, drops) != drops) context_.overloaded_until = now + kOverloadMemory;
  if (now >= context_.overloaded_until) loss_.charge_loss(lost, now);
}

bool Adjacency::may_ask_for_probes(Instant now) {
  if (session_->liveness.is_suspect() || !loss_.wants_probes(now)) return false;
  if (context_.probes.take(loss_.is_lossy())) return true;
  loss_.go_without_probes(now);
  return false;
}

void Adjacency::update_status(Instant now) {
  if (!session_) return;
  Session& session = *session_;
  if (!session.synced && session.flooder.has_caught_up()) session.synced = session.status_due = true;
  if (!session.synced || !session.neighbor.synced || now < held_until_) return;
  if (now < held_unless_known_until_ && !session.neighbor.same_wiring) return;
  if (session.liveness.is_suspect() || (session.liveness.is_on_probation(now) && !loss_.is_lossy())) {
    const bool hinted = session.liveness.is_hinted();
    set_status(LinkStatus::kSuspect, hinted ? LinkCause::kUnreachableHint : LinkCause::kSilence, now);
  } else if (loss_.is_lossy()) {
    set_status(LinkStatus::kLossy, LinkCause::kLoss, now);
  } else {
    set_status(LinkStatus::kUp, LinkCause::kNone, now);
  }
}

void Adjacency::set_status(LinkStatus next, LinkCause cause, Instant now) {
  if (next == status()) return;
  if (next == LinkStatus::kDown && status() >= LinkStatus::kUp) ++report_.counters.times_down;
  if (next > LinkStatus::kUp && status() == LinkStatus::kUp) ++report_.counters.times_costed_out;
  const auto link = link_session();
  context_.shell.report(LinkChanged{settings().number, report_.neighbor, status(), next, cause,
                                    link ? link->local_session ^ link->remote_session : 0});
  context_.ports_changed = true;
  report_.status = next;
  report_.cause = cause;
  report_.since = now;
}

void Adjacency::send_control(Instant now) {
  if (!session_) {
    if (!carrier_ || now < next_offer_) return;
    next_offer_ = now + context_.settings.timers.quiet_beat();
    return send_hello(HelloStage::kOffer, unused_nonce_, 0);
  }
  Flooder& flooder = session_->flooder;
  const bool quietly = flooder.can_send() && flooder.can_send_quietly() &&
                       context_.neighborhood.link_count(report_.neighbor) <= kMostLinksForQuietNews;
  while (flooder.can_send()) {
    Bytes& datagram = begin_datagram(now);
    const std::size_t limit =
        flooder.datagram_size(session_->channel.session()->datagram_capacity, now) - kTagSize;
    Flooder::Load load = flooder.fill(datagram, limit, context_.database);
    for (const AdvertKey key : load.adverts) {
      context_.shell.report(AdvertSent{settings().number, key, context_.database.find(key)->version()});
    }
    const std::uint64_t counter = session_->channel.seal(Channel::kControl, datagram);
    send(quietly ? Channel::kBeat : Channel::kControl, datagram);
    flooder.sent(std::move(load), counter, datagram.size(), now);
  }
  if (session_->status_due) seal_and_send(Channel::kControl, begin_datagram(now));
}

void Adjacency::send_beat(Instant now, Instant next_chance) {
  if (!session_) return;
  Session& session = *session_;
  const Duration interval = beat_interval(now);
  const Duration beat = context_.settings.timers.beat;
  if (interval > beat && next_chance <= session.next_beat + beat / 2) return;
  session.next_beat = now + interval;
  if (!session.confirmed) {
    send_hello(HelloStage::kConfirm, session.channel.local().nonce, session.channel.remote().nonce);
  }
  const bool probing = session.neighbor.wants_probes && !session.liveness.is_suspect();
  const std::int64_t count = probing ? std::min(interval / kProbeSpacing, kMaxProbesPerBeat) : 1;
  const std::size_t capacity = session.channel.session()->datagram_capacity;
  const auto probes_per_full_size = static_cast<std::int64_t>(capacity / kPaddingPerProbe + 1);
  for (std::int64_t i = 0; i < count; ++i) {
    Bytes& datagram = begin_datagram(now);
    if (i % probes_per_full_size == 1 || now >= session.next_full_size_beat) {
      session.next_full_size_beat = now + kFullSizeBeatInterval;
      append_padding(datagram, capacity - kTagSize);
    }
    seal_and_send(Channel::kBeat, datagram);
  }
}

Bytes& Adjacency::begin_datagram(Instant now, bool leaving) {
  Session& session = *session_;
  const ReplayWindow& received = session.loads_received;
  context_.scratch.resize(kHeaderSize);
  append_status(context_.scratch,
                {.synced = session.synced,
                 .deaf = session.liveness.is_deaf(),
                 .wants_probes = session.asks_for_probes,
                 .leaving = leaving,
                 .busy = now < session.busy_until,
                 .same_wiring = session.same_wiring,
                 .acknowledged = received.highest(),
                 .acknowledged_bits = received.recent(),
                 .database_digest = context_.database.digest(),
                 .beat_interval = std::chrono::ceil<std::chrono::milliseconds>(beat_interval(now))});
  session.status_due = false;
  session.unacknowledged_bytes = 0;
  session.acknowledged = received.highest();
  return context_.scratch;
}

void Adjacency::seal_and_send(Channel channel, Bytes& datagram) {
  session_->channel.seal(channel, datagram);
  send(channel, datagram);
}

void Adjacency::send(Channel channel, ByteView datagram) {
  ++report_.counters.datagrams_sent;
  report_.counters.bytes_sent += datagram.size();
  context_.shell.send(settings().number, channel, datagram);
}

bool Adjacency::is_back_up() const {
  return status() == LinkStatus::kUp &&
         (session_->same_wiring || session_->neighbor.same_wiring || report_.counters.times_costed_out > 0);
}

std::shared_ptr<const LinkSession> Adjacency::link_session() const {
  return session_ ? session_->channel.session() : nullptr;
}

std::optional<AdvertLink> Adjacency::advertised() const {
  if (status() < LinkStatus::kUp) return std::nullopt;
  LinkCondition condition = settings().drained ? LinkCondition::kDrained : LinkCondition::kClean;
  if (status() == LinkStatus::kLossy) condition = LinkCondition::kLossy;
  if (status() == LinkStatus::kSuspect) condition = LinkCondition::kSuspect;
  return AdvertLink{
      settings().number, {report_.neighbor, settings().neighbor_port}, settings().cost, condition};
}

PortReport Adjacency::report() const {
  PortReport report = report_;
  if (session_) report.round_trip = session_->flooder.shortest_round_trip();
  return report;
}

}  // namespace plantain
