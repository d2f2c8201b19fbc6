#include "runtime/frame_counts.hpp"

#include <sys/mman.h>

#include <atomic>

#include "runtime/bpf_code.hpp"

namespace plantain {
namespace {

using namespace bpf;

Code read_field(Register target, std::int16_t place) {
  return {{BPF_LDX | BPF_MEM | BPF_W, target, kPacket, place, 0}};
}

Code count_and_pass(const FileDescriptor& map) {
  constexpr std::int16_t kKey = -4;
  const Code find_count = joined({read_field(kValue, offsetof(__sk_buff, queue_mapping)),
                                  {{BPF_STX | BPF_MEM | BPF_W, kStackTop, kValue, kKey, 0}},
                                  with_register(BPF_MOV, kSecondArgument, kStackTop),
                                  with_number(BPF_ADD, kSecondArgument, kKey),
                                  {{BPF_LD | BPF_DW, kArgument, BPF_PSEUDO_MAP_FD, 0, map.get()}, {}},
                                  {{BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_map_lookup_elem}}});
  const Code add_one_if_found = joined({with_number(BPF_MOV, kArgument, 1),
                                        {{BPF_JMP | BPF_JEQ, kValue, 0, 1, 0}},
                                        {{BPF_STX | BPF_XADD | BPF_DW, kValue, kArgument, 0, 0}}});
  return joined({with_register(BPF_MOV, kPacket, kArgument),
                 find_count,
                 add_one_if_found,
                 read_field(kValue, offsetof(__sk_buff, len)),
                 {{BPF_JMP | BPF_EXIT, 0, 0, 0, 0}}});
}

}  // namespace

struct alignas(64) FrameCounts::Count {  // A cache line.
  std::atomic<std::uint64_t> frames;
};

FrameCounts::FrameCounts(unsigned queues) {
  const FileDescriptor map = make(BPF_MAP_CREATE, [&](bpf_attr& request) {
    request.map_type = BPF_MAP_TYPE_ARRAY;
    request.key_size = sizeof(std::uint32_t);
    request.value_size = sizeof(Count);
    request.max_entries = queues;
    request.map_flags = BPF_F_MMAPABLE;
  });
  const std::size_t size = queues * sizeof(Count);
  void* const memory = map ? ::mmap(nullptr, size, PROT_READ, MAP_SHARED, map.get(), 0) : MAP_FAILED;
  if (memory == MAP_FAILED) return;
  counts_.reset(static_cast<const Count*>(memory), [=](const Count*) { ::munmap(memory, size); });
  filter_ = load_program(count_and_pass(map));
}

std::optional<std::uint64_t> FrameCounts::offered_to(unsigned queue) const {
  return filter_ ? std::optional(counts_[queue].frames.load()) : std::nullopt;
}

}  // namespace plantain
