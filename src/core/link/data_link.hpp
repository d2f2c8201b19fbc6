// One lane's end of one session. It sends data on that lane, and answers on every lane that it is given.
// The streams keep the datagrams, the queues pace them and the monitor judges; this class joins them to
// the wire.
#pragma once

#include "core/link/arq/inbound_stream.hpp"
#include "core/link/base/link_keys.hpp"
#include "core/link/health/ecn_validation.hpp"
#include "core/link/health/indirect_prober.hpp"
#include "core/link/health/link_monitor.hpp"
#include "core/link/health/link_rest.hpp"
#include "core/link/queue/grant.hpp"
#include "core/link/queue/link_queues.hpp"
#include "core/link/queue/overload_detector.hpp"
#include "core/link/rate/rate_probe.hpp"
#include "core/wire/replay_window.hpp"

namespace plantain {

class DataLink {
 public:
  // `terms` has a session. `stats` outlives this.
  DataLink(LinkContext& context, const LinkTerms& terms, LinkStats& stats, SendingLane lane);
  ~DataLink() { report_buffers(0); }

  // The session must keep its epoch.
  void set_terms(const LinkTerms& terms);
  // The session is over. What it holds is taken back, as far as the neighbour confirms (rule L8).
  void retire();
  bool is_finished() const { return context_.now >= finished_at_; }
  // Routes have changed. While they avoid this link and it is quiet, what it holds is taken back too.
  void note_new_routes(bool avoid_this_link);
  bool has_queued_for(absl::FunctionRef<bool(RouterId)> is_wanted) {
    bool is_found = false;
    queues_.for_each(
        [&](ClassQueue& queue) { is_found = is_found || queue.stream.has_queued_for(is_wanted); });
    return is_found;
  }
  // Finds out at once whether the neighbour still answers.
  void check();
  // These two are for another router's indirect probe, and for this one's (rule L12).
  bool has_lost_neighbor() const {
    return context_.now >= indirect_prober_.unheard_at(monitor_.in_question_at(context_.now));
  }
  void note_turned_back(std::uint64_t stamp);
  void limit_datagram_size(std::size_t size) { queues_.limit_datagram_size(size); }

  // Null if the queue has no room for the record. It may mark the record instead.
  ClassQueue* queue_for(Record& record, std::uint8_t tos) {
    ClassQueue& queue = queues_.of(class_of(tos));
    const bool is_judged = queue.is_guarded || queue.spares_small_flows || is_shedding();
    return is_judged && !may_join(queue, record, tos) ? nullptr : &queue;
  }
  // Rule P10. The queue that would take so many packets with no thought for each, if there is one.
  ClassQueue* queue_for_frame(std::uint8_t tos) {
    ClassQueue& queue = queues_.of(class_of(tos));
    const bool is_clear = (session_->capabilities & kTakesFrames) != 0 && !is_shedding() &&
                          queues_.takes_frames(queue, stats_.gauges(LinkGauge::kLossPerMillion) / 1e6);
    return is_clear ? &queue : nullptr;
  }
  // For a record that shares the fate of an earlier one, whatever room there is now.
  ClassQueue* queue_as_before(const Record& record, std::uint8_t tos, bool was_queued) {
    if (was_queued) return &queues_.of(class_of(tos));
    stats_.events[LinkEvent::kQueueDrops].add();
    stats_.events[LinkEvent::kBytesRefused].add(is_shedding() ? 0 : record.header.size);
    return nullptr;
  }
  void send(ClassQueue& queue, const Record& record, Address hop, std::uint8_t tos) {
    due_ = {};
    if (record.header.kind == RecordKind::kIpPacket) indirect_prober_.note_traffic(context_.now);
    heed_size_findings(queue);
    if (queue.stream.bundler().add(record, hop, tos & kEcnBits, context_.now)) transmit(true);
  }

  struct Admission {
    DatagramDrop drop{};
    InboundStream* stream = nullptr;  // With the datagram accepted, and still to be unpacked.
    Duration repair_delay{};
    std::uint8_t ecn = 0;  // The outer field, if it is to be heeded.
    std::uint64_t counter = 0;
    ByteView body;  // In plain text, until the worker admits more data.
    Duration unseen_delay{};
  };
  // Both take a datagram of this session. Data must be on a lane that this worker owns.
  Admission admit_data(const DatagramHeader& header, ByteView datagram);
  DatagramDrop receive_report(const DatagramHeader& header, ByteView datagram, bool is_detoured);
  // A mark has come on what left as Not-ECT.
  void note_forged_mark() { marks_.note_forged_mark(context_.now); }

  // Sends what is due and judges. Returns when to call again; it does nothing before then.
  Instant advance();
  // This thread has not run for a while, which is no news of a link that was silent before.
  void excuse_silence() {
    if (liveness() < Liveness::kSilent && finding_ != Finding::kCut) monitor_.silence.excuse(context_.now);
  }
  std::size_t take_incomplete() { return std::exchange(incomplete_, 0); }

  const LinkSession& session() const { return *session_; }
  unsigned lane() const { return own_lane_.number; }
  const LinkKeys& keys() const { return keys_; }

 private:
  struct Lane {
    Instant report_due() const;

    unsigned number = 0;
    std::array<std::unique_ptr<InboundStream>, kTrafficClasses> streams;
    ReplayWindow reports_received;
    std::uint64_t reports_sent = 0;
    std::uint64_t last_direct_sent = 0;  // Both are counters of reports over the link itself.
    std::uint64_t last_direct_received = 0;
    std::unique_ptr<LinkReport> indirect_probe;  // It is answered once all that came with it has been read.
    Turn turn;
    Grantor grantor;
    bool owes_grant = false;
    int large_reports = 0;  // Sent since the last data came.
  };

  Lane& lane_of(unsigned number);
  InboundStream& stream_of(Lane& lane, TrafficClass traffic_class);
  Liveness liveness() const { return health_.verdict().liveness; }
  std::uint8_t heed_ecn();
  std::uint8_t ecn_for(const ClassQueue& queue, const OutboundStream::Burst& burst);
  bool is_ecn_sample_resolved() const;
  bool note_loss_to_ecn(TrafficClass traffic_class, std::uint64_t counter);
  void note_first_repair(TrafficClass traffic_class, std::uint64_t counter);
  std::size_t overhead() const { return udp_overhead(session_->neighbor_address.address.family); }
  bool is_retired() const { return finished_at_ != kNever; }
  [[gnu::noinline]] bool may_join(ClassQueue& queue, Record& record, std::uint8_t tos);
  void allow_for_held_answers();
  void note_neighbor_overloaded(bool is_behind);
  bool is_shedding() const { return grantee_.is_limited(context_.now); }
  bool is_shed(const Record& record, std::uint8_t tos);
  bool is_neighbor_behind() const;
  // Finding a limit costs a packet, so one stream's finding serves all. It may be false, so each keeps to the
  // size that it sees pass, and ends that by its own poll.
  void heed_size_findings(ClassQueue& queue) {
    const std::uint32_t findings = session_->shared->size_findings.load(std::memory_order_relaxed);
    if (std::exchange(queue.size_findings, findings) == findings) return;
    queue.stream.bundler().close();
    queue.stream.bundler().keep_small(true, queue.stream.sizes().passes());
  }
  void take_answers(ClassQueue& queue, const ClassReport& report, bool is_detoured);

  [[gnu::noinline]] Instant transmit(bool closed_only);
  Instant repair(ClassQueue& queue, Instant& unanswered);
  Instant hand_over();
  Instant probe_indirectly();
  void reply_to_probe(Lane& lane, const LinkReport& asked);
  void judge();
  Instant poll_if_overdue(ClassQueue& queue, Instant unanswered);
  Instant keep_watch();
  Instant poll_if_idle();
  void try_again(ClassQueue& queue);
  void send_specimen(ClassQueue& queue);
  void order_probe(ProbeOrder order);
  TrafficClass class_of_probes() const;
  Instant probe();
  std::size_t send_filler(ClassQueue& queue, Bytes filling);
  void poll(ClassQueue& queue, bool full_size = false);
  Instant send_due_reports(Lane& lane);
  static void add_answers(Lane& lane, LinkReport& report, Instant now);
  std::size_t send_report(Lane& lane, LinkReport& report, std::uint8_t tos, bool full_size = false);
  void send_detoured(Lane& lane, const LinkReport& report, DetouredReport order = {});
  MutableByteView seal_report(Lane& lane, const LinkReport& report, std::size_t least_size);
  std::size_t emit(ByteView datagrams, std::size_t count, std::size_t segment_size, std::uint8_t tos,
                   Strand strand = Strand::kOwn);
  Instant next_turn(Duration interval) const;
  void review();
  void report_buffers(std::size_t bytes);

  LinkContext& context_;
  SendingLane own_lane_;
  LinkStats& stats_;
  std::shared_ptr<const LinkSession> session_;
  LinkKeys keys_;
  LinkMonitor monitor_;
  OverloadDetector overload_;
  Grantee grantee_;
  EcnDropDetector ecn_;
  EcnMarkValidator marks_;
  LinkQueues queues_;
  ReportBudget budget_;
  std::vector<std::unique_ptr<Lane>> lanes_;  // This worker's own comes first.

  ProbeOrder ordered_probe_;
  std::array<std::uint64_t, kTrafficClasses> offered_at_review_{};
  RateProbe probe_;
  ClassPace probed_class_;

  Duration lateness_{};
  Instant due_{};
  Instant next_review_{};
  Instant last_idle_poll_{};
  Instant next_fence_{};
  Instant finished_at_ = kNever;
  unsigned reviews_ = 0;
  std::uint64_t bytes_at_review_ = 0;
  Instant last_review_{};
  LinkRest rest_;
  std::size_t incomplete_ = 0;
  std::size_t report_bytes_ = 0;  // Sent since the last answer.
  std::size_t buffer_bytes_ = 0;  // As reported.
  LinkHealth health_;
  IndirectProber indirect_prober_;
  Finding finding_{};  // As reported.
  bool was_quiet_ = false;
  bool is_avoided_ = false;
  bool has_new_routes_ = false;
  bool owes_limits_ = false;
};

}  // namespace plantain
