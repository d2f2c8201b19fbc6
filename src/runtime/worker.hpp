// One forwarding thread, with its own forwarder and its own socket or queue of each way in. Its public
// functions are for the control thread; everything private runs on the worker's.
#pragma once

#include <optional>
#include <thread>

#include "core/forward/forwarder.hpp"
#include "lab/trace/router_trace.hpp"
#include "runtime/access_port.hpp"
#include "runtime/batch_pacer.hpp"
#include "runtime/data_plane.hpp"
#include "runtime/emulated_links.hpp"
#include "runtime/mailbox.hpp"
#include "runtime/tun_queue.hpp"

namespace plantain {

class Worker final : ForwarderShell {
 public:
  // Workers must be made in order of `index`, which is also their place in the sockets' group.
  Worker(const DataPlaneSettings& settings, unsigned index, Mailbox<ProbeAnswer>& answers);
  ~Worker() override;

  void publish(std::shared_ptr<const ForwardingTable> table) { tables_.put(std::move(table)); }
  void send_probe(Probe probe) { probes_.put(std::move(probe)); }

  DataArrivals arrivals(PortNumber port) const { return forwarder_.arrivals(port); }
  std::uint64_t local_drops() const { return socket_.drops(); }
  void add_counters_to(DataPlaneCounters& total) const;

 private:
  enum Source { kLinks, kAccess, kTun, kProbes, kSources };
  using Sources = std::array<bool, kSources>;

  void run();
  void wait_for_work(Instant due, Sources& ready);
  void serve(Sources& ready);
  Received receive(SocketGroup& socket);
  bool read_links();
  bool read_access();
  bool read_tun();
  void install_newest_table();
  void flush();
  void release_scratch();

  void send(const LinkSession& link, ByteView datagrams, std::size_t segment_size) override;
  void deliver(ByteView ip_packet) override;
  void probe_answered(const ProbeAnswer& answer) override { answers_.put(answer); }
  void observe(const PacketEvent& event) override;

  const DataPlaneSettings& settings_;
  IoCounters counters_;
  Forwarder forwarder_;
  ReceiveBatch batch_;
  std::size_t round_bytes_ = 0;  // Read since the last flush.
  SocketGroup socket_;
  std::optional<SocketGroup> own_source_port_;
  UnderlaySender sender_;
  std::optional<AccessPort> access_;
  std::optional<TunQueue> tun_;
  std::optional<EmulatedLinks> emulation_;
  std::optional<VisitWriter> trace_;

  LatestBox<std::shared_ptr<const ForwardingTable>> tables_;
  Mailbox<Probe> probes_;
  Mailbox<ProbeAnswer>& answers_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace plantain
