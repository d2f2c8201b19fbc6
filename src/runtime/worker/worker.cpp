#include "runtime/worker/worker.hpp"

#include "core/wire/datagram.hpp"
#include "runtime/udp/lane_separator.hpp"
#include "runtime/udp/udp_underlay.hpp"

namespace plantain {
namespace {

constexpr std::size_t kCoalescedBatch = 4;
constexpr std::size_t kPlainBatch = 32;
constexpr int kFullRound = 512 << 10;
// Roughly what a message costs its socket's buffer, beyond its own bytes.
constexpr std::size_t kMessageOverhead = 512;
// For a worker that has stalled. Links bear the loss of reports.
constexpr std::size_t kMostWaitingReports = 16 << 10;

Inlet inlet_of(Input input) { return input == Input::kLinks ? Inlet::kOrdinary : Inlet::kExpedited; }
Access::Way way_of(Input input) { return input == Input::kTun ? Access::Way::kTun : Access::Way::kPort; }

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
      access_(settings, index, access_counters_),
      forwarder_({.links = {.worker = index, .workers = settings.workers, .strands = strand_use(settings)},
                  .observer = wiring_.observer.get(),
                  .legacy_routing = wiring_.legacy_routing,
                  .pairs = &mail.pairs},
                 *this),
      batch_(settings.udp_gro ? kCoalescedBatch : kPlainBatch, kLongestMessage, Senders::kIgnored),
      memory_(settings.workers),
      mail_(mail),
      tasks_(mail.tasks[index]),
      told_read_until_(mail.read_until[index]) {}

WorkerWiring Worker::wire(unsigned index, const RewireWorker& rewire) {
  WorkerWiring wiring{std::make_unique<UdpUnderlay>(
      settings_, index, counters_,
      [this](PortNumber port, std::size_t size) { forwarder_.limit_segment_size(port, size); })};
  if (rewire) rewire(index, wiring);
  return wiring;
}

void Worker::add_counters_to(DataPlaneCounters& total) const {
  total.forwarding.add(forwarder_.counters());
  total.io.add(counters_);
  for (std::size_t port = 1; port < kPortSlots; ++port) {
    if (forwarder_.link_stats(PortNumber(port)) != nullptr)
      forwarder_.add_link_stats_to(total.links[PortNumber(port)], PortNumber(port));
  }
  total.io[IoEvent::kSocketOverflow].add(wiring_.underlay->drops());
  const std::uint64_t overflows = access_.drops();
  total.io.add(access_counters_);
  total.io[IoEvent::kAccessOverflow].add(overflows);
  total.unread += overflows + access_counters_(IoEvent::kStale);
}

int Worker::descriptor(Input input) const {
  if (input == Input::kTasks) return tasks_.descriptor();
  return input < Input::kAccessPort ? wiring_.underlay->descriptor(inlet_of(input))
                                    : access_.descriptor(way_of(input));
}

std::size_t Worker::full_round() const {
  return std::min(kFullRound, wiring_.underlay->receive_buffer_bytes() / 2);
}

Scheduler::Totals Worker::totals() const {
  const ForwardCounters& counters = forwarder_.counters();
  const std::uint64_t passed_on = counters.passed_on.value();
  return {passed_on + counters.packets(PacketTotal::kDelivered) + counters.packets(PacketTotal::kAdmitted),
          passed_on, forwarder_.last_paced()};
}

void Worker::begin_round(Scheduler& scheduler, Instant now) {
  if (access_.has_read_tun_ahead()) scheduler.note_ready(Input::kTun);
  scheduler.begin_round(now);
  if (!scheduler.is_ready(Input::kTun)) access_.note_tun_empty(scheduler.queue(Input::kTun).read_until());
}

void Worker::read(Input input, Scheduler& scheduler, Instant now) {
  if (input < Input::kAccessPort) return read_links(input, scheduler);
  if (input != Input::kTasks) return read_access(input, scheduler, now);
  const std::vector<WorkerMail::Task> tasks = tasks_.take_all();
  catch_up_forwarder(now);
  for (const WorkerMail::Task& task : tasks) task(forwarder_);
}

// The table is taken after the read, so it is at least as new as any session that the datagrams name.
void Worker::read_links(Input input, Scheduler& scheduler) {
  const Received received = wiring_.underlay->receive(inlet_of(input), batch_);
  const Instant now = Instant::clock::now();
  catch_up_forwarder(now);
  scheduler.note_read(received.waited, received.has_more, now);
  const InputQueue& queue = scheduler.queue(input);
  if (received.follows_drops) forwarder_.note_socket_drop();
  if (received.waited > kLateWait) forwarder_.note_overflow();
  if (queue.is_behind()) forwarder_.note_behind();
  forwarder_.set_standing_wait(queue.standing_wait());
  for (const ReceivedMessage& message : received.messages) {
    const Duration waited =
        std::max(received.waited + (received.messages.back().arrival - message.arrival), Duration{});
    const bool has_data = message.bytes.size() >= sizeof(DatagramHeader) &&
                          is_data(load<DatagramHeader>(message.bytes.data()).kind);
    scheduler.note_message(message.bytes.size() + kMessageOverhead, has_data, now - waited);
    if (queue.is_hopeless(waited)) {
      counters_[IoEvent::kStale].add();
      forwarder_.note_socket_drop();
      continue;
    }
    if (!is_separator(message))
      forwarder_.receive_burst(without_separator(message), message.segment_size, message.tos, waited);
  }
}

void Worker::read_access(Input input, Scheduler& scheduler, Instant now) {
  catch_up_forwarder(now);
  const Access::Way way = way_of(input);
  forwarder_.set_standing_wait(scheduler.queue(input).standing_wait());
  const std::uint64_t shed = forwarder_.packets_shed();
  std::size_t bytes = 0;
  const Access::Read read = access_.read(way, batch_, now, [&](MutableByteView packets) {
    bytes += packets.size();
    // The device's figure is only a bound, which includes this worker's sleep.
    const bool may_be_fresh = way == Access::Way::kTun && access_.waited() <= kLongestSleep;
    const auto inject = access_.offers_frame() ? &Forwarder::inject_frame : &Forwarder::inject;
    (forwarder_.*inject)(packets, may_be_fresh ? 0ns : access_.waited(), access_.named());
  });
  scheduler.note_message(bytes + read.messages * kMessageOverhead, read.messages > 0);
  scheduler.note_read(read.waited, read.has_more, now, forwarder_.packets_shed() - shed);
}

Instant Worker::send_all(Instant now) {
  const Instant next_look = forwarder_.advance();
  access_.flush(now);
  return next_look;
}

Instant Worker::finish_reading(Scheduler& scheduler, Instant now) {
  catch_up_forwarder(now);
  const std::uint64_t drops = scheduler.has_backlog() ? wiring_.underlay->drops() : socket_drops_;
  if (std::exchange(socket_drops_, drops) != drops) {
    forwarder_.note_overflow();
    scheduler.note_overflow();
  }
  told_read_until_.store(scheduler.all_read_until(), std::memory_order_relaxed);
  return send_all(now);
}

Instant Worker::end_round(const Scheduler& scheduler, const Scheduler::Plan& plan, Instant now) {
  heap_.note_round(forwarder_.counters(), plan.is_short_of_cpu, now);
  memory_.note_round(scheduler.bytes_of_round(), forwarder_);
  counters_[IoEvent::kBatchWaits].add(plan.pause > 0ns);
  const RoundEnd round{scheduler.bytes_per_second(), plan.pause};
  access_.end_round(round, scheduler.is_rationing(now));
  return wiring_.underlay->end_round(round);
}

Instant Worker::all_read_until() const {
  Instant earliest = kNever;
  for (const std::atomic<Instant>& each : mail_.read_until) earliest = std::min(earliest, each.load());
  return earliest;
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
                          link.roaming_data_address.has_value(), strand,
                          link.lanes.count > settings_.workers});
}

void Worker::pass_on(ByteView report, bool is_detoured) {
  const unsigned owner = lane_in(load<DatagramHeader>(report.data()).kind) % settings_.workers;
  if (mail_.tasks[owner].waiting() >= kMostWaitingReports) return counters_[IoEvent::kSocketOverflow].add();
  mail_.tasks[owner].put([bytes = Bytes(report.begin(), report.end()), is_detoured](Forwarder& forwarder) {
    forwarder.receive_report(bytes, is_detoured);
  });
}

}  // namespace plantain
