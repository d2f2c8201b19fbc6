// The little eBPF that a TUN device is given. Most hosts ask for CAP_BPF.
#pragma once

#include <linux/bpf.h>

#include <functional>
#include <vector>

#include "common/base/file_descriptor.hpp"

namespace plantain::bpf {

using Code = std::vector<bpf_insn>;

// A call or a load from the packet fills kValue, and spares only the registers from kPacket on. A load finds
// the packet there.
enum Register : std::uint8_t {
  kValue = 0,
  kArgument,
  kSecondArgument,
  kPacket = 6,
  kHash,
  kOffset,
  kProtocol,
  kStackTop
};

Code joined(std::initializer_list<Code> parts);
Code with_number(std::uint8_t operation, Register target, std::int32_t number);
Code with_register(std::uint8_t operation, Register target, Register source);
Code if_equal(Register tested, std::int32_t number, const Code& then);

// Both give none, with errno set, if the kernel refuses.
FileDescriptor make(bpf_cmd command, const std::function<void(bpf_attr&)>& describe);
FileDescriptor load_program(const Code& code, bpf_prog_type type = BPF_PROG_TYPE_SOCKET_FILTER);

}  // namespace plantain::bpf
