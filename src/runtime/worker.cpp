#include "runtime/worker.hpp"

#include <poll.h>
#include <sys/prctl.h>

#include "common/base/pages.hpp"
#include "common/base/thread_priority.hpp"
#include "core/forward/ip_packet.hpp"
#include "core/wire/datagram.hpp"
#include "runtime/catch_up.hpp"
#include "runtime/idle_policy.hpp"
#include "runtime/visit_trace.hpp"

namespace plantain {
namespace {

constexpr std::size_t kCoalescedBatch = 4;
constexpr std::size_t kPlainBatch = 32;
// While queues stay full, bundles are sent after this much has been read, full or not.
constexpr std::size_t kLongestRound = 2 << 20;
constexpr int kFullRound = 512 << 10;
// Roughly what a message costs its socket's buffer, beyond its own bytes.
constexpr std::size_t kMessageOverhead = 512;
// A worker that finds this much waiting is behind.
constexpr std::size_t kBacklog = 1 << 20;
constexpr int kWorkerNice = 5;
// Pieces of packets outlast one release of scratch, and delayed bursts may outlast another.
constexpr int kReleasesAfterData = 3;

// A receiver coalesces datagrams by their ports, and would mix two lanes that shared a source port.
std::optional<SocketGroup> source_port_for(unsigned worker, const DataPlaneSettings& settings) {
  if (worker == 0) return std::nullopt;
  return std::make_optional<SocketGroup>(Endpoint{settings.listen.address, 0},
                                         GroupOptions{settings.socket_buffer_bytes});
}

}  // namespace

Worker::Worker(const DataPlaneSettings& settings, unsigned index, Mailbox<ProbeAnswer>& answers)
    : settings_(settings),
      forwarder_({.worker = index,
                  .workers = settings.workers,
                  .observe = !settings.lab.trace_dir.empty(),
                  .legacy_trail_rule = settings.lab.legacy_trail_rule},
                 *this),
      batch_(settings.udp_gro ? kCoalescedBatch : kPlainBatch, kLongestMessage, Senders::kIgnored),
      socket_(endpoint_of(settings.listen, Channel::kData),
              {settings.socket_buffer_bytes, settings.udp_gro, index, settings.workers, Steering::kByLane}),
      own_source_port_(source_port_for(index, settings)),
      sender_(own_source_port_ ? *own_source_port_ : socket_, counters_,
              [this](PortNumber port, std::size_t size) { forwarder_.limit_segment_size(port, size); }),
      answers_(answers) {
  if (socket_.receive_buffer_bytes() < kSocketBufferBytes) counters_[IoEvent::kSmallSocketBuffer].add();
  if (settings.access) {
    access_.emplace(*settings.access,
                    GroupOptions{settings.socket_buffer_bytes, true, index, settings.workers}, counters_);
  }
  if (settings.tun) tun_.emplace(open_tun_queue(settings.tun->name, settings.workers > 1), counters_);
  const DataLabSettings& lab = settings.lab;
  if (!lab.conditions_file.empty())
    emulation_.emplace(lab.conditions_file, sender_, raw(lab.router) * kLanes + index);
  if (!lab.trace_dir.empty()) trace_.emplace(lab.trace_dir, lab.router);
  thread_ = std::thread([this, index] {
    if (index > 0) Authenticator::use_library_copy(index);
    run();
  });
}

Worker::~Worker() {
  stopping_ = true;
  probes_.ring();
  thread_.join();
}

void Worker::add_counters_to(DataPlaneCounters& total) const {
  total.forwarding.add(forwarder_.counters());
  total.io.add(counters_);
  total.io[IoEvent::kSocketOverflow].add(socket_.drops());
  if (access_) total.io[IoEvent::kAccessOverflow].add(access_->socket().drops());
}

void Worker::run() {
  const int routers_nice = thread_nice();
  set_up_thread("data", {.nice = kWorkerNice});
  CatchUp catch_up(routers_nice);
  ::prctl(PR_SET_TIMERSLACK, Duration(10us).count());
  BatchPacer pacer(settings_.batching, std::min(kFullRound, socket_.receive_buffer_bytes() / 2));
  IdlePolicy idle(settings_.batching, settings_.workers);
  Instant wake = kNever;
  ScratchSchedule scratch;
  int releases_owed = 0;
  Sources ready{};
  while (!stopping_) {
    wait_for_work(wake, ready);
    round_bytes_ = 0;
    while (ready != Sources{} && round_bytes_ < kLongestRound) serve(ready);
    if (forwarder_.is_holding()) install_newest_table();
    flush();
    const Instant now = Instant::clock::now();
    const Instant next_look = forwarder_.age_held(now);
    if (round_bytes_ > 0) releases_owed = kReleasesAfterData;
    if (releases_owed > 0 && scratch.is_due(now)) {
      release_scratch();
      --releases_owed;
    }
    catch_up.note_round(now, round_bytes_ >= kBacklog && pacer.is_short_of_a_core(),
                        pacer.bytes_per_second());
    pacer.note_round(now, round_bytes_);
    socket_.make_room_for(pacer.bytes_per_second());
    if (access_) access_->socket().make_room_for(pacer.bytes_per_second());
    const bool goes_on = idle.stays_awake(now, round_bytes_ > 0) || ready != Sources{};
    const Duration pause = goes_on ? 0ns : pacer.pause();
    // A delayed burst leaves now or after the pause, whichever is nearer to when it is due.
    if (emulation_) emulation_->release_due(pause / 2);
    wake = goes_on ? now : std::min(next_look, emulation_ ? emulation_->next_due() : kNever);
    if (releases_owed > 0) wake = std::min(wake, scratch.next());
    if (pause > 0ns) {
      counters_[IoEvent::kBatchWaits].add();
      std::this_thread::sleep_for(pause);
    }
  }
}

// Adds to `ready`.
void Worker::wait_for_work(Instant due, Sources& ready) {
  std::array<pollfd, kSources> sources{{{socket_.descriptor(), POLLIN},
                                        {access_ ? access_->socket().descriptor() : -1, POLLIN},
                                        {tun_ ? tun_->descriptor() : -1, POLLIN},
                                        {probes_.descriptor(), POLLIN}}};
  const timespec timeout = due == kNever ? timespec{} : timeout_until(due, Instant::clock::now());
  ::ppoll(sources.data(), sources.size(), due == kNever ? nullptr : &timeout, nullptr);
  for (std::size_t source = 0; source < ready.size(); ++source) ready[source] |= sources[source].revents != 0;
}

// Reads each ready source once, and clears those that are now empty.
void Worker::serve(Sources& ready) {
  ready[kLinks] = ready[kLinks] && read_links();
  ready[kAccess] = ready[kAccess] && read_access();
  ready[kTun] = ready[kTun] && read_tun();
  if (std::exchange(ready[kProbes], false)) {
    const std::vector<Probe> probes = probes_.take_all();
    install_newest_table();
    for (const Probe& probe : probes) forwarder_.send_probe(probe);
  }
}

// The table is taken after the read, so it is at least as new as any session that the datagrams name.
Received Worker::receive(SocketGroup& socket) {
  const Received received = socket.receive(batch_);
  for (const ReceivedMessage& message : received.messages)
    round_bytes_ += message.bytes.size() + kMessageOverhead;
  install_newest_table();
  return received;
}

bool Worker::read_links() {
  const Received received = receive(socket_);
  for (const ReceivedMessage& message : received.messages) {
    for_each_segment(message.bytes, message.segment_size,
                     [&](ByteView datagram) { forwarder_.receive(datagram); });
  }
  return received.has_more;
}

bool Worker::read_access() {
  const Received received = receive(access_->socket());
  for (const ReceivedMessage& message : received.messages) {
    for_each_segment(message.bytes, message.segment_size,
                     [&](MutableByteView datagram) { forwarder_.inject(datagram); });
  }
  return received.has_more;
}

bool Worker::read_tun() {
  round_bytes_ += kMessageOverhead;
  install_newest_table();
  return tun_->read([this](MutableByteView packet) {
    round_bytes_ += packet.size();
    forwarder_.inject(packet);
  });
}

void Worker::install_newest_table() {
  if (const auto table = tables_.take()) forwarder_.install(*table);
}

void Worker::flush() {
  forwarder_.flush();
  if (access_) access_->flush();
  if (tun_) tun_->flush();
}

void Worker::release_scratch() {
  forwarder_.release_scratch();
  batch_.release_scratch();
  socket_.release_scratch();
  if (emulation_) emulation_->release_scratch();
  if (access_) access_->release_scratch();
  release_heap_end();
}

void Worker::send(const LinkSession& link, ByteView datagrams, std::size_t segment_size) {
  const Burst burst{link.port, endpoint_of(link.neighbor_address, Channel::kData), datagrams, segment_size};
  emulation_ ? emulation_->send(burst) : sender_.send(burst);
}

void Worker::deliver(ByteView ip_packet) {
  if (tun_) {
    const std::vector<IpPrefix>& only = settings_.tun->prefixes;
    const auto holds_destination = [&](const IpPrefix& prefix) {
      return prefix.contains(destination_of(ip_packet));
    };
    if (only.empty() || std::any_of(only.begin(), only.end(), holds_destination))
      return tun_->deliver(ip_packet);
  }
  access_ ? access_->deliver(ip_packet) : counters_[IoEvent::kDeliveryFailed].add();
}

void Worker::observe(const PacketEvent& event) { record_visit(*trace_, event, Instant::clock::now); }

}  // namespace plantain
