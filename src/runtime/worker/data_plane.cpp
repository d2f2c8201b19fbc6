#include "runtime/worker/data_plane.hpp"

#include <deque>

#include "runtime/worker/worker_thread.hpp"

namespace plantain {

struct DataPlane::Parts {
  DataPlaneSettings settings;
  std::shared_ptr<const PortTable> ports;
  std::uint64_t digest = 0;
  WorkerMail mail{settings.workers};
  std::deque<WorkerThread> threads;
};

DataPlane::DataPlane(const DataPlaneSettings& settings, const RewireWorker& rewire)
    : parts_(new Parts{settings}) {
  if (settings.workers < 1 || settings.workers > kLanes) {
    throw std::invalid_argument("a router has 1 to " + std::to_string(kLanes) + " workers");
  }
  for (unsigned index = 0; index < settings.workers; ++index) {
    parts_->threads.emplace_back(parts_->settings, index, rewire, parts_->mail);
  }
}

DataPlane::~DataPlane() = default;

unsigned DataPlane::workers() const { return parts_->settings.workers; }

void DataPlane::publish(const std::shared_ptr<const ForwardingTable>& table) {
  for (WorkerThread& thread : parts_->threads) thread.worker().publish(table);
  if (std::exchange(parts_->ports, table->ports) == table->ports) return;
  for (auto& tasks : parts_->mail.tasks) tasks.ring();
}

void DataPlane::guard_underlay(const std::vector<Endpoint>& routers, const std::vector<SharedKey>& keys) {
  for (WorkerThread& thread : parts_->threads) thread.worker().guard_underlay(routers, keys);
}

void DataPlane::note_digest(std::uint64_t digest) {
  if (std::exchange(parts_->digest, digest) == digest) return;
  for (WorkerThread& thread : parts_->threads) thread.worker().note_digest(digest);
}

void DataPlane::leave_device_unread() {
  for (WorkerThread& thread : parts_->threads) thread.worker().leave_device_unread();
}

Instant DataPlane::all_read_until() const {
  Instant earliest = kNever;
  for (const std::atomic<Instant>& each : parts_->mail.read_until) earliest = std::min(earliest, each.load());
  return earliest;
}

void DataPlane::set_sampler(const std::shared_ptr<PacketSampler>& sampler) {
  for (auto& tasks : parts_->mail.tasks)
    tasks.put([sampler](Forwarder& forwarder) { forwarder.set_sampler(sampler); });
}

void DataPlane::check_link(PortNumber port) {
  const Instant now = Instant::clock::now();
  for (WorkerThread& thread : parts_->threads) thread.lateness().expect_round(now);
  for (auto& tasks : parts_->mail.tasks)
    tasks.put([port](Forwarder& forwarder) { forwarder.check_link(port); });
}

int DataPlane::verdict_descriptor() const { return parts_->mail.verdicts.descriptor(); }
std::vector<LaneStatus> DataPlane::take_verdicts() { return parts_->mail.verdicts.take_all(); }

Duration DataPlane::recent_lateness() const {
  Duration worst{};
  for (WorkerThread& thread : parts_->threads) worst = std::max(worst, thread.lateness().recent());
  return worst;
}

Duration DataPlane::overdue(Instant now) const {
  Duration worst{};
  for (WorkerThread& thread : parts_->threads) worst = std::max(worst, thread.lateness().overdue(now));
  return worst;
}

bool DataPlane::is_throttled() const {
  return std::ranges::any_of(parts_->threads, &WorkerThread::is_throttled);
}

DataPlaneCounters DataPlane::counters() const {
  DataPlaneCounters total;
  for (WorkerThread& thread : parts_->threads) thread.worker().add_counters_to(total);
  return total;
}

LinkStats DataPlane::link_stats(PortNumber port) const {
  LinkStats total;
  for (WorkerThread& thread : parts_->threads) thread.worker().add_link_stats_to(total, port);
  return total;
}

PairBook& DataPlane::pair_book() { return parts_->mail.pairs; }

void DataPlane::send_pair_notes(std::vector<std::pair<RouterId, Bytes>> notes) {
  if (notes.empty()) return;
  parts_->mail.tasks.front().put([notes = std::move(notes)](Forwarder& forwarder) {
    for (const auto& [to, note] : notes) forwarder.send_pair_note(to, note);
  });
}

void DataPlane::send_probe(Probe probe) {
  parts_->mail.tasks.front().put(
      [probe = std::move(probe)](Forwarder& forwarder) { forwarder.send_probe(probe); });
}

int DataPlane::probe_answer_descriptor() const { return parts_->mail.answers.descriptor(); }
std::vector<ProbeAnswer> DataPlane::take_probe_answers() { return parts_->mail.answers.take_all(); }

}  // namespace plantain
