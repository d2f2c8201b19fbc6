#include "runtime/tun/tun_steering.hpp"

#include <netinet/in.h>

#include "core/forward/ip_packet.hpp"
#include "runtime/base/bpf_code.hpp"

namespace plantain {
namespace {

using namespace bpf;

constexpr int kQuicPort = 443;
// Their source port stands for the inner flow: GRE in UDP, VXLAN, VXLAN-GPE, Geneve, MPLS in UDP, and
// Linux's own port for VXLAN.
constexpr std::array kTunnelPorts{4754, 4789, 4790, 6081, 6635, 8472};

// Linux gives a datagram up once 64 of its sender's other pieces have come between two of its own, and pieces
// that several workers carry drift apart. So a pair's flows are gathered on one if it sends many.
constexpr int kMostScatteredPieces = 32;
// In ticks of about a millisecond.
constexpr int kTickBits = 20;
constexpr int kCountingTicks = 20;
constexpr int kGatheredAfterFragment = 600'000;
constexpr int kGatheredAfterPacket = 1000;  // So they part only when none is under way.
constexpr std::uint32_t kMostRemembered = 8192;

// Of two addresses that have sent fragments.
struct PairMemory {
  std::uint64_t gathered_until;
  std::uint64_t counting_until;
  std::uint64_t first_flow;  // Of the pieces since counting began,
  std::uint64_t scattered;   // and how many were of other flows.
};

// The program's stack. kHash goes from the pair's hash to the flow's.
struct Locals {
  std::uint64_t pair;
  std::uint64_t datagram;  // A hash of the pair and the fragment's id.
  std::uint64_t piece;     // Its position, and whether more follow. 0 if the packet is whole.
  std::uint64_t now;
  PairMemory entry;
};

constexpr std::int16_t local(std::size_t offset) { return std::int16_t(offset - sizeof(Locals)); }
constexpr std::int16_t kPairHash = local(offsetof(Locals, pair));
constexpr std::int16_t kDatagramHash = local(offsetof(Locals, datagram));
constexpr std::int16_t kPiece = local(offsetof(Locals, piece));
constexpr std::int16_t kNow = local(offsetof(Locals, now));
constexpr std::int16_t kEntry = local(offsetof(Locals, entry));
constexpr std::int16_t kGatheredUntil = offsetof(PairMemory, gathered_until);
constexpr Register kKnownPair = kOffset;  // Once the headers have been read.

Code fetch(Register target, std::int16_t place, Register base = kStackTop) {
  return {{BPF_LDX | BPF_MEM | BPF_DW, target, base, place, 0}};
}

Code put(Register source, std::int16_t place, Register base = kStackTop) {
  return {{BPF_STX | BPF_MEM | BPF_DW, base, source, place, 0}};
}

// The tests are BPF_JEQ and the like.
Code unless(std::uint8_t test, Register tested, std::int32_t number, const Code& then) {
  return joined({{{std::uint8_t(BPF_JMP | test), tested, 0, std::int16_t(then.size()), number}}, then});
}

Code unless_registers(std::uint8_t test, Register tested, Register other, const Code& then) {
  return joined(
      {{{std::uint8_t(BPF_JMP | BPF_X | test), tested, other, std::int16_t(then.size()), 0}}, then});
}

Code skipping(const Code& code) { return {{BPF_JMP | BPF_JA, 0, 0, std::int16_t(code.size()), 0}}; }

Code address_of(Register target, std::int16_t place) {
  return joined({with_register(BPF_MOV, target, kStackTop), with_number(BPF_ADD, target, place)});
}

Code ask(bpf_func_id function, const FileDescriptor& map, std::int16_t key) {
  return joined({{{BPF_LD | BPF_DW, kArgument, BPF_PSEUDO_MAP_FD, 0, map.get()}, {}},
                 address_of(kSecondArgument, key),
                 {{BPF_JMP | BPF_CALL, 0, 0, 0, function}}});
}

Code remember_entry(const FileDescriptor& map, std::int16_t key) {
  return joined({address_of(Register(3), kEntry), with_number(BPF_MOV, Register(4), BPF_ANY),
                 ask(BPF_FUNC_map_update_elem, map, key)});
}

FileDescriptor make_memory(std::uint32_t value_size) {
  return make(BPF_MAP_CREATE, [&](bpf_attr& request) {
    request.map_type = BPF_MAP_TYPE_LRU_HASH;
    request.key_size = sizeof(std::uint64_t);
    request.value_size = value_size;
    request.max_entries = kMostRemembered;
  });
}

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

Code read_protocol(std::int32_t place) {
  return joined({read(BPF_B, place), with_register(BPF_MOV, kProtocol, kValue)});
}

Code return_hash() {
  const Code high_half = joined({with_register(BPF_MOV, kValue, kHash), with_number(BPF_RSH, kValue, 32)});
  return joined({high_half, mix_value(), high_half, {{BPF_JMP | BPF_EXIT, 0, 0, 0, 0}}});
}

// From the id in kValue.
Code name_datagram() { return joined({with_register(BPF_XOR, kValue, kHash), put(kValue, kDatagramHash)}); }

Code if_whole(const Code& then) { return joined({fetch(kValue, kPiece), if_equal(kValue, 0, then)}); }

Code read_position() {
  return joined({fetch(kValue, kPiece), with_number(BPF_AND, kValue, kFragmentPosition)});
}

// Both leave kOffset at the transport header.
Code read_ipv4() {
  return joined({mix_words(kIpv4SourceOffset, 2), read_protocol(9), read(BPF_H, 4), name_datagram(),
                 read(BPF_H, kIpv4FragmentOffset),
                 with_number(BPF_AND, kValue, kMoreFragments | kFragmentPosition), put(kValue, kPiece),
                 read(BPF_B, 0), with_number(BPF_AND, kValue, 15), with_number(BPF_MUL, kValue, 4),
                 with_register(BPF_ADD, kOffset, kValue)});
}

Code read_ipv6() {
  const auto skip = [](int extension) {
    return if_equal(kProtocol, extension,
                    joined({read_protocol(0), read(BPF_B, 1), with_number(BPF_ADD, kValue, 1),
                            with_number(BPF_MUL, kValue, 8), with_register(BPF_ADD, kOffset, kValue)}));
  };
  const Code read_fragment = joined(
      {read_protocol(0), read(BPF_W, 4), name_datagram(), read(BPF_H, 2), with_number(BPF_RSH, kValue, 3),
       with_number(BPF_OR, kValue, kMoreFragments), put(kValue, kPiece), with_number(BPF_ADD, kOffset, 8)});
  // In the order of RFC 8200.
  return joined({mix_words(kIpv6SourceOffset, 8), read_protocol(6),
                 with_number(BPF_ADD, kOffset, kIpv6HeaderSize), skip(IPPROTO_HOPOPTS), skip(IPPROTO_DSTOPTS),
                 skip(IPPROTO_ROUTING), if_equal(kProtocol, IPPROTO_FRAGMENT, read_fragment), read_position(),
                 if_equal(kValue, 0, skip(IPPROTO_DSTOPTS))});
}

// What tells a tunnel's flows apart. Other UDP keeps to its pair's worker, and so never has to be gathered.
Code mix_label() {
  constexpr int kLabelled = 256;
  const Code label = with_number(BPF_MOV, kProtocol, kLabelled);
  Code udp = joined({read(BPF_H, 0), if_equal(kValue, kQuicPort, label), read(BPF_H, 2),
                     if_equal(kValue, kQuicPort, label)});
  for (const int port : kTunnelPorts) udp = joined({udp, if_equal(kValue, port, label)});
  // Version 0 with a key, which follows any checksum (RFC 2890).
  const Code gre = joined({read(BPF_H, 0), with_number(BPF_AND, kValue, 0xa007),
                           if_equal(kValue, 0x2000, joined({label, with_number(BPF_ADD, kOffset, 4)})),
                           if_equal(kValue, 0xa000, joined({label, with_number(BPF_ADD, kOffset, 8)}))});
  return joined({if_equal(kProtocol, IPPROTO_UDP, udp), if_equal(kProtocol, IPPROTO_GRE, gre),
                 unless(BPF_JEQ, kProtocol, kLabelled, if_whole(return_hash())),
                 if_equal(kProtocol, kLabelled, mix_words(0, 1))});
}

Code read_time(Register target, std::int32_t plus) {
  return joined({fetch(target, kNow), with_number(BPF_ADD, target, plus)});
}

Code gather_for(std::int32_t ticks) {
  return joined({read_time(kValue, ticks), fetch(kArgument, kGatheredUntil, kKnownPair),
                 unless_registers(BPF_JLE, kValue, kArgument, put(kValue, kGatheredUntil, kKnownPair))});
}

Code if_before(std::int16_t time_of_pair, const Code& then) {
  return joined({fetch(kValue, kNow), fetch(kArgument, time_of_pair, kKnownPair),
                 unless_registers(BPF_JGE, kValue, kArgument, then)});
}

// Ends the program unless the packet is a fragment.
Code find_pair(const FileDescriptor& pairs) {
  const Code gathered = joined({fetch(kHash, kPairHash), gather_for(kGatheredAfterPacket),
                                if_whole(return_hash()), gather_for(kGatheredAfterFragment)});
  return joined({ask(BPF_FUNC_map_lookup_elem, pairs, kPairHash),
                 with_register(BPF_MOV, kKnownPair, kValue),
                 if_equal(kKnownPair, 0, if_whole(return_hash())),
                 {{BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_ktime_get_ns}},
                 with_number(BPF_RSH, kValue, kTickBits),
                 put(kValue, kNow),
                 unless(BPF_JEQ, kKnownPair, 0, if_before(kGatheredUntil, gathered)),
                 if_whole(return_hash())});
}

// Only the first has the flow's label.
Code keep_pieces_together(const FileDescriptor& datagrams) {
  const Code follow = joined({ask(BPF_FUNC_map_lookup_elem, datagrams, kDatagramHash),
                              unless(BPF_JEQ, kValue, 0, fetch(kHash, 0, kValue))});
  const Code lead = joined({put(kHash, kEntry), remember_entry(datagrams, kDatagramHash), skipping(follow)});
  return joined({read_position(), if_equal(kValue, 0, lead), follow});
}

Code count_piece(const FileDescriptor& pairs) {
  constexpr std::int16_t kScattered = offsetof(PairMemory, scattered);
  const auto begin_counting = [](Register base, std::int16_t at) {
    return joined({read_time(kValue, kCountingTicks),
                   put(kValue, at + offsetof(PairMemory, counting_until), base),
                   put(kHash, at + offsetof(PairMemory, first_flow), base), with_number(BPF_MOV, kValue, 0),
                   put(kValue, at + kScattered, base)});
  };
  const Code meet = joined({begin_counting(kStackTop, kEntry), put(kValue, kEntry + kGatheredUntil),
                            remember_entry(pairs, kPairHash), return_hash()});
  const Code scattered =
      joined({fetch(kValue, kScattered, kKnownPair), with_number(BPF_ADD, kValue, 1),
              put(kValue, kScattered, kKnownPair),
              unless(BPF_JLT, kValue, kMostScatteredPieces, gather_for(kGatheredAfterFragment))});
  const Code count = joined({fetch(kValue, offsetof(PairMemory, first_flow), kKnownPair),
                             unless_registers(BPF_JEQ, kValue, kHash, scattered), return_hash()});
  return joined({if_equal(kKnownPair, 0, meet), if_before(offsetof(PairMemory, counting_until), count),
                 begin_counting(kKnownPair, 0), return_hash()});
}

}  // namespace

FileDescriptor load_steering_program(std::int32_t ip_start) {
  const FileDescriptor pairs = make_memory(sizeof(PairMemory));
  const FileDescriptor datagrams = make_memory(sizeof(std::uint64_t));
  if (!pairs || !datagrams) return {};
  const Code ipv6 = read_ipv6();
  // TCP sizes its packets so as to need none cut.
  const Code tcp = joined({if_whole(mix_words(0, 1)), return_hash()});
  return load_program(
      joined({with_register(BPF_MOV, kPacket, kArgument), with_number(BPF_MOV, kHash, 0), put(kHash, kPiece),
              put(kHash, kDatagramHash), with_number(BPF_MOV, kOffset, ip_start), read(BPF_B, 0),
              with_number(BPF_RSH, kValue, 4), if_equal(kValue, 4, joined({read_ipv4(), skipping(ipv6)})),
              ipv6, if_equal(kProtocol, IPPROTO_TCP, tcp), put(kHash, kPairHash), read_position(),
              if_equal(kValue, 0, mix_label()), find_pair(pairs), keep_pieces_together(datagrams),
              count_piece(pairs)}));
}

}  // namespace plantain
