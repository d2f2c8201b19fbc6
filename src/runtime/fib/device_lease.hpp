// Has a router's device hand its packets straight back to the host while the router stands still, so that
// they take the IGP's routes (rule I7). It backs up CaptureLease, whose table a firewall's reload removes.
//
// A traffic control filter on the device calls a program that compares the clock with the lease's end. The
// kernel forgets that program when this process ends, so a filter that is left behind does nothing.
#pragma once

#include <atomic>
#include <memory>

#include "common/base/file_descriptor.hpp"
#include "common/base/time.hpp"

namespace plantain {

class DeviceLease {
 public:
  // Without CAP_BPF it does nothing.
  DeviceLease();
  DeviceLease(const DeviceLease&) = delete;
  // Removes the filter.
  ~DeviceLease();

  // Gives the device the filter, or puts that back. Returns whether it has it.
  bool keep(int device);
  // For any thread.
  void renew(Instant until) {
    if (end_) end_->store(until.time_since_epoch() / 1ns, std::memory_order_relaxed);
  }

 private:
  std::shared_ptr<std::atomic<std::uint64_t>> end_;  // In nanoseconds of the steady clock.
  FileDescriptor programs_;
  FileDescriptor filter_;
  int device_ = 0;  // That has the filter.
};

}  // namespace plantain
