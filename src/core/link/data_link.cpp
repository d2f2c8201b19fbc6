#include "core/link/data_link.hpp"

#include <cmath>

#include "core/link/arq/sealed_burst.hpp"

namespace plantain {
namespace {

// Between polls while answers are overdue; it grows with the silence.
constexpr Duration kShortestPollGap = 3ms;
constexpr Duration kLongestPollGap = 15ms;
// How often a link that has lost large datagrams, or only data, is tried with the like.
constexpr unsigned kReviewsPerTrial = 3;
// On a link as long as this, polls go among the data, since a lost datagram is found only by a later arrival.
constexpr Duration kLongRoundTrip = 50ms;
constexpr unsigned kReviewsPerTrim = 10;
constexpr std::array kClassesThatMayBeLimited{TrafficClass::kLowerEffort, TrafficClass::kAssured,
                                              TrafficClass::kExpedited};
constexpr int kMostUnheededReports = 3;
// So that a probe of a fast link does not hold up the worker.
constexpr int kMostProbesAtOnce = 256;
// That go over the link ahead of an indirect reply. One lost datagram must prove nothing.
constexpr int kSignsOfLife = 2;

bool has_sound_place(ByteView body, std::uint64_t counter) {
  if (body.size() < sizeof(DataPrefix)) return false;
  const auto [continued, offset, back, bytes] = piece_in(body);
  const bool is_long = bytes.size() + sizeof(DataPrefix) < body.size();
  return continued == 0 || (continued <= bytes.size() && offset >= sizeof(RecordHeader) &&
                            offset + continued <= (is_long ? kMaxFrameRecordSize : kMaxRecordSize) &&
                            back != 0 && back < counter);
}

// TCP slows down for a loss of under a tenth.
bool heeds_own_pace(const ClassQueue& queue, unsigned workers) {
  return queue.refused_lately * workers <= 0.1 * queue.own_pace * (kRefusalSpan / 1.0s);
}

}  // namespace

InboundStream& DataLink::stream_of(Lane& lane, TrafficClass traffic_class) {
  std::unique_ptr<InboundStream>& stream = lane.streams[raw(traffic_class)];
  if (!stream) stream = std::make_unique<InboundStream>(context_.socket_dropped);
  return *stream;
}

Instant DataLink::Lane::report_due() const {
  Instant due = owes_grant ? Instant{} : kNever;
  for (const auto& stream : streams) {
    if (stream) due = std::min(due, stream->report_due());
  }
  return due;
}

DataLink::DataLink(LinkContext& context, const LinkTerms& terms, LinkStats& stats, SendingLane lane)
    : context_(context),
      own_lane_(lane),
      stats_(stats),
      monitor_(*terms.session),
      queues_(context, *terms.session, lane.index),
      budget_(*terms.session, lane.count, context.now),
      bytes_at_review_(stats.events(LinkEvent::kBytesSent)),
      last_review_(context.now),
      health_({terms.session->port, terms.session->epoch, lane.index, lane.count}) {
  set_terms(terms);
  lane_of(lane.number);
}

void DataLink::set_terms(const LinkTerms& terms) {
  // Rule S12. What went to the old address cannot be answered, and the new way may be longer.
  if (session_ && session_->roaming_data_address != terms.session->roaming_data_address)
    monitor_.silence.postpone(context_.now + terms.silence.dead, Liveness::kSilent);
  if (std::exchange(session_, terms.session) != session_) keys_.use(*session_, context_.now);
  queues_.set_capacity(terms.capacity);
  // What has gathered was counted as sent, and less lateness would not cover its wait.
  if (terms.silence.lateness < lateness_ && queues_.is_neighbor_late() && !monitor_.is_quiet(context_.now))
    monitor_.silence.excuse(context_.now);
  queues_.set_neighbor_lateness(terms.neighbor_lateness);
  budget_.set_capacity(terms.capacity);
  monitor_.silence.set_limits(terms.silence);
  lateness_ = terms.silence.lateness;
  order_probe(terms.probe);
  due_ = {};
}

void DataLink::retire() {
  finished_at_ = context_.now + kLifetime;
  const std::uint64_t buffer_bytes = stats_.gauges(LinkGauge::kBufferBytes);
  stats_.gauges = {};
  stats_.gauges[LinkGauge::kBufferBytes].set(buffer_bytes);
  note_new_routes(true);
}

void DataLink::note_new_routes(bool avoid_this_link) {
  is_avoided_ = has_new_routes_ = avoid_this_link;
  if (!avoid_this_link) return;
  hand_over();  // At once, or later packets would pass those that never left.
  due_ = {};
}

// It comes to any worker. The one that asked is polling, and so soon looks.
void DataLink::note_turned_back(std::uint64_t stamp) {
  session_->shared->turned_back.store(stamp, std::memory_order_relaxed);
  due_ = {};
}

void DataLink::check() {
  due_ = {};
  // Rule F14. The pulse counts as a poll whose answer is overdue, so the link is found no later than by
  // polls.
  if (rest_.take_missed_pulse(*session_->shared))
    return monitor_.silence.note_sent(context_.now -
                                      (monitor_.silence.overdue_at(context_.now) - context_.now));
  indirect_prober_.note_check(context_.now);
  if (!monitor_.is_quiet(context_.now) && budget_.has_room_for_poll(context_.now))
    poll(queues_.of(TrafficClass::kDefault));
}

DataLink::Lane& DataLink::lane_of(unsigned number) {
  for (const auto& lane : lanes_) {
    if (lane->number == number) return *lane;
  }
  return *lanes_.emplace_back(new Lane{number});
}

bool DataLink::is_shed(const Record& record, std::uint8_t tos) {
  if (!is_shedding() || record.header.kind != RecordKind::kIpPacket) return false;
  return !grantee_.admits(ProtectedTraffic::kind_of(record.payload, tos), record.header.hops,
                          record.header.size + kTrailHopSize, context_.now);
}

// What is shed is no refusal of the link's, which may have room.
bool DataLink::may_join(ClassQueue& queue, Record& record, std::uint8_t tos) {
  if (is_shed(record, tos)) {
    ++context_.packets_shed;
    stats_.gauges[LinkGauge::kShedBytes].add(record.header.size);
    stats_.events[LinkEvent::kQueueDrops].add();
    due_ = {};
    return false;
  }
  const bool must_yield = queue.spares_small_flows &&
                          queue.large_flows.include(record.payload, context_.now) &&
                          queue.stream.queue_delay(context_.now) > Pie::target_for(kSlowestLink);
  if (!queue.is_guarded && !must_yield) return true;
  const bool is_sparse = queue.light_share.fits(
      queue.sparse_flows.include(record.payload, queue.stream.queue_delay(context_.now), context_.now),
      record.header.size, queue.stream.bundler().bytes_closed() - queue.stream.queued_bytes());
  const QueueVerdict verdict = must_yield || (is_sparse ? queue.is_closed : queue.is_overfull)
                                   ? QueueVerdict::kDrop
                                   : queue.pie.judge(queue.stream.queued_bytes() + queue.bytes_elsewhere,
                                                     (tos & kEcnBits) != 0, is_sparse);
  if (verdict == QueueVerdict::kMark) record.header.flags |= RecordHeader::kCongested;
  stats_.events[LinkEvent::kQueueMarks].add(verdict == QueueVerdict::kMark);
  stats_.events[LinkEvent::kQueueDrops].add(verdict == QueueVerdict::kDrop);
  const bool is_refused = verdict == QueueVerdict::kMark || verdict == QueueVerdict::kDrop;
  stats_.events[LinkEvent::kBytesRefused].add(is_refused ? record.header.size : 0);
  if (verdict == QueueVerdict::kDrop) {
    queue.bytes_refused += record.header.size;
    queue.refused_lately += record.header.size;
  }
  if (queue.traffic_class == TrafficClass::kExpedited)
    stats_.gauges[LinkGauge::kExpeditedRefusals].add(is_refused ? record.header.size : 0);
  if (queue.traffic_class == TrafficClass::kAssured)
    stats_.gauges[LinkGauge::kAssuredRefusals].add(is_refused ? record.header.size : 0);
  due_ = {};
  return verdict != QueueVerdict::kDrop;
}

DataLink::Admission DataLink::admit_data(const DatagramHeader& header, ByteView datagram) {
  const auto [drop, transmission, counter, body] = keys_.open(datagram, context_.opened_data, true);
  if (drop != DatagramDrop::kNone) return {drop};
  if (!has_sound_place(body, counter)) return {DatagramDrop::kMalformed};
  Lane& lane = lane_of(lane_in(header.kind));
  InboundStream& stream = stream_of(lane, class_in(header.kind));
  const std::uint64_t gap = stream.gap_before(counter);
  const std::optional<Duration> delay = stream.accept(counter, transmission, context_.arrived, context_.now);
  due_ = {};
  // Beyond a gap it is new, even if it is refused for lack of room for that gap.
  if (delay || gap > 0) monitor_.note_data(gap, context_.now);
  // So is the first that a fence refuses.
  if (delay || stream.gap_before(counter + 1) > 0) indirect_prober_.note_heard(context_.now);
  if (!delay) return {DatagramDrop::kReplayed};
  budget_.note_received(datagram.size());
  stats_.gauges[LinkGauge::kReceivedBytes].add(datagram.size());
  rest_.note_busy(*session_->shared, context_.now);
  lane.large_reports = 0;
  lane.grantor.note_read(body.size() - sizeof(DataPrefix));
  // Voice has a socket of its own.
  if (class_in(header.kind) != TrafficClass::kExpedited)
    lane.grantor.note_wait(context_.now - context_.arrived);
  Admission admission{
      .stream = &stream, .repair_delay = *delay, .ecn = heed_ecn(), .counter = counter, .body = body};
  if (transmission == Transmission::kRepair) {
    const Duration missed = std::max(stream.missed_by_polls(counter, context_.now), *delay);
    admission.unseen_delay =
        missed - *delay +
        indirect_prober_.silence_before(context_.now - missed - monitor_.longest_round_trip());
  }

  if (&lane != lanes_[0].get()) return admission;
  if (ClassQueue* queue = queues_.find(class_in(header.kind))) {
    const auto prefix = load<DataPrefix>(body.data());
    const std::uint64_t highest = queue->stream.widen(prefix.acknowledged);
    if (queue->stream.is_news(highest)) {
      take_answers(*queue, {Acknowledgement{.highest = highest, .arrival = prefix.arrival}}, false);
    }
  }
  return admission;
}

std::uint8_t DataLink::heed_ecn() {
  if (context_.ecn == 0) return 0;
  marks_.note_data(context_.ecn, context_.now);
  if (!is_ecn_signal(context_.ecn) || marks_.trusts_marks(context_.now)) return context_.ecn;
  stats_.events[LinkEvent::kMarksIgnored].add();
  return 0;
}

DatagramDrop DataLink::receive_report(const DatagramHeader& header, ByteView datagram, bool is_detoured) {
  const LinkKeys::Opened opened = keys_.open(datagram, context_.opened_report);
  if (opened.drop != DatagramDrop::kNone) return opened.drop;
  if (!context_.settings.owns(lane_in(header.kind))) {
    context_.shell.pass_on(datagram, is_detoured);
    return DatagramDrop::kNone;
  }
  Lane& lane = lane_of(lane_in(header.kind));
  // What goes round may have been sent by several ways.
  if (!lane.reports_received.accept(opened.counter))
    return is_detoured ? DatagramDrop::kNone : DatagramDrop::kReplayed;
  const std::optional<LinkReport> report = decode_link_report(opened.body);
  if (!report) return DatagramDrop::kMalformed;
  due_ = {};
  allow_for_held_answers();
  if (is_ecn_signal(context_.ecn)) note_forged_mark();
  const ClassReport& first = report->front();
  if (!is_detoured) {
    lane.last_direct_received = std::max(lane.last_direct_received, opened.counter);
    indirect_prober_.note_heard(context_.now);
    if (first.grant && &lane == lanes_[0].get()) grantee_.hear(*first.grant, context_.now);
  } else if (first.indirect_probe) {
    lane.indirect_probe = std::make_unique<LinkReport>(*report);
    return DatagramDrop::kNone;
  } else if (first.indirect_reply && &lane == lanes_[0].get()) {
    indirect_prober_.hear(*first.indirect_reply, monitor_.longest_round_trip(), context_.now);
  }

  for (std::size_t index = 0; index < kTrafficClasses; ++index) {
    const ClassReport& part = (*report)[index];
    const auto traffic_class = static_cast<TrafficClass>(index);
    if (part.is_overloaded && !is_detoured) note_neighbor_overloaded(part.is_behind);
    if (part.limits) stream_of(lane, traffic_class).apply(*part.limits);
    if (part.limits && is_detoured) {
      LinkReport answer;
      answer[index].acknowledgement = stream_of(lane, traffic_class).describe(context_.now);
      send_detoured(lane, answer);
    }
    if (part.poll && !is_detoured) stream_of(lane, traffic_class).note_poll(*part.poll, context_.now);
    ClassQueue* queue = queues_.find(traffic_class);
    if (part.acknowledgement && queue != nullptr && &lane == lanes_[0].get())
      take_answers(*queue, part, is_detoured);
    if (!part.acknowledgement || is_detoured) continue;
    monitor_.silence.note_sign_of_life(context_.now);
    budget_.note_answer(datagram.size() + overhead(), context_.now);
  }
  return DatagramDrop::kNone;
}

void DataLink::allow_for_held_answers() {
  monitor_.silence.expect_answers_from(budget_.answers_resume(), budget_.longest_wait_for_answer());
}

void DataLink::note_neighbor_overloaded(bool is_behind) {
  if (is_behind) overload_.note_behind(context_.now);
  monitor_.rate->note_busy_host(context_.now);
  monitor_.excuse_overload(context_.now + kOverloadLasts, liveness());
  // Any of them may be its socket's. One that is behind tells of its drops long before they are repaired.
  if (is_behind) monitor_.forgive_losses();
}

bool DataLink::is_neighbor_behind() const {
  return overload_.is_behind(context_.now) || grantee_.is_limited(context_.now);
}

// What came by another way says nothing of this link.
void DataLink::take_answers(ClassQueue& queue, const ClassReport& report, bool is_detoured) {
  const Instant now = context_.now;
  const Acknowledgement& ack = *report.acknowledgement;
  const bool was_sample_resolved = is_ecn_sample_resolved();
  OutboundStream::Progress progress = queue.stream.acknowledge(ack, monitor_.silence.round_trip(), now);
  if (!was_sample_resolved && is_ecn_sample_resolved() && ecn_.sample()->first > ack.fence)
    ecn_.note_sample_arrived();
  if (progress.has_found_lag) {
    monitor_.rate->lift_pace();
    monitor_.forgive_losses();
  }
  if (is_detoured) return;
  progress.delivery.header_bytes = progress.arrived * overhead();
  progress.delivery.report_bytes = std::exchange(report_bytes_, 0);
  // What a neighbour that is short of CPU delays or loses is no measure of the link. But lateness alone
  // loses nothing, and a link that does must have its rate found on any host.
  if (is_neighbor_behind() || (lateness_ > 0ns && !monitor_.rate->has_lately_lost_much(now)))
    monitor_.rate->note_busy_host(now);
  budget_.note_delivered(progress.delivery.bytes);
  stats_.gauges[LinkGauge::kDeliveredBytes].add(progress.delivery.bytes);
  const std::uint32_t only_late = queue.stream.note_duplicates(report.duplicates);
  progress.late += only_late;
  progress.delivery.overtaken += only_late;
  monitor_.note_progress(queue.traffic_class, progress, ack.arrival.held_microseconds * 1us, now);
  monitor_.note_dropped_there(queue.traffic_class, report.dropped_here);
  const bool is_default = queue.traffic_class == TrafficClass::kDefault;
  if (is_default && progress.answered) monitor_.silence.note_passed(*progress.answered);
  if (auto outcome = report.answer ? queue.stream.note_answer(*report.answer, ack) : std::nullopt) {
    if (probe_.is_ordered()) outcome->lost = 0;  // A train may have crowded them out.
    rest_.note_answer(now > monitor_.silence.overdue_at(outcome->sent));
    monitor_.note_poll(queue.traffic_class, *outcome, now);
    monitor_.rate->note_poll(queue.traffic_class, now - outcome->sent, now);
    if (is_default) monitor_.silence.note_passed(outcome->sent);
    const RateProbe::Outcome probed = queue.traffic_class == class_of_probes()
                                          ? probe_.note_answer(*report.answer, now)
                                          : RateProbe::Outcome::kOpen;
    const bool is_squeezed =
        !ordered_probe_.is_for_limited_class && probed_class_.which != TrafficClass::kDefault;
    if (probed == RateProbe::Outcome::kFailed) stats_.events[LinkEvent::kProbesFailed].add();
    if (probed == RateProbe::Outcome::kPassed && is_squeezed) {
      monitor_.rate->squeezed[raw(probed_class_.which)].forget();
      order_probe(ordered_probe_);
    } else if (probed == RateProbe::Outcome::kPassed) {
      stats_.events[LinkEvent::kProbesPassed].add();
      monitor_.rate->lift_pace();
    }
  }
  owes_limits_ |= !ack.gaps.empty() && queue.stream.limits().has_value();
}

Instant DataLink::advance() {
  const Instant now = context_.now;
  if (now < due_) return due_;
  std::array<Instant, kTrafficClasses> unanswered{};
  due_ = finished_at_;
  const auto next = [this](Instant at) { due_ = std::min(due_, at); };

  if (now < context_.overloaded_until) monitor_.excuse_overload(context_.overloaded_until, liveness());
  allow_for_held_answers();
  monitor_.silence.compare_notes(*session_->shared, now, liveness());
  queues_.for_each([&](ClassQueue& queue) { next(repair(queue, unanswered[raw(queue.traffic_class)])); });
  next(hand_over());
  if (!is_retired() && now >= next_review_) review();
  std::size_t buffer_bytes = 0;
  std::uint64_t admitted = 0;
  queues_.for_each([&](ClassQueue& queue) {
    buffer_bytes += queue.stream.buffer().bytes();
    admitted += queue.stream.bundler().bytes_closed();
  });
  report_buffers(buffer_bytes);
  if (is_retired()) return due_;
  stats_.gauges[LinkGauge::kUndeliveredBytes].set(admitted - stats_.gauges(LinkGauge::kDeliveredBytes));
  for (const auto& lane : lanes_) {
    if (const auto indirect_probe = std::exchange(lane->indirect_probe, nullptr))
      reply_to_probe(*lane, *indirect_probe);
  }
  next(probe());
  next(transmit(false));
  queues_.for_each(
      [&](ClassQueue& queue) { next(poll_if_overdue(queue, unanswered[raw(queue.traffic_class)])); });
  next(keep_watch());
  next(probe_indirectly());
  for (const auto& lane : lanes_) next(send_due_reports(*lane));

  const bool is_quiet = monitor_.is_quiet(now);
  stats_.events[LinkEvent::kQuietSpells].add(is_quiet && !std::exchange(was_quiet_, is_quiet));
  was_quiet_ = is_quiet;
  judge();
  next(monitor_.next_change(now));
  return due_;
}

void DataLink::judge() {
  const bool has_news = health_.weigh(monitor_.evidence(context_.now));
  LaneStatus verdict = health_.verdict();
  verdict.finding = indirect_prober_.finding(context_.now);
  if (std::exchange(finding_, verdict.finding) != verdict.finding || has_news) context_.shell.judge(verdict);
}

// Rule L11. Only a deaf neighbour takes up its fence, so a needless one harms no traffic.
Instant DataLink::probe_indirectly() {
  const Instant now = context_.now;
  Instant quiet_at = is_avoided_ ? kNever : monitor_.in_question_at(now);
  const bool may_be_slow = time_to_send(kUsualDatagram, budget_.rate()) > kAcknowledgementDelay;
  if (may_be_slow && !monitor_.silence.is_prompt())
    quiet_at = std::max(quiet_at, monitor_.silence.quiet_at());
  indirect_prober_.note_heard(session_->shared->heard.load(std::memory_order_relaxed));
  indirect_prober_.note_turned_back(session_->shared->turned_back.load(std::memory_order_relaxed));
  const auto poll_now = [&] {
    ClassQueue& queue = queues_.of(TrafficClass::kDefault);
    if (!monitor_.is_quiet(now) && budget_.has_room_for_poll(now)) poll(queue);
    return lanes_[0]->last_direct_sent;
  };
  if (const std::optional<IndirectProbe> indirect_probe =
          indirect_prober_.take_probe(quiet_at, poll_now, now)) {
    stats_.events[LinkEvent::kIndirectProbes].add();
    LinkReport report{{{.indirect_probe = indirect_probe}}};
    queues_.for_each([&](ClassQueue& queue) {
      if (queue.stream.has_unresolved()) report[raw(queue.traffic_class)].limits = queue.stream.offer_fence();
    });
    send_detoured(*lanes_[0], report,
                  {.needs_alternate_path = true,
                   .takes_several_ways = indirect_probe->is_repeated,
                   .indirect_probe = indirect_probe->stamp});
  }
  return indirect_prober_.next_change(quiet_at, now);
}

// If only the way here is cut, the signs arrive, and it is for this end to prove that.
void DataLink::reply_to_probe(Lane& lane, const LinkReport& asked) {
  const IndirectProbe indirect_probe = asked.front().indirect_probe.value_or(IndirectProbe{});
  for (int count = 0; count < kSignsOfLife; ++count) {
    LinkReport sign;
    send_report(lane, sign, kControlTos);
  }
  const IndirectReply indirect_reply = indirect_prober_.reply_to_probe(
      indirect_probe, lane.last_direct_received, monitor_.longest_round_trip(), context_.now);
  LinkReport answer{{{.indirect_reply = indirect_reply}}};
  const bool takes_up_fence = indirect_reply.is_deaf && indirect_prober_.may_take_up_fence(context_.now);
  for (std::size_t index = 0; index < kTrafficClasses && takes_up_fence; ++index) {
    if (const auto& limits = asked[index].limits) {
      InboundStream& stream = stream_of(lane, static_cast<TrafficClass>(index));
      stream.apply(*limits);
      answer[index].acknowledgement = stream.describe(context_.now);
    }
  }
  send_detoured(lane, answer,
                {.needs_alternate_path = true, .takes_several_ways = indirect_probe.is_repeated});
  if (!indirect_reply.is_deaf) return;
  const Instant due = due_;
  check();
  due_ = due;  // The rest of this round sees to it.
}

Instant DataLink::repair(ClassQueue& queue, Instant& unanswered) {
  const Duration lifetime = is_finished() ? 0ns : kLifetime + 2 * monitor_.silence.round_trip();
  const bool keeps_secrets = keys_.is_secret(queue.stream.buffer().oldest_begun());
  const OutboundStream::Review review =
      queue.stream.review(monitor_.loss_wait(), budget_.between_own_answers(), lifetime,
                          !overload_.is_swamped(context_.now), context_.now);
  if (review.has_lost_again) monitor_.note_lost_repair();
  // A specimen may outlast the link's encryption.
  if (review.has_lost_again && keeps_secrets) std::ranges::fill(queue.stream.specimen(), 0);
  unanswered = review.unanswered;
  // Rule L2. Some underlays drop what is too large without a word. Its records are cut again, smaller.
  if (review.is_too_large) {
    stats_.events[LinkEvent::kSizeReductions].add(!queue.stream.bundler().is_kept_small());
    ++session_->shared->size_findings;
    queue.stream.fence();
    queue.stream.take_back_queued(context_.now);
    queue.stream.bundler().keep_small(true);
    monitor_.rate->note_busy_host(context_.now);  // Those losses said nothing of the rate.
  }
  stats_.events[LinkEvent::kBurstReductions].add(review.drops_bursts);
  heed_size_findings(queue);
  return review.next;
}

// Rule L8. What never left is taken back at once. The rest waits for the neighbour to say what it refuses.
Instant DataLink::hand_over() {
  const Instant now = context_.now;
  if (!is_retired() && !(is_avoided_ && (monitor_.is_quiet(now) || finding_ == Finding::kCut))) return kNever;
  const bool reconsiders = std::exchange(has_new_routes_, false);
  LinkReport demand;
  bool awaits_answer = false;
  queues_.for_each([&](ClassQueue& queue) {
    queue.stream.fence();
    if (reconsiders) queue.stream.take_back_queued(now);
    if (!queue.stream.awaits_fence()) return;
    demand[raw(queue.traffic_class)].limits = queue.stream.limits();
    awaits_answer = true;
  });
  if (!awaits_answer) return kNever;
  if (now >= next_fence_) {
    send_detoured(*lanes_[0], demand);
    next_fence_ = now + kLongestPollGap;
  }
  return next_fence_;
}

// A quiet link gets only polls: what is kept back can still go another way, whatever becomes of the
// neighbour. But one with a backlog could not make up for the wait, so it goes on until it is silent.
Instant DataLink::transmit(bool closed_only) {
  const Instant now = context_.now;
  Lane& lane = *lanes_[0];
  const auto send = [&](ClassQueue& queue, double most_bytes, bool only_closed, std::size_t& wire_bytes) {
    const DatagramKind kind = data_kind(lane.number, queue.traffic_class);
    DataPrefix prefix;
    SealedBurst sealed(keys_, context_.sealed_burst);
    InboundStream* returning = lane.streams[raw(queue.traffic_class)].get();
    const auto seal = [&](std::uint64_t counter, const KeptDatagram& datagram) {
      // A repair is the same body again, or its counter would be a nonce used twice.
      if (datagram.attempts == 0) {
        if (returning != nullptr) std::exchange(returning, nullptr)->acknowledge_in(prefix, now);
        std::memcpy(datagram.bytes + kHeaderSize, &prefix, offsetof(DataPrefix, place));
      }
      if (datagram.attempts == 1) note_first_repair(queue.traffic_class, counter);
      sealed.add(kind, counter, datagram.view(), datagram.begun,
                 datagram.attempts > 0 ? Transmission::kRepair : Transmission::kFirst);
    };
    const OutboundStream::Burst burst = queue.stream.take_burst(most_bytes, only_closed, now, seal);
    stats_.events[LinkEvent::kDatagramsSent].add(burst.count);
    stats_.events[LinkEvent::kRepairs].add(burst.is_repair ? burst.count : 0);
    monitor_.note_sent(queue.traffic_class, now);
    rest_.note_busy(*session_->shared, now);
    const std::uint8_t tos = outer_tos(queue.traffic_class) | ecn_for(queue, burst);
    std::size_t bytes = 0;
    queue.stream.for_each_part(burst, lateness_ > 0ns, now, [&](ByteView part, std::size_t count) {
      bytes += emit(sealed.take(part.size()), count, burst.segment_size, tos, burst.strand);
    });
    queue.stream.note_odometer(burst, monitor_.rate->note_sent(bytes, queue.traffic_class), overhead());
    wire_bytes += bytes;
  };
  const bool holds_back =
      monitor_.is_quiet(now) && (is_avoided_ || monitor_.loss().has_lost ||
                                 now >= monitor_.silence.suspect_at() || !queues_.waits_for_capacity());
  const std::optional<Instant> gathers_until =
      holds_back || closed_only ? std::nullopt : queues_.gathers_until();
  // The wait comes out of the lateness, so a failure is found no later for it.
  if (gathers_until) monitor_.silence.note_sent(now);
  const Instant next = holds_back || gathers_until ? kNever : queues_.drain(closed_only, send);
  if (next != kNever) context_.last_paced = now;
  queues_.guard(now >= monitor_.silence.suspect_at(), overload_.is_swamped(context_.now));
  return gathers_until.value_or(next);
}

// The arrival of a sample is noted at once, so any other that is resolved was given up or taken back.
bool DataLink::is_ecn_sample_resolved() const {
  const auto& sample = ecn_.sample();
  if (!sample) return false;
  const SendBuffer& kept = queues_.find(sample->traffic_class)->stream.buffer();
  return sample->first < kept.first() || kept[sample->first].is_resolved();
}

// Rule L10. A repair is never ECN-capable, as in TCP (RFC 3168, 6.1.5).
std::uint8_t DataLink::ecn_for(const ClassQueue& queue, const OutboundStream::Burst& burst) {
  if (burst.ecn == 0 || burst.is_repair) return 0;
  if (is_ecn_sample_resolved()) note_loss_to_ecn(ecn_.sample()->traffic_class, ecn_.sample()->first);
  const EcnDropDetector::Sample whole{{burst.first, burst.first + burst.count - 1}, queue.traffic_class};
  return ecn_.admits(whole, context_.now) ? burst.ecn : 0;
}

// A loss counts when its repair leaves, since only then can the neighbour say that it was none.
void DataLink::note_first_repair(TrafficClass traffic_class, std::uint64_t counter) {
  monitor_.reordering.note_lost(1);
  if (!note_loss_to_ecn(traffic_class, counter)) monitor_.note_losses(traffic_class, 1, context_.now);
}

// Returns whether ECN is to blame.
bool DataLink::note_loss_to_ecn(TrafficClass traffic_class, std::uint64_t counter) {
  const EcnDropDetector::Blame blame = ecn_.note_lost(traffic_class, counter, context_.now);
  if (blame == EcnDropDetector::Blame::kEcnFromNowOn) {
    stats_.events[LinkEvent::kEcnFailures].add();
    monitor_.forgive_losses();
  }
  return blame != EcnDropDetector::Blame::kLink;
}

// Nothing is sent again on a timeout alone: a neighbour that is merely late would get everything twice.
Instant DataLink::poll_if_overdue(ClassQueue& queue, Instant unanswered) {
  const Instant now = context_.now;
  const bool is_wanted = queue.stream.awaits_fence() ||
                         (queue.traffic_class == TrafficClass::kDefault && monitor_.is_quiet(now));
  const Instant overdue = std::min(is_wanted ? now : kNever,
                                   unanswered == kNever ? kNever : monitor_.silence.overdue_at(unanswered));
  if (now < overdue) return overdue;
  const Duration waited = now - std::min(overdue, monitor_.silence.quiet_at());
  // Only polls go into a burst of loss, which may end only after a number of datagrams.
  const bool holds_up_data =
      monitor_.is_quiet(now) && queue.stream.has_work(false) && monitor_.loss().has_lost;
  const Duration gap = waited > kLifetime
                           ? kReviewInterval
                           : std::clamp(holds_up_data ? 0ns : waited / 20, kShortestPollGap, kLongestPollGap);
  if (now < queue.stream.last_poll() + gap) return queue.stream.last_poll() + gap;
  if (const Instant turn = budget_.book_poll(queue.poll_turn, holds_up_data, now); now < turn) return turn;
  poll(queue);
  return now + gap;
}

// Rule F14. Returns when the link must next be polled or reviewed.
Instant DataLink::keep_watch() {
  const Instant now = context_.now;
  if (monitor_.loss().idle_poll_gap() < kReviewInterval || probe_.is_ordered() ||
      liveness() >= Liveness::kSilent)
    rest_.note_busy(*session_->shared, now);
  if (liveness() == Liveness::kUnproven || !rest_.rests(*session_->shared, now))
    return std::min(poll_if_idle(), next_review_);
  // A neighbour that polls may have missed our pulse.
  if (lanes_[0]->report_due() <= now || now >= monitor_.last_answer() + LinkRest::kLength * 3 / 4)
    poll_if_idle();
  return next_turn(LinkRest::kLength);
}

// Waking is most of what an idle link costs. So a poll leaves a little early if the worker is awake, and much
// earlier if a report is due anyway.
Instant DataLink::poll_if_idle() {
  const Instant now = context_.now;
  if (monitor_.is_quiet(now)) return kNever;
  const Duration gap = std::max(monitor_.loss().idle_poll_gap(), budget_.shortest_idle_gap());
  // Beside a late end the answers are always old. Data asks for one too, and costs it no report of its own.
  // But a worker whose socket may drop answers needs more of them.
  const bool relies_on_data = lateness_ > 0ns && now >= context_.overloaded_until;
  const Instant last_asked = std::max(last_idle_poll_, relies_on_data ? queues_.last_sent() : Instant{});
  const Instant due = std::max(monitor_.last_answer() - monitor_.silence.round_trip(), last_asked) + gap;
  if (now < due - (lanes_[0]->report_due() <= now ? gap / 2 : gap / 8)) return due;
  last_idle_poll_ = now;
  poll(queues_.of(TrafficClass::kDefault));
  return now + gap;
}

// A verdict ends on the evidence of the traffic that suffered, and plain polls are not that.
void DataLink::try_again(ClassQueue& queue) {
  OutboundStream& stream = queue.stream;
  const bool is_due = reviews_ % kReviewsPerTrial == 0;
  const bool may_poll = budget_.has_room_for_poll(context_.now);
  if (may_poll && is_due && stream.bundler().is_kept_small()) {
    poll(queue, true);
    poll(queue);  // Its answer tells of the first.
  } else if (may_poll && stream.has_unresolved() && monitor_.silence.round_trip() > kLongRoundTrip &&
             context_.now >= stream.last_poll() + kReviewInterval / 2) {
    poll(queue);
  }
  if (monitor_.loss().grade == 0) {
    if (!monitor_.loss().has_lost) stream.specimen() = Bytes();
  } else if (!stream.specimen().empty() && stream.datagrams_kept() == 0) {
    send_specimen(queue);
  }
}

void DataLink::send_specimen(ClassQueue& queue) {
  std::atomic<Instant>& next = session_->shared->next_specimen;
  if (context_.now < next.load()) return;
  next = context_.now + kReviewInterval * kReviewsPerTrial - kReviewInterval / 2;
  queue.stream.buffer().expect_only_one();
  send_filler(queue, queue.stream.specimen());
}

void DataLink::order_probe(ProbeOrder order) {
  ordered_probe_ = order;
  const TrafficClass before = class_of_probes();
  // The class's pace ends some time after its traffic has left, and may be lifted even before.
  if (!order.is_for_limited_class) probed_class_ = {};
  if (order.is_for_limited_class && probed_class_.pace == 0) probed_class_ = monitor_.rate->last_limited();
  for (const TrafficClass each : kClassesThatMayBeLimited) {
    const double pace = order.is_for_limited_class ? monitor_.rate->paces().own[raw(each)] : kUnpaced;
    if (pace != kUnpaced) probed_class_ = {each, pace};
  }
  if (order.rate > 0) order.rate += probed_class_.pace;
  for (const TrafficClass each : kClassesThatMayBeLimited) {
    const double squeezed = monitor_.rate->squeezed[raw(each)].rate();
    if (order.is_for_limited_class || squeezed == 0) continue;
    probed_class_.which = each;
    order.rate = std::min(order.rate, squeezed);
    order.known_rate = 0;
    break;
  }
  probe_.order(order);
  if (class_of_probes() != before) probe_.start_afresh();
}

TrafficClass DataLink::class_of_probes() const {
  return probe_.is_comparison() ? TrafficClass::kDefault : probed_class_.which;
}

// Rule B6. It passes the pace, which is what is in question, and counts as no load.
Instant DataLink::probe() {
  const Instant now = context_.now;
  if (own_lane_.index != 0 || probe_.due() == kNever || monitor_.is_quiet(now)) return kNever;
  // An end that is short of CPU would fail the train, and read it in place of customers' packets.
  if (now < context_.overloaded_until || queues_.is_neighbor_late()) return kNever;
  Lane& lane = *lanes_[0];
  for (int count = 0; count < kMostProbesAtOnce && probe_.due() <= now; ++count) {
    LinkReport report;
    const Poll poll = queues_.of(class_of_probes()).stream.poll(now, true);
    report[raw(class_of_probes())].poll = poll;
    // No larger than data would be at that rate: a jumbo datagram alone can overflow a slow link's queue.
    const double size = std::max<double>(probe_.rate() * (1ms / 1.0s), kUsualDatagram);
    const ByteView datagram =
        seal_report(lane, report, std::min(static_cast<std::size_t>(size), queues_.datagram_size()));
    context_.shell.send(*session_, datagram, datagram.size(), outer_tos(class_of_probes()));
    probe_.note_sent(poll, datagram.size() + overhead(), now);
    monitor_.rate->note_pause();  // What data gets beside a train is not the link's rate.
  }
  return std::max(probe_.due(), now + 1ms);
}

// It is data like any other: one record that holds an empty report, padded with `filling`. Returns its size.
std::size_t DataLink::send_filler(ClassQueue& queue, Bytes filling) {
  constexpr std::size_t kLargestFiller = 3072;
  constexpr std::size_t kAround = sizeof(RecordHeader) + kTrailHopSize;
  const std::size_t most = std::min(kLargestFiller, queue.stream.bundler().room_in_a_datagram());
  filling.resize(std::clamp(filling.size(), kAround + kHeaderSize + 1 + kTagSize, most));
  const MutableByteView report =
      MutableByteView(filling).subspan(sizeof(RecordHeader), filling.size() - kAround);
  report[kHeaderSize] = 0;  // Ends the items.
  Lane& lane = *lanes_[0];
  keys_.seal(report_kind(lane.number), ++lane.reports_sent, report);
  Record record{{.size = static_cast<std::uint16_t>(sizeof(RecordHeader) + report.size()),
                 .kind = RecordKind::kLinkReport,
                 .egress = session_->neighbor},
                {},
                report};
  record.address_to({session_->neighbor});
  send(queue, record, {context_.self, session_->port}, 0);
  return filling.size();
}

// It travels as its class does, so that it neither overtakes the data nor finds a way that the data lacks.
void DataLink::poll(ClassQueue& queue, bool full_size) {
  LinkReport report;
  report[raw(queue.traffic_class)] = {.poll = queue.stream.poll(context_.now, full_size),
                                      .limits = queue.stream.limits()};
  monitor_.note_sent(queue.traffic_class, context_.now);
  Lane& lane = *lanes_[0];
  // The link may not carry a full-size poll, so no answer depends on one.
  const bool answers = !full_size && lane.report_due() != kNever && budget_.has_room_for_report(context_.now);
  if (answers) add_answers(lane, report, context_.now);
  const std::size_t bytes = send_report(lane, report, outer_tos(queue.traffic_class), full_size);
  budget_.spend_on_poll(queue.poll_turn, answers ? ReportBudget::kPollBytes : bytes, context_.now);
  if (answers) budget_.spend_on_report(lane.turn, bytes - ReportBudget::kPollBytes, context_.now);
}

Instant DataLink::send_due_reports(Lane& lane) {
  const Instant due = lane.report_due();
  const bool sends_limits = &lane == lanes_[0].get() && owes_limits_;
  // Leaving a little early saves waking for it.
  if (!sends_limits && due > context_.now + kAcknowledgementDelay / 2) return due;
  if (const Instant turn = budget_.book_report(lane.turn, context_.now); context_.now < turn) return turn;
  LinkReport report;
  if (sends_limits) {
    owes_limits_ = false;
    queues_.for_each(
        [&](ClassQueue& queue) { report[raw(queue.traffic_class)].limits = queue.stream.limits(); });
  }
  add_answers(lane, report, context_.now);
  budget_.spend_on_report(lane.turn, send_report(lane, report, kControlTos), context_.now);
  return kNever;
}

// Those that the lane owes.
void DataLink::add_answers(Lane& lane, LinkReport& report, Instant now) {
  if (std::exchange(lane.owes_grant, false)) report[0].grant = lane.grantor.grant();
  // The underlay may drop large datagrams, and then the neighbour sends only polls until it gets a report.
  const RoomForGaps room_at_first =
      lane.large_reports >= kMostUnheededReports ? kRoomInASmallReport : RoomForGaps{};
  RoomForGaps room_for_gaps = room_at_first;
  for (std::size_t index = 0; index < kTrafficClasses; ++index) {
    InboundStream* stream = lane.streams[index].get();
    if (stream == nullptr || stream->report_due() == kNever) continue;
    ClassReport owed = stream->take_report(room_for_gaps, now);
    report[index].acknowledgement = std::move(owed.acknowledgement);
    report[index].answer = owed.answer;
    report[index].duplicates = owed.duplicates;
    report[index].dropped_here = owed.dropped_here;
  }
  lane.large_reports += room_at_first.bytes() - room_for_gaps.bytes() > kRoomInASmallReport.bytes() ? 1 : 0;
}

// Returns its bytes on the wire.
std::size_t DataLink::send_report(Lane& lane, LinkReport& report, std::uint8_t tos, bool full_size) {
  report[0].is_overloaded = context_.now < context_.overloaded_until;
  report[0].is_behind = context_.now < context_.behind_until;
  if (report[0].is_behind || lane.grantor.grant() > 0) report[0].grant = lane.grantor.grant();
  const ByteView datagram = seal_report(lane, report, full_size ? queues_.datagram_size() : 0);
  lane.last_direct_sent = lane.reports_sent;
  stats_.events[LinkEvent::kReportsSent].add();
  const std::size_t wire_bytes = emit(datagram, 1, datagram.size(), tos);
  queues_.charge(wire_bytes);
  report_bytes_ += wire_bytes;
  monitor_.rate->note_sent(wire_bytes);
  return wire_bytes;
}

void DataLink::send_detoured(Lane& lane, const LinkReport& report, DetouredReport order) {
  const ByteView datagram = seal_report(lane, report, 0);
  order.neighbor = session_->neighbor;
  order.datagram.assign(datagram.begin(), datagram.end());
  order.link = session_->port;
  context_.detoured.push_back(std::move(order));
}

MutableByteView DataLink::seal_report(Lane& lane, const LinkReport& report, std::size_t least_size) {
  Bytes& datagram = context_.scratch;
  datagram.resize(kHeaderSize);
  append_link_report(datagram, report);
  datagram.resize(std::max(datagram.size() + kTagSize, least_size));
  keys_.seal(report_kind(lane.number), ++lane.reports_sent, datagram);
  return datagram;
}

std::size_t DataLink::emit(ByteView datagrams, std::size_t count, std::size_t segment_size, std::uint8_t tos,
                           Strand strand) {
  const std::size_t wire_bytes = datagrams.size() + count * overhead();
  stats_.events[LinkEvent::kBytesSent].add(wire_bytes);
  context_.shell.send_by(strand, *session_, datagrams, segment_size, tos);
  return wire_bytes;
}

// The port's figure includes what its retired sessions still hold.
void DataLink::report_buffers(std::size_t bytes) {
  Counter& gauge = stats_.gauges[LinkGauge::kBufferBytes];
  gauge.set(stats_.gauges(LinkGauge::kBufferBytes) + bytes - std::exchange(buffer_bytes_, bytes));
}

// All of a worker's links are reviewed together, which costs one wake-up. Routers and workers take turns, or
// their polls would overflow a short queue together.
Instant DataLink::next_turn(Duration interval) const {
  const Duration phase =
      interval * (raw(context_.self) * 37 % 101) / 101 + interval * own_lane_.index / own_lane_.count;
  return context_.now + interval - (context_.now.time_since_epoch() + phase) % interval;
}

void DataLink::review() {
  const Instant now = context_.now;
  next_review_ = next_turn(kReviewInterval);
  ++reviews_;
  monitor_.review(own_lane_.count, now);
  queues_.review(budget_.rate(), monitor_.silence.is_strained(now), stats_.events(LinkEvent::kRepairs));
  const double learnt_rate = monitor_.rate->rate();
  if (learnt_rate > 0 || monitor_.rate->pace() != kUnpaced) rest_.note_busy(*session_->shared, now);
  budget_.review(monitor_.rate->pace(), learnt_rate > 0, now);
  for (const auto& lane : lanes_) {
    const bool had_limit = lane->grantor.grant() > 0;
    lane->grantor.review({now < context_.behind_until, context_.socket_dropped}, now);
    lane->owes_grant |= had_limit || lane->grantor.grant() > 0;
    for (const auto& stream : lane->streams) {
      if (!stream) continue;
      incomplete_ += stream->drop_hopeless_pieces();
      if (reviews_ % kReviewsPerTrim == 0) stream->trim();
    }
  }

  Instant oldest = now;
  queues_.for_each(
      [&](ClassQueue& queue) { oldest = std::min(oldest, queue.stream.buffer().oldest_begun()); });
  keys_.forget_unless_secret(oldest);

  Duration delay{};
  std::size_t queued = 0;
  std::size_t paced = 0;
  std::size_t paced_apart = 0;
  const bool is_paced = monitor_.rate->pace() != kUnpaced && !monitor_.is_quiet(now);
  queues_.for_each([&](ClassQueue& queue) {
    if (reviews_ % kReviewsPerTrim == 0) queue.stream.trim();
    queue.stream.sizes().review();
    if (!monitor_.is_quiet(now)) try_again(queue);
    delay = std::max(delay, queue.stream.queue_delay(now));
    queued += queue.stream.queued_bytes();
    // A limit on the default class is as good as one on the link.
    const bool is_usual = queue.traffic_class == TrafficClass::kDefault && !monitor_.is_quiet(now);
    if (queue.own_pace == kUnpaced ? is_paced : is_usual) paced += queue.stream.queued_bytes();
    queue.refused_lately *= std::exp(-((now - last_review_) / 1.0s) / (kRefusalSpan / 1.0s));
    if (queue.traffic_class != TrafficClass::kDefault) {
      const std::size_t index = raw(queue.traffic_class);
      const std::uint64_t offered = queue.stream.bundler().bytes_closed() + queue.bytes_refused;
      const bool waits = is_paced && queue.own_pace == kUnpaced && queue.stream.queue_delay(now) > kLongQueue;
      monitor_.rate->squeezed[index].note(offered - std::exchange(offered_at_review_[index], offered),
                                          now - last_review_, waits, probe_.is_ordered(), now);
    }
    // Transfers in a lighter class are meant to make do with what they get.
    const bool is_owed_more = queue.traffic_class == TrafficClass::kLowerEffort
                                  ? !heeds_own_pace(queue, own_lane_.count)
                                  : queue.traffic_class != TrafficClass::kDefault;
    if (queue.own_pace != kUnpaced && is_owed_more && !monitor_.is_quiet(now))
      paced_apart += queue.stream.queued_bytes();
  });
  if (const TrafficClass probed = probed_class_.which; own_lane_.index == 0 &&
                                                       probed != TrafficClass::kLowerEffort &&
                                                       monitor_.rate->squeezed[raw(probed)].is_stale(now)) {
    monitor_.rate->squeezed[raw(probed)].forget();
    order_probe(ordered_probe_);
  }
  const std::uint64_t bytes = stats_.events(LinkEvent::kBytesSent);
  const double seconds = std::max(now - std::exchange(last_review_, now), kReviewInterval / 2) / 1.0s;
  CounterSet<LinkGauge>& gauges = stats_.gauges;
  gauges[LinkGauge::kRoundTripMicroseconds].set(monitor_.silence.round_trip() / 1us);
  gauges[LinkGauge::kQueueMicroseconds].set(delay / 1us);
  gauges[LinkGauge::kLossPerMillion].set(std::llround(monitor_.loss_share() * 1e6));
  gauges[LinkGauge::kQueuedBytes].set(queued);
  gauges[LinkGauge::kPacedBytes].set(paced);
  gauges[LinkGauge::kClassPacedBytes].set(paced_apart);
  gauges[LinkGauge::kExpeditedBytes].set(offered_at_review_[raw(TrafficClass::kExpedited)]);
  gauges[LinkGauge::kAssuredBytes].set(offered_at_review_[raw(TrafficClass::kAssured)]);
  gauges[LinkGauge::kBusyHosts].set(monitor_.has_overloaded_end(now) || is_neighbor_behind() ||
                                    lateness_ > 0ns);
  gauges[LinkGauge::kSentBytesPerSecond].set(
      std::llround((bytes - std::exchange(bytes_at_review_, bytes)) / seconds));
  gauges[LinkGauge::kLearntBytesPerSecond].set(std::llround(learnt_rate));
  gauges[LinkGauge::kMixBytesPerSecond].set(std::llround(monitor_.rate->rate_of_mix()));
}

}  // namespace plantain
