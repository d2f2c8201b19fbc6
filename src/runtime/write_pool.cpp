#include "runtime/write_pool.hpp"

#include <sys/eventfd.h>

#include <algorithm>

#include "common/base/invariant.hpp"

namespace plantain {
namespace {

// Enough to keep the others busy. More would be a queue that rule P7 cannot see.
constexpr std::size_t kBatchesPerStrand = 3;

}  // namespace

WritePool::WritePool(unsigned workers)
    : owners_(workers), bell_(checked(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")) {
  for (Owner& owner : owners_) {
    while (owner.strands.size() < strands_each()) owner.strands.emplace_back().owner = &owner;
  }
}

bool WritePool::has_idle_worker(Instant now) const {
  return std::ranges::any_of(owners_, [now](const Owner& owner) { return owner.busy_until.load() <= now; });
}

void WritePool::hand_over(unsigned worker, std::size_t strand, Batch& batch, Write write) {
  Owner& owner = owners_[worker];
  Strand& chosen = owner.strands[strand];
  std::unique_lock lock(mutex_);
  if (spare_.empty()) spare_.push_back(std::make_unique<JoinedFrames>());
  chosen.waiting.push_back(std::exchange(batch, std::move(spare_.back())));
  spare_.pop_back();
  ++owner.unwritten;
  if (chosen.unwritten++ == 0) make_ready(chosen);
  while (owner.unwritten > kBatchesPerStrand * strands_each())
    ready_.empty() ? written_.wait(lock) : write_first_ready(lock, write);
}

bool WritePool::help(Write write) {
  std::unique_lock lock(mutex_);
  if (ready_.empty()) return false;
  write_first_ready(lock, write);
  return true;
}

void WritePool::make_ready(Strand& strand) {
  PLANTAIN_INVARIANT(strand.unwritten == strand.waiting.size());
  if (ready_.empty()) ::eventfd_write(descriptor(), 1);
  ready_.push_back(&strand);
}

void WritePool::write_first_ready(std::unique_lock<std::mutex>& lock, Write write) {
  Strand& strand = *ready_.front();
  ready_.pop_front();
  if (eventfd_t rings = 0; ready_.empty()) ::eventfd_read(descriptor(), &rings);
  Batch batch = std::move(strand.waiting.front());
  strand.waiting.pop_front();
  lock.unlock();
  write(*batch);
  lock.lock();
  spare_.push_back(std::move(batch));
  --strand.owner->unwritten;
  if (--strand.unwritten > 0) make_ready(strand);
  written_.notify_all();
}

}  // namespace plantain
