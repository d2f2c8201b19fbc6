// The labs of one run on several hosts. Each answers questions on its first port, by TCP. Host 0 chooses time
// 0 and fetches the traces, but any lab that knows time 0 tells it, so host 0 too may be lost and come back.
#pragma once

#include <filesystem>
#include <functional>
#include <mutex>
#include <thread>

#include "daemon/process/stream_server.hpp"
#include "lab/runner/interruption.hpp"
#include "lab/runner/lab_messages.hpp"
#include "lab/runner/placement.hpp"

namespace plantain {

// Its methods are for the main thread.
class HostGroup {
 public:
  // Takes the port, but starts no thread. Any wait for another host ends after `patience`.
  HostGroup(const Scenario& scenario, std::vector<LabHost> hosts, std::size_t own_index, const SharedKey& key,
            std::filesystem::path out, Duration patience);

  const LabSeal& seal() const { return seal_; }
  std::filesystem::path folder_of(std::size_t host) const;

  // Waits until all hosts are there, and returns kNever; or returns time 0, if the run began without this
  // lab.
  Instant assemble(const Interruption& interruption);
  // Says that this host's routers have converged, and waits for time 0 to be chosen.
  Instant agree_on_zero(const Interruption& interruption);

  // Once this host's folder is packed, or has no run. Host 0 gathers the others' and calls `judge`.
  // Every host returns what that did, which is under 256.
  int conclude(const std::function<int()>& judge);

 private:
  void enter(LabStage stage);
  void keep_asking(const std::stop_token& stop);
  bool consult(std::size_t host);
  std::string answer(const StreamRequest& request);
  // Calls both with the mutex held. Returns false if patience ran out.
  bool await(const Interruption& interruption, const std::function<bool()>& is_done,
             const std::function<Instant()>& deadline);
  std::string who_is_not(LabStage stage) const;
  void gather();
  bool fetch(std::size_t host) const;

  const std::vector<LabHost> hosts_;
  const std::size_t own_;
  const std::filesystem::path out_;
  const Duration duration_;
  const Duration patience_;
  const Duration interval_;  // Between one host's questions.
  const LabSeal seal_;
  FileDescriptor listener_;

  mutable std::mutex mutex_;      // For those down to the server.
  std::vector<LabStage> stages_;  // Only host 0 knows the others'.
  bool are_all_here_ = false;
  Instant zero_ = kNever;
  std::uint64_t verdict_ = LabAnswer::kNoVerdict;
  Instant judge_answered_{};
  std::vector<bool> awaits_verdict_;
  std::optional<StreamServer> server_;
  std::jthread asker_;
};

}  // namespace plantain
