#include "runtime/tun/tun_steering.hpp"

#include <netinet/in.h>

#include "core/forward/ip_packet.hpp"
#include "runtime/base/bpf_code.hpp"

namespace plantain {
namespace {

using namespace bpf;

// From so far after kOffset. Beyond the packet's end, the program ends and picks the first queue.
Code read(std::uint8_t size, std::int32_t place) {
  return {{std::uint8_t(BPF_LD | BPF_IND | size), 0, kOffset, 0, place}};
}

Code mix_value() {
  return joined({with_register(BPF_XOR, kHash, kValue), with_number(BPF_MUL, kHash, 0x61C8'8647)});
}

Code mix_words(std::int32_t place, std::int32_t count) {
  Code code;
  for (std::int32_t word = 0; word < count; ++word)
    code = joined({code, read(BPF_W, place + 4 * word), mix_value()});
  return code;
}

// Fragments have none, and TCP alone sizes its packets so as to need none cut.
Code mix_ports() { return if_equal(kProtocol, IPPROTO_TCP, mix_words(0, 1)); }

Code read_protocol(std::int32_t place) {
  return joined({read(BPF_B, place), with_register(BPF_MOV, kProtocol, kValue)});
}

Code return_hash() {
  const Code high_half = joined({with_register(BPF_MOV, kValue, kHash), with_number(BPF_RSH, kValue, 32)});
  return joined({high_half, mix_value(), high_half, {{BPF_JMP | BPF_EXIT, 0, 0, 0, 0}}});
}

Code steer_ipv4() {
  const Code skip_header = joined({read(BPF_B, 0), with_number(BPF_AND, kValue, 15),
                                   with_number(BPF_MUL, kValue, 4), with_register(BPF_ADD, kOffset, kValue)});
  return joined({mix_words(kIpv4SourceOffset, 2), read_protocol(9), read(BPF_H, kIpv4FragmentOffset),
                 with_number(BPF_AND, kValue, kMoreFragments | kFragmentPosition),
                 if_equal(kValue, 0, joined({skip_header, mix_ports()})), return_hash()});
}

Code steer_ipv6() {
  const Code skip_extension =
      joined({read_protocol(0), read(BPF_B, 1), with_number(BPF_ADD, kValue, 1),
              with_number(BPF_MUL, kValue, 8), with_register(BPF_ADD, kOffset, kValue)});
  Code code = joined(
      {mix_words(kIpv6SourceOffset, 8), read_protocol(6), with_number(BPF_ADD, kOffset, kIpv6HeaderSize)});
  // In the order of RFC 8200.
  for (const int extension : {IPPROTO_HOPOPTS, IPPROTO_DSTOPTS, IPPROTO_ROUTING, IPPROTO_DSTOPTS})
    code = joined({code, if_equal(kProtocol, extension, skip_extension)});
  return joined({code, mix_ports(), return_hash()});
}

}  // namespace

FileDescriptor load_steering_program(std::int32_t ip_start) {
  const Code code =
      joined({with_register(BPF_MOV, kPacket, kArgument), with_number(BPF_MOV, kHash, 0),
              with_number(BPF_MOV, kOffset, ip_start), read(BPF_B, 0), with_number(BPF_RSH, kValue, 4),
              if_equal(kValue, 4, steer_ipv4()), steer_ipv6()});
  return load_program(code);
}

}  // namespace plantain
