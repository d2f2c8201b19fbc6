#include "runtime/data_plane.hpp"

#include "runtime/worker.hpp"

namespace plantain {

struct DataPlane::Parts {
  DataPlaneSettings settings;
  std::shared_ptr<const PortTable> ports;
  Mailbox<ProbeAnswer> answers;
  std::vector<std::unique_ptr<Worker>> workers;
};

DataPlane::DataPlane(const DataPlaneSettings& settings, const RewireWorker& rewire)
    : parts_(new Parts{settings}) {
  if (settings.workers < 1 || settings.workers > kLanes) {
    throw std::invalid_argument("a router has 1 to " + std::to_string(kLanes) + " workers");
  }
  for (unsigned index = 0; index < settings.workers; ++index) {
    parts_->workers.push_back(std::make_unique<Worker>(parts_->settings, index, rewire, parts_->answers));
  }
}

DataPlane::~DataPlane() = default;

void DataPlane::publish(const std::shared_ptr<const ForwardingTable>& table) {
  parts_->ports = table->ports;
  for (const auto& worker : parts_->workers) worker->publish(table);
}

void DataPlane::guard_underlay(const std::vector<Endpoint>& routers) {
  for (const auto& worker : parts_->workers) worker->guard_underlay(routers);
}

// An idle worker may still hold an older session, and then has received nothing in this one.
DataArrivals DataPlane::arrivals(PortNumber port) const {
  const PortTable* ports = parts_->ports.get();
  if (ports == nullptr || raw(port) >= ports->size() || !(*ports)[raw(port)].session) return {};
  DataArrivals total{(*ports)[raw(port)].session->epoch};
  for (const auto& worker : parts_->workers) {
    const DataArrivals part = worker->arrivals(port);
    if (part.epoch != total.epoch) continue;
    total.expected += part.expected;
    total.accepted += part.accepted;
    total.late += part.late;
  }
  return total;
}

std::uint64_t DataPlane::local_drops() const {
  std::uint64_t drops = 0;
  for (const auto& worker : parts_->workers) drops += worker->local_drops();
  return drops;
}

DataPlaneCounters DataPlane::counters() const {
  DataPlaneCounters total;
  for (const auto& worker : parts_->workers) worker->add_counters_to(total);
  return total;
}

void DataPlane::send_probe(Probe probe) { parts_->workers.front()->send_probe(std::move(probe)); }
int DataPlane::probe_answer_descriptor() const { return parts_->answers.descriptor(); }
std::vector<ProbeAnswer> DataPlane::take_probe_answers() { return parts_->answers.take_all(); }

}  // namespace plantain
