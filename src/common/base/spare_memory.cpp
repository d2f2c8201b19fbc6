#include "common/base/spare_memory.hpp"

#include <sys/mman.h>

#include <atomic>
#include <new>
#include <stdexcept>
#include <string>
#include <utility>

#include "common/base/pages.hpp"

namespace plantain {
namespace {

constexpr std::size_t kSmallJob = 1 << 20;
constexpr std::size_t kReserve = 4 << 20;

std::atomic<void*> reserve;
thread_local bool was_granted = false;

void spend_reserve() {
  void* const start = reserve.exchange(nullptr);
  if (start == nullptr) throw std::bad_alloc();
  ::munmap(start, kReserve);
}

}  // namespace

void require_memory(std::size_t size, std::string_view what) {
  if (size <= kSmallJob) return;
  if (has_memory_to_spare(size)) return void(was_granted = true);
  throw std::runtime_error("too little memory to " + std::string(what) + ", which needs about " +
                           std::to_string((size >> 20) + 1) + " MiB more");
}

bool has_done_large_job() { return std::exchange(was_granted, false); }

void keep_memory_in_reserve() {
  if (reserve != nullptr || !has_memory_to_spare(kReserve)) return;
  void* const start = ::mmap(nullptr, kReserve, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) return;
  reserve = start;
  std::set_new_handler(spend_reserve);
}

}  // namespace plantain
