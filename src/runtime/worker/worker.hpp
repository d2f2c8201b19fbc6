// One forwarding thread, with its own forwarder and its own socket or queue of each way in. Its public
// functions are for the control thread; everything private runs on the worker's.
#pragma once

#include <thread>

#include "core/forward/forwarder.hpp"
#include "runtime/base/mailbox.hpp"
#include "runtime/worker/access.hpp"
#include "runtime/worker/backlog_watch.hpp"
#include "runtime/worker/batch_pacer.hpp"
#include "runtime/worker/data_plane.hpp"
#include "runtime/worker/fair_turns.hpp"
#include "runtime/worker/intake_gate.hpp"
#include "runtime/worker/standing_wait.hpp"
#include "runtime/worker/worker_lateness.hpp"

namespace plantain {

// How the control thread and the workers reach each other. It outlives the workers.
struct WorkerMail {
  using Task = std::function<void(Forwarder&)>;

  explicit WorkerMail(unsigned workers) : tasks(workers), read_until(workers) {}

  std::vector<Mailbox<Task>> tasks;  // By worker.
  // By worker: it has read all that came before this. Each looks at its inputs every kReviewInterval.
  std::vector<std::atomic<Instant>> read_until;
  Mailbox<ProbeAnswer> answers;
  Mailbox<LinkVerdict> verdicts;
};

class Worker final : ForwarderShell {
 public:
  // Workers must be made in order of `index`, which is also their place in the sockets' group.
  Worker(const DataPlaneSettings& settings, unsigned index, const RewireWorker& rewire, WorkerMail& mail);
  ~Worker() override;

  void publish(std::shared_ptr<const ForwardingTable> table) { tables_.put(std::move(table)); }
  void guard_underlay(const std::vector<Endpoint>& routers, const std::vector<SharedKey>& keys) {
    access_.guard_underlay(routers, keys);
  }
  void note_digest(std::uint64_t digest) { access_.note_digest(digest); }
  void leave_device_unread() { access_.leave_device_unread(); }

  void add_counters_to(DataPlaneCounters& total) const;
  const LinkFigures* link_figures(PortNumber port) const { return forwarder_.link_figures(port); }
  const WorkerLateness& lateness() const { return lateness_; }

 private:
  enum Source { kExpedited, kLinks, kAccessPort, kTun, kTasks, kSources };
  using Sources = std::array<bool, kSources>;

  WorkerWiring wire(unsigned index, const RewireWorker& rewire);
  void run();
  void wait_for_work(Instant due, Sources& ready);
  bool pause_until(Instant end, bool may_be_woken);
  Instant read_until_empty(Sources& ready, Instant began, Instant last_read);
  Instant serve(Sources& ready, Instant began);
  bool read_links(Inlet inlet);
  bool read_access(Access::Way way, Instant now);
  std::uint64_t packets_handled() const;
  void note_empty_inputs(const Sources& ready, Instant when);
  void look_for_overflow();
  void catch_up_forwarder(Instant now);

  void send(const LinkSession& link, ByteView datagrams, std::size_t segment_size,
            std::uint8_t tos) override {
    send_by(Strand::kOwn, link, datagrams, segment_size, tos);
  }
  void send_by(Strand strand, const LinkSession& link, ByteView datagrams, std::size_t segment_size,
               std::uint8_t tos) override;
  void judge(const LinkVerdict& verdict) override { mail_.verdicts.put(verdict); }
  void pass_on(ByteView report, bool is_detoured) override;
  void deliver(ByteView ip_packet) override { access_.deliver(ip_packet); }
  void deliver_frame(const TcpFrame& frame) override { access_.deliver_frame(frame); }
  bool is_routed_by_host(ByteView ip_packet) const override { return access_.leaves_by_tun(ip_packet); }
  void answer(ByteView ip_packet) override { access_.answer(ip_packet); }
  Instant all_read_until() const override;
  void probe_answered(const ProbeAnswer& answer) override { mail_.answers.put(answer); }

  const DataPlaneSettings& settings_;
  IoCounters counters_;
  WorkerWiring wiring_;
  Access access_;
  Forwarder forwarder_;
  ReceiveBatch batch_;
  FairTurns<kSources> turns_;
  std::array<BacklogWatch, kInlets> backlogs_;
  IntakeGate gate_;
  std::array<StandingWait, kSources> standing_;
  std::array<Instant, kTun + 1> read_until_{};  // By source of packets.
  WorkerLateness lateness_;
  Instant oldest_read_ = kNever;  // When the first of this round's datagrams arrived.
  bool has_a_core_ = false;
  std::uint64_t socket_drops_ = 0;
  std::size_t round_bytes_ = 0;  // Read since the last flush.
  bool round_had_data_ = false;  // Reports do not count, since an idle link has them too.

  LatestBox<std::shared_ptr<const ForwardingTable>> tables_;
  WorkerMail& mail_;
  Mailbox<WorkerMail::Task>& tasks_;
  std::atomic<Instant>& told_read_until_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace plantain
