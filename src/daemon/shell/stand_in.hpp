// Tells the neighbours that this router is alive while its control thread is late (rule D7). That thread
// is late when it has much to do on a crowded machine, and each alarm that this raised would be more work
// for every router. The stand-in's own thread does nothing else, so the scheduler runs it at once.
//
// The control thread makes it, and is the only caller.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <thread>

#include "common/base/file_descriptor.hpp"
#include "core/forward/forwarding_table.hpp"
#include "core/linkstate/settings.hpp"
#include "daemon/shell/control_underlay.hpp"

namespace plantain {

class StandIn {
 public:
  // The underlay outlives it.
  explicit StandIn(ControlUnderlay& underlay);
  ~StandIn();

  void speak_for(std::shared_ptr<const PortTable> ports);
  // Call it whenever beats have left. It stays asleep if the next call comes in time.
  void expect_beat(Instant next_beat, const Timers& timers);

  std::uint64_t turns() const { return turns_; }

 private:
  // What the stand-in has seen of the control thread since it missed a beat.
  struct LateTurn {
    Instant beat{};
    Instant last_ran{};
    Duration cpu_at_first{};
    Duration cpu_at_last{};
  };

  void set_timer(Instant first, Duration interval);
  bool is_control_stuck(LateTurn& turn) const;
  void run();
  void send_signs_of_life(const PortTable& ports);

  ControlUnderlay& underlay_;
  FileDescriptor timer_;
  clockid_t control_clock_{};

  std::mutex mutex_;
  std::shared_ptr<const PortTable> ports_ = std::make_shared<PortTable>();
  std::atomic<Instant> expected_{};
  std::atomic<Duration> patience_{};
  std::atomic<bool> stopping_ = false;
  std::atomic<std::uint64_t> turns_ = 0;

  std::thread thread_;
};

}  // namespace plantain
