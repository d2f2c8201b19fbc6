// One worker's packet I/O: its own forwarder, and its own socket or queue of each way in.
#pragma once

#include "core/forward/forwarder.hpp"
#include "core/forward/pair_book.hpp"
#include "runtime/base/mailbox.hpp"
#include "runtime/worker/access.hpp"
#include "runtime/worker/data_plane.hpp"
#include "runtime/worker/heap_trimmer.hpp"
#include "runtime/worker/memory_monitor.hpp"
#include "runtime/worker/scheduler.hpp"

namespace plantain {

// How the control thread and the workers reach each other. It outlives the workers.
struct WorkerMail {
  using Task = std::function<void(Forwarder&)>;

  explicit WorkerMail(unsigned workers) : tasks(workers), read_until(workers), pairs(workers) {}

  std::vector<Mailbox<Task>> tasks;  // By worker.
  // By worker: it has read all that came before this. Each looks at its inputs every kReviewInterval.
  std::vector<std::atomic<Instant>> read_until;
  Mailbox<ProbeAnswer> answers;
  Mailbox<LaneStatus> verdicts;
  PairBook pairs;
};

class Worker final : ForwarderShell {
 public:
  Worker(const DataPlaneSettings& settings, unsigned index, const RewireWorker& rewire, WorkerMail& mail);

  // These are for the control thread.
  void publish(std::shared_ptr<const ForwardingTable> table) { tables_.put(std::move(table)); }
  void guard_underlay(const std::vector<Endpoint>& routers, const std::vector<SharedKey>& keys) {
    access_.guard_underlay(routers, keys);
  }
  void note_digest(std::uint64_t digest) { access_.note_digest(digest); }
  void leave_device_unread() { access_.leave_device_unread(); }

  void add_counters_to(DataPlaneCounters& total) const;
  void add_link_stats_to(LinkStats& total, PortNumber port) const {
    forwarder_.add_link_stats_to(total, port);
  }

  // The rest are for the worker's own. Polls as readable while something waits, or is -1.
  int descriptor(Input input) const;
  std::size_t full_round() const;
  bool has_voice() const { return access_.has_voice(); }
  Scheduler::Totals totals() const;

  // A round's steps, in order. Those that return a time must be followed by a round by then.
  void begin_round(Scheduler& scheduler, Instant now);
  void read(Input input, Scheduler& scheduler, Instant now);
  Instant send_all(Instant now);
  Instant finish_reading(Scheduler& scheduler, Instant now);
  Instant end_round(const Scheduler& scheduler, const Scheduler::Plan& plan, Instant now);

 private:
  WorkerWiring wire(unsigned index, const RewireWorker& rewire);
  void read_links(Input input, Scheduler& scheduler);
  void read_access(Input input, Scheduler& scheduler, Instant now);
  void catch_up_forwarder(Instant now);

  void send(const LinkSession& link, ByteView datagrams, std::size_t segment_size,
            std::uint8_t tos) override {
    send_by(Strand::kOwn, link, datagrams, segment_size, tos);
  }
  void send_by(Strand strand, const LinkSession& link, ByteView datagrams, std::size_t segment_size,
               std::uint8_t tos) override;
  void judge(const LaneStatus& verdict) override { mail_.verdicts.put(verdict); }
  void pass_on(ByteView report, bool is_detoured) override;
  void deliver(ByteView ip_packet) override { access_.deliver(ip_packet); }
  void deliver_frame(const TcpFrame& frame) override { access_.deliver_frame(frame); }
  bool is_routed_by_host(ByteView ip_packet) const override { return access_.leaves_by_tun(ip_packet); }
  void answer(ByteView ip_packet) override { access_.answer(ip_packet); }
  Instant all_read_until() const override;
  void probe_answered(const ProbeAnswer& answer) override { mail_.answers.put(answer); }

  const DataPlaneSettings& settings_;
  IoCounters counters_;
  IoCounters access_counters_;
  WorkerWiring wiring_;
  Access access_;
  Forwarder forwarder_;
  ReceiveBatch batch_;
  HeapTrimmer heap_;
  MemoryMonitor memory_;
  std::uint64_t socket_drops_ = 0;

  LatestBox<std::shared_ptr<const ForwardingTable>> tables_;
  WorkerMail& mail_;
  Mailbox<WorkerMail::Task>& tasks_;
  std::atomic<Instant>& told_read_until_;
};

}  // namespace plantain
