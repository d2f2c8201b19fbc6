// A router's TUN or TAP device, with a queue for each worker. One thread watches it and, if it is deleted,
// opens it again; the workers then find their new queues waiting.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>
#include <string>

#include "core/forward/packet_limits.hpp"
#include "runtime/base/mailbox.hpp"
#include "runtime/tun/frame_filter.hpp"
#include "runtime/tun/tun_queue.hpp"

namespace plantain {

class TunDevice {
 public:
  enum class State : std::uint8_t { kUp, kDown, kGone };

  // What the router's last life had open.
  struct Kept {
    std::vector<FileDescriptor> queues;
    Instant read_until;  // It had read all that came before.
  };

  // As open(), but it goes on with the kept queues if they are this device's.
  TunDevice(std::string name, unsigned queues, DeviceKind kind = DeviceKind::kTun, Kept kept = {});

  // Creates the device, or attaches to one that is ready, and brings it up. Throws with a message for the
  // operator.
  void open(std::vector<FileDescriptor> kept = {});
  // Copies of its open queues, in order. Any thread may ask.
  std::vector<FileDescriptor> queues() const;
  // If it has gone on with kept queues: what waits in them came after this.
  std::optional<Instant> unread_since() const { return unread_since_; }
  // Also for when it is opened again. Until this is changed the device's MTU is the host's to set.
  // False if the kernel refuses.
  bool set_mtu(int mtu);
  // Wherever the device is: it keeps working if it is renamed or moved to another network namespace.
  State state() const;
  const std::string& name() const { return name_; }
  // The kernel's index, which outlasts a change of name. Any thread may ask.
  int index() const { return index_; }
  // Whether the host has given it an address or a route. True where that cannot be seen: in another
  // namespace.
  bool is_set_up() const;
  // Brings drops() and queue_length() up to date, if queue_figures() can see them.
  void count_drops();
  // Packets that its queues had no room for. Any thread may ask.
  std::uint64_t drops() const { return drops_; }
  // The most frames that each queue can hold. Any thread may ask.
  std::size_t queue_length() const { return queue_length_; }
  const FrameFilter& filter() const { return filter_; }

  // For the worker of that number.
  Mailbox<TunQueue::Ends>& queues_for(unsigned worker) { return handed_over_.at(worker); }

 private:
  // Taken for the length where that cannot be seen, and more than anybody would set.
  static constexpr std::size_t kLongestQueue = 1 << 17;

  bool apply_mtu() const;

  std::string name_;
  const DeviceKind kind_;
  std::atomic<int> index_ = 0;
  std::atomic<int> mtu_ = kCustomerMtu;
  std::uint64_t dropped_sends_ = 0;  // The kernel's count, as last seen.
  std::atomic<std::uint64_t> drops_ = 0;
  std::atomic<std::size_t> queue_length_ = kLongestQueue;
  std::deque<Mailbox<TunQueue::Ends>> handed_over_;
  FrameFilter filter_;
  FileDescriptor first_queue_;
  std::optional<Instant> unread_since_;
  mutable std::mutex mutex_;
  std::vector<FileDescriptor> queues_;  // Guarded by it.
};

}  // namespace plantain
