// Lets idle workers write a busy one's deliveries to the TUN device. A link's lane is read by one worker, but
// most of an egress's work is the kernel's, inside those writes. All workers share one.
//
// Each worker deals its deliveries into strands by flow. One worker at a time writes a strand, in order, so
// no flow is reordered, however often the writer changes.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>

#include "common/base/file_descriptor.hpp"
#include "common/base/time.hpp"
#include "runtime/joined_frames.hpp"

namespace plantain {

class WritePool {
 public:
  using Batch = std::unique_ptr<JoinedFrames>;
  using Write = absl::FunctionRef<void(JoinedFrames&)>;  // Must empty them.

  explicit WritePool(unsigned workers);

  std::size_t strands_each() const { return owners_.size(); }
  // Polls as readable while help() has something to do.
  int descriptor() const { return bell_.get(); }

  void note_busy(unsigned worker, Instant until) { owners_[worker].busy_until = until; }
  bool has_idle_worker(Instant now) const;
  // If so, its owner may write the strand's next batch itself.
  bool is_written(unsigned worker, std::size_t strand) const {
    return owners_[worker].strands[strand].unwritten == 0;
  }
  // Leaves an empty batch in its place. While too many of the worker's wait, it helps, or else waits.
  void hand_over(unsigned worker, std::size_t strand, Batch& batch, Write write);
  // Writes one batch. False if none was free to be written.
  bool help(Write write);

 private:
  struct Owner;
  struct Strand {
    Owner* owner = nullptr;
    std::deque<Batch> waiting;
    std::atomic<std::size_t> unwritten = 0;  // Also counts the one that is being written.
  };
  struct Owner {
    std::deque<Strand> strands;
    std::size_t unwritten = 0;
    std::atomic<Instant> busy_until{};
  };

  void make_ready(Strand& strand);
  void write_first_ready(std::unique_lock<std::mutex>& lock, Write write);

  std::deque<Owner> owners_;
  FileDescriptor bell_;
  std::mutex mutex_;  // Never held during a write.
  std::condition_variable written_;
  std::deque<Strand*> ready_;  // Those that wait, and have no writer.
  std::vector<Batch> spare_;
};

}  // namespace plantain
