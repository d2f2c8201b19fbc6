#include "runtime/base/bpf_code.hpp"

#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>

namespace plantain::bpf {

Code joined(std::initializer_list<Code> parts) {
  Code code;
  for (const Code& part : parts) code.insert(code.end(), part.begin(), part.end());
  return code;
}

Code with_number(std::uint8_t operation, Register target, std::int32_t number) {
  return {{std::uint8_t(BPF_ALU64 | operation), target, 0, 0, number}};
}

Code with_register(std::uint8_t operation, Register target, Register source) {
  return {{std::uint8_t(BPF_ALU64 | BPF_X | operation), target, source, 0, 0}};
}

Code if_equal(Register tested, std::int32_t number, const Code& then) {
  return joined({{{BPF_JMP | BPF_JNE, tested, 0, std::int16_t(then.size()), number}}, then});
}

FileDescriptor make(bpf_cmd command, const std::function<void(bpf_attr&)>& describe) {
  bpf_attr request;
  std::memset(&request, 0, sizeof request);  // All of the union, as the kernel demands.
  describe(request);
  return FileDescriptor(static_cast<int>(::syscall(SYS_bpf, command, &request, sizeof request)));
}

FileDescriptor load_program(const Code& code, bpf_prog_type type) {
  return make(BPF_PROG_LOAD, [&](bpf_attr& request) {
    request.prog_type = type;
    request.insn_cnt = code.size();
    request.insns = reinterpret_cast<std::uintptr_t>(code.data());
    request.license = reinterpret_cast<std::uintptr_t>("");
  });
}

}  // namespace plantain::bpf
