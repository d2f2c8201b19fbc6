#include "runtime/frame_filter.hpp"

#include <sys/mman.h>

#include <atomic>

#include "core/wire/traffic_class.hpp"
#include "runtime/bpf_code.hpp"

namespace plantain {
namespace {

using namespace bpf;

constexpr Register kQueue = kHash;
constexpr Register kIsExpedited = kOffset;
constexpr std::int32_t kMostCredit = 256;

struct alignas(64) QueueMemory {  // A cache line.
  std::atomic<std::uint64_t> offered;
  std::atomic<std::uint64_t> most_offered;
  std::atomic<std::uint64_t> limited_until;  // In nanoseconds of the steady clock.
  std::uint64_t credit;                      // Only the filter uses it, and a race costs a frame at most.
};

Code read_field(Register target, std::int16_t place) {
  return {{BPF_LDX | BPF_MEM | BPF_W, target, kPacket, place, 0}};
}

Code read_shared(Register target, std::int16_t place) {
  return {{BPF_LDX | BPF_MEM | BPF_DW, target, kQueue, place, 0}};
}

Code if_less(Register tested, Register other, const Code& then) {
  return joined({{{BPF_JMP | BPF_JGE | BPF_X, tested, other, std::int16_t(then.size()), 0}}, then});
}

Code call(bpf_func_id function) { return {{BPF_JMP | BPF_CALL, 0, 0, 0, function}}; }

Code keep_bytes(const Code& count) { return joined({count, {{BPF_JMP | BPF_EXIT, 0, 0, 0, 0}}}); }

Code pass() { return keep_bytes(read_field(kValue, offsetof(__sk_buff, len))); }

Code find_queue(const FileDescriptor& map) {
  constexpr std::int16_t kKey = -4;
  return joined({read_field(kValue, offsetof(__sk_buff, queue_mapping)),
                 {{BPF_STX | BPF_MEM | BPF_W, kStackTop, kValue, kKey, 0}},
                 with_register(BPF_MOV, kSecondArgument, kStackTop),
                 with_number(BPF_ADD, kSecondArgument, kKey),
                 {{BPF_LD | BPF_DW, kArgument, BPF_PSEUDO_MAP_FD, 0, map.get()}, {}},
                 call(BPF_FUNC_map_lookup_elem),
                 if_equal(kValue, 0, pass()),
                 with_register(BPF_MOV, kQueue, kValue)});
}

Code count_and_pass() {
  return joined({with_number(BPF_MOV, kArgument, 1),
                 {{BPF_STX | BPF_XADD | BPF_DW, kQueue, kArgument, offsetof(QueueMemory, offered), 0}},
                 pass()});
}

// The DSCP is four bits further left in IPv6 than in IPv4.
Code find_class() {
  Code code = joined({{{BPF_LD | BPF_ABS | BPF_H, 0, 0, 0, 0}},
                      with_register(BPF_MOV, kProtocol, kValue),
                      with_number(BPF_RSH, kProtocol, 12),
                      if_equal(kProtocol, 6, with_number(BPF_RSH, kValue, 4)),
                      with_number(BPF_AND, kValue, 0xfc)});
  for (int tos = 0; tos <= UINT8_MAX; tos += 4) {
    if (class_of(tos) == TrafficClass::kExpedited)
      code = joined({code, if_equal(kValue, tos, with_number(BPF_MOV, kIsExpedited, 1))});
  }
  return joined({with_number(BPF_MOV, kIsExpedited, 0), code});
}

// From what is in kValue.
Code change_credit(std::int32_t change) {
  return joined({with_number(BPF_ADD, kValue, change),
                 {{BPF_STX | BPF_MEM | BPF_DW, kQueue, kValue, offsetof(QueueMemory, credit), 0}}});
}

// Each other frame that passes lets one expedited frame exceed the limit, so a flood of those shuts nobody
// out.
Code filter_with(const FileDescriptor& map) {
  const Code drop = keep_bytes(with_number(BPF_MOV, kValue, 0));
  const Code read_credit = read_shared(kValue, offsetof(QueueMemory, credit));
  const Code earn = joined({read_credit, with_number(BPF_MOV, kArgument, kMostCredit),
                            if_less(kValue, kArgument, change_credit(1))});
  const Code within_limit = joined({if_equal(kIsExpedited, 0, earn), count_and_pass()});
  const Code beyond_limit = joined({if_equal(kIsExpedited, 0, drop), read_credit, if_equal(kValue, 0, drop),
                                    change_credit(-1), count_and_pass()});
  return joined({with_register(BPF_MOV, kPacket, kArgument), find_queue(map), find_class(),
                 read_shared(kValue, offsetof(QueueMemory, offered)),
                 read_shared(kArgument, offsetof(QueueMemory, most_offered)),
                 if_less(kValue, kArgument, within_limit), call(BPF_FUNC_ktime_get_ns),
                 read_shared(kArgument, offsetof(QueueMemory, limited_until)),
                 if_less(kValue, kArgument, beyond_limit), within_limit});
}

}  // namespace

struct FrameFilter::Shared : QueueMemory {};

FrameFilter::FrameFilter(unsigned queues) {
  const FileDescriptor map = make(BPF_MAP_CREATE, [&](bpf_attr& request) {
    request.map_type = BPF_MAP_TYPE_ARRAY;
    request.key_size = sizeof(std::uint32_t);
    request.value_size = sizeof(Shared);
    request.max_entries = queues;
    request.map_flags = BPF_F_MMAPABLE;
  });
  const std::size_t size = queues * sizeof(Shared);
  void* const memory =
      map ? ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, map.get(), 0) : MAP_FAILED;
  if (memory == MAP_FAILED) return;
  queues_.reset(static_cast<Shared*>(memory), [=](Shared*) { ::munmap(memory, size); });
  program_ = load_program(filter_with(map));
}

std::optional<std::uint64_t> FrameFilter::offered_to(unsigned queue) const {
  return program_ ? std::optional(queues_[queue].offered.load()) : std::nullopt;
}

void FrameFilter::limit(unsigned queue, std::uint64_t most_offered, Instant until) const {
  if (!program_) return;
  queues_[queue].most_offered.store(most_offered, std::memory_order_relaxed);
  queues_[queue].limited_until.store(until.time_since_epoch() / 1ns, std::memory_order_release);
}

}  // namespace plantain
