#include "runtime/tun/frame_filter.hpp"

#include <sys/mman.h>

#include <atomic>

#include "core/forward/ip_packet.hpp"
#include "core/link/queue/protected_traffic.hpp"
#include "runtime/base/bpf_code.hpp"

namespace plantain {
namespace {

using namespace bpf;

constexpr Register kQueue = kHash;
constexpr Register kKind = kOffset;
constexpr Register kPair =
    kProtocol;  // A hash of the addresses, and then the queue's memory, moved on by it.
constexpr std::int32_t kMostCredit = 256;
constexpr int kPairBits = 6;
// A pair of addresses is light while it has no more than one frame in so many, and a burst.
constexpr std::int32_t kLightPart = 8;
constexpr std::int32_t kLightBurst = 64 * kLightPart;

// Races among the filter's own fields cost a frame at most.
struct alignas(64) QueueMemory {  // A cache line.
  std::atomic<std::uint64_t> offered;
  std::atomic<std::uint64_t> most_offered;
  std::atomic<std::uint64_t> most_with_minorities;
  std::atomic<std::uint64_t> limited_until;  // In nanoseconds of the steady clock.
  std::uint64_t voice_credit;
  std::uint64_t tcp_credit;
  std::uint64_t light_credit;
  std::uint64_t pair_paid_until[1 << kPairBits];  // By the count of `offered`.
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

Code read_pair(Register target) {
  return {{BPF_LDX | BPF_MEM | BPF_DW, target, kPair, offsetof(QueueMemory, pair_paid_until), 0}};
}

Code read_offered(Register target, std::int32_t plus) {
  return joined({read_shared(target, offsetof(QueueMemory, offered)), with_number(BPF_ADD, target, plus)});
}

Code count_and_pass() {
  return joined({with_number(BPF_MOV, kArgument, 1),
                 {{BPF_STX | BPF_XADD | BPF_DW, kQueue, kArgument, offsetof(QueueMemory, offered), 0}},
                 pass()});
}

Code charge_pair() {
  const Code take_bound = with_register(BPF_MOV, kValue, kArgument);
  return joined({read_pair(kValue),
                 read_offered(kArgument, 0),
                 if_less(kValue, kArgument, take_bound),
                 with_number(BPF_ADD, kValue, kLightPart),
                 with_number(BPF_ADD, kArgument, 2 * kLightBurst),
                 if_less(kArgument, kValue, take_bound),
                 {{BPF_STX | BPF_MEM | BPF_DW, kPair, kValue, offsetof(QueueMemory, pair_paid_until), 0}}});
}

Code read_packet(std::uint8_t size, std::int32_t place) {
  return {{std::uint8_t(BPF_LD | BPF_ABS | size), 0, 0, 0, place}};
}

// A read beyond the end would drop the frame, where the router should count it as malformed.
Code pass_if_shorter(std::int32_t size) {
  return joined({read_field(kValue, offsetof(__sk_buff, len)), with_number(BPF_MOV, kArgument, size),
                 if_less(kValue, kArgument, count_and_pass())});
}

struct Layout {
  std::int32_t size, tos_shift, protocol, addresses;  // The addresses end the header.
};

Code read_header(const Layout& layout, std::int32_t start) {
  Code code = joined({pass_if_shorter(start + layout.size), read_packet(BPF_B, start + layout.protocol),
                      if_equal(kValue, IPPROTO_TCP, with_number(BPF_MOV, kKind, ProtectedTraffic::kTcp)),
                      read_packet(BPF_H, start), with_number(BPF_RSH, kValue, layout.tos_shift),
                      with_number(BPF_AND, kValue, 0xfc)});
  for (int tos = 0; tos <= UINT8_MAX; tos += 4) {
    if (class_of(tos) == TrafficClass::kExpedited)
      code = joined({code, if_equal(kValue, tos, with_number(BPF_MOV, kKind, ProtectedTraffic::kVoice))});
  }
  for (std::int32_t place = layout.addresses; place < layout.size; place += 4) {
    code = joined({code, read_packet(BPF_W, start + place), with_register(BPF_XOR, kPair, kValue),
                   with_number(BPF_MUL, kPair, 0x61C8'8647)});
  }
  return code;
}

Code find_kind_and_pair(std::int32_t start) {
  const Code ipv6 = read_header({kIpv6HeaderSize, 4, 6, kIpv6SourceOffset}, start);
  const Code ipv4 = joined({read_header({kIpv4HeaderSize, 0, 9, kIpv4SourceOffset}, start),
                            {{BPF_JMP | BPF_JA, 0, 0, std::int16_t(ipv6.size()), 0}}});
  return joined({with_number(BPF_MOV, kKind, ProtectedTraffic::kOther), with_number(BPF_MOV, kPair, 0),
                 pass_if_shorter(start + 1), read_packet(BPF_B, start), with_number(BPF_RSH, kValue, 4),
                 if_equal(kValue, 4, ipv4), ipv6, with_number(BPF_RSH, kPair, 32 - kPairBits),
                 with_number(BPF_AND, kPair, (1 << kPairBits) - 1),
                 with_number(BPF_MUL, kPair, sizeof(std::uint64_t)), with_register(BPF_ADD, kPair, kQueue)});
}

// From what is in kValue.
Code change_credit(std::int16_t credit, std::int32_t change) {
  return joined(
      {with_number(BPF_ADD, kValue, change), {{BPF_STX | BPF_MEM | BPF_DW, kQueue, kValue, credit, 0}}});
}

Code earn(std::int16_t credit) {
  return joined({read_shared(kValue, credit), with_number(BPF_MOV, kArgument, kMostCredit),
                 if_less(kValue, kArgument, change_credit(credit, 1))});
}

Code pass_on_credit(std::int16_t credit) {
  return joined(
      {read_shared(kValue, credit), with_number(BPF_MOV, kArgument, 0),
       if_less(kArgument, kValue, joined({change_credit(credit, -1), charge_pair(), count_and_pass()}))});
}

Code if_below(std::int16_t limit, const Code& then) {
  return joined({read_offered(kValue, 0), read_shared(kArgument, limit), if_less(kValue, kArgument, then)});
}

// Each frame within the limit lets one of each other kind exceed it, and one of a light pair. So no flood
// shuts anybody out, whatever its kind and however many its addresses.
Code filter_with(const FileDescriptor& map, std::int32_t ip_start) {
  const Code voice_earns = earn(offsetof(QueueMemory, voice_credit));
  const Code tcp_earns = earn(offsetof(QueueMemory, tcp_credit));
  const Code within_limit =
      joined({if_equal(kKind, ProtectedTraffic::kVoice, tcp_earns),
              if_equal(kKind, ProtectedTraffic::kTcp, voice_earns),
              if_equal(kKind, ProtectedTraffic::kOther, joined({voice_earns, tcp_earns})),
              earn(offsetof(QueueMemory, light_credit)), charge_pair(), count_and_pass()});
  const Code minorities =
      joined({if_equal(kKind, ProtectedTraffic::kTcp, pass_on_credit(offsetof(QueueMemory, tcp_credit))),
              read_pair(kValue), read_offered(kArgument, kLightBurst),
              if_less(kValue, kArgument, pass_on_credit(offsetof(QueueMemory, light_credit)))});
  const Code beyond_limit =
      joined({if_equal(kKind, ProtectedTraffic::kVoice, pass_on_credit(offsetof(QueueMemory, voice_credit))),
              if_below(offsetof(QueueMemory, most_with_minorities), minorities),
              keep_bytes(with_number(BPF_MOV, kValue, 0))});
  return joined({with_register(BPF_MOV, kPacket, kArgument), find_queue(map), find_kind_and_pair(ip_start),
                 if_below(offsetof(QueueMemory, most_offered), within_limit), call(BPF_FUNC_ktime_get_ns),
                 read_shared(kArgument, offsetof(QueueMemory, limited_until)),
                 if_less(kValue, kArgument, beyond_limit), within_limit});
}

}  // namespace

struct FrameFilter::Shared : QueueMemory {};

FrameFilter::FrameFilter(unsigned queues, std::int32_t ip_start) {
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
  program_ = load_program(filter_with(map, ip_start));
}

std::optional<std::uint64_t> FrameFilter::offered_to(unsigned queue) const {
  return program_ ? std::optional(queues_[queue].offered.load()) : std::nullopt;
}

void FrameFilter::limit(unsigned queue, const DeviceBacklog::Limit& limit) const {
  if (!program_) return;
  queues_[queue].most_offered.store(limit.most_offered, std::memory_order_relaxed);
  queues_[queue].most_with_minorities.store(limit.most_with_minorities, std::memory_order_relaxed);
  queues_[queue].limited_until.store(limit.until.time_since_epoch() / 1ns, std::memory_order_release);
}

}  // namespace plantain
