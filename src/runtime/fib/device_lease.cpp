#include "runtime/fib/device_lease.hpp"

#include <linux/if_ether.h>
#include <linux/pkt_cls.h>
#include <netinet/in.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>

#include "runtime/base/bpf_code.hpp"
#include "runtime/base/capture_settings.hpp"
#include "runtime/netlink/netlink_request.hpp"

namespace plantain {
namespace {

using namespace bpf;
using namespace netlink;

constexpr auto kThirdArgument = Register{3};
constexpr bpf_insn kExit{BPF_JMP | BPF_EXIT, 0, 0, 0, 0};

Code invoke(bpf_func_id function) { return {{BPF_JMP | BPF_CALL, 0, 0, 0, function}}; }

Code leave_to_other_filters() { return joined({with_number(BPF_MOV, kValue, TC_ACT_UNSPEC), {kExit}}); }

Code hand_back_after(const FileDescriptor& end) {
  const Code hand_back =
      joined({{{BPF_LDX | BPF_MEM | BPF_W, kArgument, kPacket, offsetof(__sk_buff, ifindex), 0}},
              with_number(BPF_MOV, kSecondArgument, BPF_F_INGRESS),
              invoke(BPF_FUNC_redirect),
              {kExit}});
  return joined({with_register(BPF_MOV, kPacket, kArgument),
                 invoke(BPF_FUNC_ktime_get_coarse_ns),
                 {{BPF_LD | BPF_DW, kArgument, BPF_PSEUDO_MAP_VALUE, 0, end.get()},
                  {},
                  {BPF_LDX | BPF_MEM | BPF_DW, kArgument, kArgument, 0, 0},
                  {BPF_JMP | BPF_JLT | BPF_X, kValue, kArgument, std::int16_t(hand_back.size()), 0}},
                 hand_back,
                 leave_to_other_filters()});
}

Code go_to_first_of(const FileDescriptor& programs) {
  return joined({{{BPF_LD | BPF_DW, kSecondArgument, BPF_PSEUDO_MAP_FD, 0, programs.get()}, {}},
                 with_number(BPF_MOV, kThirdArgument, 0),
                 invoke(BPF_FUNC_tail_call),
                 leave_to_other_filters()});
}

FileDescriptor map_of_one(bpf_map_type type, std::uint32_t size, std::uint32_t flags) {
  return make(BPF_MAP_CREATE, [&](bpf_attr& request) {
    request.map_type = type;
    request.key_size = sizeof(std::uint32_t);
    request.value_size = size;
    request.max_entries = 1;
    request.map_flags = flags;
  });
}

bool put_first(const FileDescriptor& programs, const FileDescriptor& program) {
  const std::uint32_t key = 0;
  const int value = program.get();
  bpf_attr request;
  std::memset(&request, 0, sizeof request);
  request.map_fd = programs.get();
  request.key = reinterpret_cast<std::uintptr_t>(&key);
  request.value = reinterpret_cast<std::uintptr_t>(&value);
  return ::syscall(SYS_bpf, BPF_MAP_UPDATE_ELEM, &request, sizeof request) == 0;
}

Request about_filter(int type, int flags, int device) {
  Request request(type, NLM_F_ACK | flags,
                  tcmsg{.tcm_ifindex = device,
                        .tcm_handle = 1,
                        .tcm_parent = TC_H_MAKE(TC_H_CLSACT, TC_H_MIN_EGRESS),
                        .tcm_info = std::uint32_t{kCaptureProtocol} << 16 | htons(ETH_P_ALL)});
  require(nla_put_string(request.message(), TCA_KIND, "bpf"));
  return request;
}

int outcome_of(Request& request) {
  return request.try_to_run([](const nlmsghdr& /*message*/) {});
}

}  // namespace

DeviceLease::DeviceLease() : programs_(map_of_one(BPF_MAP_TYPE_PROG_ARRAY, sizeof(int), 0)) {
  constexpr std::size_t kSize = sizeof(std::uint64_t);
  const FileDescriptor end = map_of_one(BPF_MAP_TYPE_ARRAY, kSize, BPF_F_MMAPABLE);
  void* const memory = ::mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, end.get(), 0);
  if (memory == MAP_FAILED) return;
  end_.reset(static_cast<std::atomic<std::uint64_t>*>(memory), [](void* start) { ::munmap(start, kSize); });
  if (put_first(programs_, load_program(hand_back_after(end), BPF_PROG_TYPE_SCHED_CLS)))
    filter_ = load_program(go_to_first_of(programs_), BPF_PROG_TYPE_SCHED_CLS);
}

DeviceLease::~DeviceLease() {
  if (device_ == 0) return;
  try {
    Request removal = about_filter(RTM_DELTFILTER, 0, device_);
    outcome_of(removal);
  } catch (const std::exception& error) {
    spdlog::error("{}", error.what());
  }
}

bool DeviceLease::keep(int device) {
  if (!filter_) return false;
  // Linux refuses this beside an `ingress` qdisc, which would run the filter on what leaves the router.
  Request hook(
      RTM_NEWQDISC, NLM_F_ACK | NLM_F_CREATE,
      tcmsg{.tcm_ifindex = device, .tcm_handle = TC_H_MAKE(TC_H_CLSACT, 0), .tcm_parent = TC_H_CLSACT});
  require(nla_put_string(hook.message(), TCA_KIND, "clsact"));
  Request filter =
      about_filter(RTM_NEWTFILTER, NLM_F_CREATE | (device == device_ ? NLM_F_EXCL : NLM_F_REPLACE), device);
  nlattr* const options = nla_nest_start(filter.message(), TCA_OPTIONS);
  require(nla_put_u32(filter.message(), TCA_BPF_FD, filter_.get()));
  require(nla_put_u32(filter.message(), TCA_BPF_FLAGS, TCA_BPF_FLAG_ACT_DIRECT));
  nla_nest_end(filter.message(), options);
  const int outcome = outcome_of(hook) < 0 ? -NLE_FAILURE : outcome_of(filter);
  device_ = outcome >= 0 || outcome == -NLE_EXIST ? device : 0;
  return device_ != 0;
}

}  // namespace plantain
