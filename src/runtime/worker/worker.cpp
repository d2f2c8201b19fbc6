#include "runtime/worker/worker.hpp"

#include <poll.h>
#include <sys/prctl.h>

#include "common/base/thread_priority.hpp"
#include "core/link/base/link_constants.hpp"
#include "core/wire/datagram.hpp"
#include "runtime/udp/udp_underlay.hpp"
#include "runtime/worker/catch_up.hpp"
#include "runtime/worker/heap_trimmer.hpp"
#include "runtime/worker/idle_policy.hpp"
#include "runtime/worker/memory_watch.hpp"

namespace plantain {
namespace {

constexpr std::size_t kCoalescedBatch = 4;
constexpr std::size_t kPlainBatch = 32;
// While queues stay full, bundles are sent after this much has been read, full or not.
constexpr std::size_t kLongestRound = 2 << 20;
// Or after this long: a worker that is short of a core must still answer, or its links seem to have failed.
constexpr Duration kLongestReading = kAcknowledgementDelay;
constexpr Duration kLongestUnsent = 400us;
constexpr int kFullRound = 512 << 10;
// Roughly what a message costs its socket's buffer, beyond its own bytes.
constexpr std::size_t kMessageOverhead = 512;
// A worker that finds this much waiting is behind.
constexpr std::size_t kBacklog = 1 << 20;
// A paced link cannot make up for a long pause.
constexpr Duration kPacingMemory = 1s;
constexpr Duration kLongestSleep = kReviewInterval * 3 / 2;
// For a worker that has stalled. Links bear the loss of reports.
constexpr std::size_t kMostWaitingReports = 16 << 10;
constexpr int kWorkerNice = 5;

bool roams_on_some_link(const PortTable& ports) {
  return std::ranges::any_of(
      ports, [](const LinkTerms& terms) { return terms.session && terms.session->is_roaming_end; });
}

StrandUse strand_use(const DataPlaneSettings& settings) {
  if (settings.is_beside_igp) return StrandUse::kAlways;
  return is_loopback(settings.listen.address) ? StrandUse::kNone : StrandUse::kOverLag;
}

}  // namespace

Worker::Worker(const DataPlaneSettings& settings, unsigned index, const RewireWorker& rewire,
               WorkerMail& mail)
    : settings_(settings),
      wiring_(wire(index, rewire)),
      access_(settings, index, counters_),
      forwarder_({.links = {.worker = index, .workers = settings.workers, .strands = strand_use(settings)},
                  .observer = wiring_.observer.get(),
                  .legacy_routing = wiring_.legacy_routing},
                 *this),
      batch_(settings.udp_gro ? kCoalescedBatch : kPlainBatch, kLongestMessage, Senders::kIgnored),
      mail_(mail),
      tasks_(mail.tasks[index]),
      told_read_until_(mail.read_until[index]) {
  thread_ = std::thread([this, index] {
    if (index > 0) Authenticator::use_library_copy(index);
    run();
  });
}

WorkerWiring Worker::wire(unsigned index, const RewireWorker& rewire) {
  WorkerWiring wiring{std::make_unique<UdpUnderlay>(
      settings_, index, counters_,
      [this](PortNumber port, std::size_t size) { forwarder_.limit_segment_size(port, size); })};
  if (rewire) rewire(index, wiring);
  return wiring;
}

Worker::~Worker() {
  stopping_ = true;
  tasks_.ring();
  thread_.join();
}

void Worker::add_counters_to(DataPlaneCounters& total) const {
  total.forwarding.add(forwarder_.counters());
  total.io.add(counters_);
  for (std::size_t port = 1; port < kPortSlots; ++port) {
    if (const LinkFigures* figures = forwarder_.link_figures(PortNumber(port)))
      total.links[PortNumber(port)].add(*figures);
  }
  total.io[IoEvent::kSocketOverflow].add(wiring_.underlay->drops());
  total.io[IoEvent::kAccessOverflow].add(access_.drops());
}

void Worker::run() {
  const int routers_nice = thread_nice();
  set_up_thread("data", {.nice = kWorkerNice});
  CatchUp catch_up(routers_nice);
  ::prctl(PR_SET_TIMERSLACK, Duration(10us).count());
  BatchPacer pacer(settings_.batching, std::min(kFullRound, wiring_.underlay->receive_buffer_bytes() / 2));
  IdlePolicy idle(settings_.batching, settings_.workers);
  HeapTrimmer heap;
  MemoryWatch memory(settings_.workers);
  Instant wake = kNever;
  Instant now = Instant::clock::now();
  bool is_short_of_cpu = false;
  Sources ready{};
  while (!stopping_) {
    wait_for_work(wake, ready);
    round_bytes_ = 0;
    oldest_read_ = kNever;
    round_had_data_ = false;
    const Instant began = Instant::clock::now();
    ready[kTun] |= access_.has_read_tun_ahead();
    // A stall may have come after the poll.
    note_empty_inputs(ready, began - now > kLongestSleep ? now : began);
    if (!ready[kTun]) standing_[kTun].note_unstamped_read(false, began);  // Or rest would seem a stall.
    gate_.begin_round(is_short_of_cpu, packets_handled());
    const Instant last_read = began + kLongestReading + pacer.extra_reading();
    const Instant read_until = read_until_empty(ready, began, last_read);
    const bool is_in_time = ready == Sources{} || read_until < last_read;
    catch_up_forwarder(read_until);
    const bool is_behind = round_bytes_ >= kBacklog || !is_in_time;
    if (is_behind) look_for_overflow();
    told_read_until_.store(std::ranges::min(read_until_), std::memory_order_relaxed);
    const Instant next_look = forwarder_.advance();
    access_.flush(read_until);
    now = Instant::clock::now();
    catch_up.note_packets(now, pacer.foreseen_lateness() > 0ns, forwarder_.counters().passed_on.value(),
                          packets_handled());
    catch_up.note_round(now, is_behind && pacer.is_short_of_a_core(), pacer.bytes_per_second());
    pacer.allow_lateness(now > forwarder_.last_paced() + kPacingMemory);
    pacer.note_round(now, round_had_data_ ? round_bytes_ : 0);
    has_a_core_ = pacer.has_a_core();
    heap.note_round(forwarder_.counters(), is_short_of_cpu, now);
    memory.note_round(round_bytes_, forwarder_);
    const bool goes_on = idle.stays_awake(now, round_had_data_) || ready != Sources{};
    const Duration pause = goes_on ? 0ns : pacer.next_round(began, now) - now;
    const RoundEnd round{pacer.bytes_per_second(), pause};
    access_.end_round(round, gate_.is_rationing(now));
    const Instant next_send = wiring_.underlay->end_round(round);
    wake = goes_on ? now : std::min(next_look, next_send);
    // Only a missed round shows that the device's packets are old, or tells other workers that this one's
    // are.
    if (settings_.tun || settings_.workers > 1) wake = std::min(wake, now + kReviewInterval);
    is_short_of_cpu = pacer.is_starved() || std::ranges::any_of(backlogs_, &BacklogWatch::is_behind);
    const Duration late = is_short_of_cpu ? std::max(now - std::min(oldest_read_, began), pause) : 0ns;
    if (lateness_.note_round(now, std::max(late, pacer.foreseen_lateness()), std::max(wake, now + pause)))
      mail_.verdicts.ring();
    if (pause > 0ns) {
      counters_[IoEvent::kBatchWaits].add();
      if (pause_until(now + pause, pacer.may_be_woken(now))) pacer.note_woken(now);
    }
  }
}

// Returns whether something urgent has cut the pause short.
bool Worker::pause_until(Instant end, bool may_be_woken) {
  std::array<pollfd, 2> urgent{
      {{wiring_.underlay->descriptor(Inlet::kExpedited), POLLIN}, {tasks_.descriptor(), POLLIN}}};
  const timespec timeout = timeout_until(end, Instant::clock::now());
  return ::ppoll(urgent.data(), may_be_woken ? urgent.size() : 0, &timeout, nullptr) > 0;
}

// Adds to `ready`.
void Worker::wait_for_work(Instant due, Sources& ready) {
  std::array<pollfd, kSources> sources{{{wiring_.underlay->descriptor(Inlet::kExpedited), POLLIN},
                                        {wiring_.underlay->descriptor(Inlet::kOrdinary), POLLIN},
                                        {access_.descriptor(Access::Way::kPort), POLLIN},
                                        {access_.descriptor(Access::Way::kTun), POLLIN},
                                        {tasks_.descriptor(), POLLIN}}};
  const timespec timeout = due == kNever ? timespec{} : timeout_until(due, Instant::clock::now());
  ::ppoll(sources.data(), sources.size(), due == kNever ? nullptr : &timeout, nullptr);
  for (std::size_t source = 0; source < ready.size(); ++source) ready[source] |= sources[source].revents != 0;
}

// Or until the round is over. Returns the time then. Voice would wait for one long round to be noticed and
// another to be sent, so an edge that has any sends and looks round as it goes. That costs it smaller
// batches.
Instant Worker::read_until_empty(Sources& ready, Instant began, Instant last_read) {
  Instant now = began;
  for (Instant sent = began; ready != Sources{} && round_bytes_ < kLongestRound && now < last_read;) {
    if (has_a_core_ && access_.has_voice() && now >= sent + kLongestUnsent) {
      forwarder_.advance();
      access_.flush(now);
      wait_for_work(now, ready);
      sent = now = Instant::clock::now();
    }
    now = serve(ready, now);
  }
  return now;
}

// Reads the ready source whose turn it is, and clears it if it is now empty. Returns the time afterwards.
Instant Worker::serve(Sources& ready, Instant began) {
  const std::size_t source = turns_.next(ready).value_or(kTasks);
  if (source == kLinks || source == kExpedited) {
    ready[source] = read_links(source == kLinks ? Inlet::kOrdinary : Inlet::kExpedited);
  } else if (source == kTasks) {
    ready[source] = false;
    const std::vector<WorkerMail::Task> tasks = tasks_.take_all();
    catch_up_forwarder(began);
    for (const WorkerMail::Task& task : tasks) task(forwarder_);
  } else {
    ready[source] = read_access(source == kTun ? Access::Way::kTun : Access::Way::kPort, began);
  }
  const Instant now = Instant::clock::now();
  turns_.charge(source, now - began);
  return now;
}

// The table is taken after the read, so it is at least as new as any session that the datagrams name.
bool Worker::read_links(Inlet inlet) {
  const Source source = inlet == Inlet::kOrdinary ? kLinks : kExpedited;
  BacklogWatch& backlog = backlogs_[raw(inlet)];
  const Received received = wiring_.underlay->receive(inlet, batch_);
  const Instant now = Instant::clock::now();
  catch_up_forwarder(now);
  read_until_[source] = received.has_more ? now - received.waited : now;
  if (received.follows_drops) forwarder_.note_socket_drop();
  if (received.waited > kLateWait) forwarder_.note_overflow();
  if (backlog.note_read(received.waited, received.has_more, now)) forwarder_.note_behind();
  StandingWait& standing = standing_[source];
  standing.note_read(received.waited, received.has_more, now);
  forwarder_.set_standing_wait(standing.excess());
  for (const ReceivedMessage& message : received.messages) {
    round_bytes_ += message.bytes.size() + kMessageOverhead;
    round_had_data_ |= message.bytes.size() >= sizeof(DatagramHeader) &&
                       is_data(load<DatagramHeader>(message.bytes.data()).kind);
    const Duration waited =
        std::max(received.waited + (received.messages.back().arrival - message.arrival), Duration{});
    oldest_read_ = std::min(oldest_read_, now - waited);
    if (backlog.is_hopeless(waited)) {
      counters_[IoEvent::kStale].add();
      forwarder_.note_socket_drop();
      continue;
    }
    forwarder_.receive_burst(message.bytes, message.segment_size, message.tos, waited);
  }
  return received.has_more;
}

bool Worker::read_access(Access::Way way, Instant now) {
  catch_up_forwarder(now);
  const Source source = way == Access::Way::kTun ? kTun : kAccessPort;
  StandingWait& standing = standing_[source];
  forwarder_.set_standing_wait(standing.excess());
  const std::uint64_t shed = forwarder_.packets_shed();
  const Access::Read read = access_.read(way, batch_, now, [&](MutableByteView packets) {
    round_bytes_ += packets.size();
    // The device's figure is only a bound, which includes this worker's sleep.
    const bool may_be_fresh = way == Access::Way::kTun && access_.waited() <= kLongestSleep;
    const auto inject = access_.offers_frame() ? &Forwarder::inject_frame : &Forwarder::inject;
    (forwarder_.*inject)(packets, may_be_fresh ? 0ns : access_.waited(), access_.named());
  });
  round_bytes_ += read.messages * kMessageOverhead;
  read_until_[source] = read.has_more ? now - read.waited : now;
  round_had_data_ |= read.messages > 0;
  gate_.note_read(forwarder_.packets_shed() - shed, now);
  if (way == Access::Way::kPort) {
    gate_.note_wait(read.waited, read.has_more, now);
    standing.note_read(read.waited, read.has_more, now);
  } else {
    standing.note_unstamped_read(read.has_more, now);
  }
  return read.has_more && !gate_.is_closed();
}

std::uint64_t Worker::packets_handled() const {
  const ForwardCounters& counters = forwarder_.counters();
  return counters.passed_on.value() + counters.packets(PacketTotal::kDelivered) +
         counters.packets(PacketTotal::kAdmitted);
}

void Worker::note_empty_inputs(const Sources& ready, Instant when) {
  for (std::size_t source = 0; source < read_until_.size(); ++source) {
    if (!ready[source]) read_until_[source] = when;
  }
  if (!ready[kTun]) access_.note_tun_empty(when);
}

Instant Worker::all_read_until() const {
  Instant earliest = kNever;
  for (const std::atomic<Instant>& each : mail_.read_until) earliest = std::min(earliest, each.load());
  return earliest;
}

void Worker::look_for_overflow() {
  const std::uint64_t drops = wiring_.underlay->drops();
  if (std::exchange(socket_drops_, drops) == drops) return;
  forwarder_.note_overflow();
  for (BacklogWatch& backlog : backlogs_) backlog.note_overflow();
}

void Worker::catch_up_forwarder(Instant now) {
  forwarder_.set_time(now);
  if (const auto table = tables_.take()) {
    forwarder_.install(*table);
    access_.install(*table);
    wiring_.underlay->expect_mixed_lanes((*table)->ports && roams_on_some_link(*(*table)->ports));
  }
}

void Worker::send_by(Strand strand, const LinkSession& link, ByteView datagrams, std::size_t segment_size,
                     std::uint8_t tos) {
  wiring_.underlay->send({link.port, link.data_destination(tos), datagrams, segment_size,
                          link.roaming_data_address.has_value(), strand});
}

void Worker::pass_on(ByteView report, bool is_detoured) {
  const unsigned owner = lane_in(load<DatagramHeader>(report.data()).kind) % settings_.workers;
  if (mail_.tasks[owner].waiting() >= kMostWaitingReports) return counters_[IoEvent::kSocketOverflow].add();
  mail_.tasks[owner].put([bytes = Bytes(report.begin(), report.end()), is_detoured](Forwarder& forwarder) {
    forwarder.receive_report(bytes, is_detoured);
  });
}

}  // namespace plantain
