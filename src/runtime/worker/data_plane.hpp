// A router's data plane: its data socket, access port and TUN device, and the worker threads that serve
// them. The control thread owns this object. No call here waits for a worker, except the destructor.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "core/forward/forwarder.hpp"
#include "core/wire/hello.hpp"
#include "runtime/base/io_counters.hpp"
#include "runtime/base/settings.hpp"
#include "runtime/udp/underlay.hpp"

namespace plantain {

struct DataPlaneCounters {
  ForwardCounters forwarding;
  IoCounters io;
  std::map<PortNumber, LinkStats> links;
  std::uint64_t unread = 0;  // Of `io`, what customers sent that was dropped before the forwarder saw it.
};

// What one worker is connected to. It begins as the real underlay and nothing else.
struct WorkerWiring {
  std::unique_ptr<Underlay> underlay;
  std::unique_ptr<PacketObserver> observer;
  ForeignRouting legacy_routing = nullptr;
};

// May wrap the underlay and fill in the rest, before the worker starts.
using RewireWorker = std::function<void(unsigned worker, WorkerWiring& wiring)>;

class DataPlane {
 public:
  // Opens everything and starts the workers, which inherit the caller's signal mask. Throws with a
  // message for the operator.
  explicit DataPlane(const DataPlaneSettings& settings, const RewireWorker& rewire = {});
  ~DataPlane();

  unsigned workers() const;

  // Wakes the workers only if the ports have changed: each takes the newest table before its next batch.
  void publish(const std::shared_ptr<const ForwardingTable>& table);

  // Where this router and its neighbours listen, and the network's keys; see UnderlayGuard.
  void guard_underlay(const std::vector<Endpoint>& routers, const std::vector<SharedKey>& keys);
  // That of the router's database, by which the guard knows other routers' links.
  void note_digest(std::uint64_t digest);
  // What comes from now on waits in the device for the router's next life.
  void leave_device_unread();
  // The workers have read all packets that came before this.
  Instant all_read_until() const;

  // Null ends the sampling.
  void set_sampler(const std::shared_ptr<PacketSampler>& sampler);

  void check_link(PortNumber port);
  // Polls as readable while verdicts wait.
  int verdict_descriptor() const;
  std::vector<LaneStatus> take_verdicts();

  // Each is the worst worker's; see WorkerLateness. A rise in the first makes verdict_descriptor() readable.
  Duration recent_lateness() const;
  Duration overdue(Instant now) const;
  // Any worker is; see ThrottleDetector.
  bool is_throttled() const;

  DataPlaneCounters counters() const;
  LinkStats link_stats(PortNumber port) const;

  PairBook& pair_book();
  void send_pair_notes(std::vector<std::pair<RouterId, Bytes>> notes);

  void send_probe(Probe probe);
  // Polls as readable while answers wait.
  int probe_answer_descriptor() const;
  std::vector<ProbeAnswer> take_probe_answers();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace plantain
