#include "lab/sim/transfers.hpp"

#include <netinet/in.h>

#include <algorithm>

#include "core/forward/ecn.hpp"
#include "core/forward/ip_packet.hpp"

namespace plantain::sim {
namespace {

constexpr std::size_t kDataSize = 1400;
constexpr std::size_t kAnswerSize = 80;
constexpr std::size_t kBodyOffset = kIpv4HeaderSize + 8;
// Test packets' hosts start at 64.
constexpr std::uint8_t kHost = 9;
constexpr std::uint8_t kEcnCapable = 2;

struct Body {
  std::uint64_t flow = 0;
  Answer fields;
};

std::size_t count_flows(const Scenario& scenario) {
  std::size_t flows = 0;
  for (const Transfer& transfer : scenario.traffic.transfers) flows += transfer.flows;
  return flows;
}

void write_address(RouterIndex router, std::uint8_t* out) {
  std::memcpy(out, lab_prefix(router, IpFamily::kV4).address.bytes.data(), 3);
  out[3] = kHost;
}

}  // namespace

Transfers::Transfers(const Scenario& scenario, Fabric& fabric)
    : scenario_(scenario), fabric_(fabric), agenda_(count_flows(scenario)) {}

void Transfers::start(Instant zero) {
  zero_ = zero;
  const auto seconds = std::chrono::ceil<std::chrono::seconds>(scenario_.duration).count();
  for (const Transfer& transfer : scenario_.traffic.transfers) {
    flows_.insert(flows_.end(), transfer.flows, {outcomes_.size(), CubicSender(zero + transfer.from)});
    outcomes_.push_back({.transfer = transfer, .mbps_by_second = std::vector<double>(seconds)});
  }
  for (std::uint32_t flow = 0; flow < flows_.size(); ++flow) schedule(flow);
}

void Transfers::schedule(std::uint32_t flow) {
  const Instant due = std::max(flows_[flow].sender.next_wake(), fabric_.now());
  agenda_.set(flow, due < zero_ + outcomes_[flows_[flow].transfer].transfer.to ? due : kNever);
}

void Transfers::send_next() {
  const std::uint32_t flow = agenda_.first().actor;
  CubicSender& sender = flows_[flow].sender;
  sender.advance(fabric_.now());
  if (sender.may_send(fabric_.now())) {
    offer(flow, false, {.number = sender.send(fabric_.now())});
    ++outcomes_[flows_[flow].transfer].sent;
  }
  schedule(flow);
}

void Transfers::offer(std::uint32_t flow, bool is_answer, const Answer& fields) {
  const Transfer& transfer = outcomes_[flows_[flow].transfer].transfer;
  auto [source, destination] = transfer.pair;
  if (is_answer) std::swap(source, destination);
  Bytes packet = fabric_.spare_buffer();
  packet.assign(is_answer ? kAnswerSize : kDataSize, 0);
  packet[0] = 0x45;
  packet[1] = transfer.dscp << 2 | (transfer.ecn && !is_answer ? kEcnCapable : 0);
  store_be16(&packet[kIpv4FragmentOffset], kDontFragment);
  packet[8] = 255;
  packet[9] = IPPROTO_UDP;
  write_address(source, &packet[kIpv4SourceOffset]);
  write_address(destination, &packet[kIpv4SourceOffset + 4]);
  set_ip_length(packet);
  // The ports come from the seed, so that each seed hashes its flows to other paths.
  store(&packet[kIpv4HeaderSize], static_cast<std::uint32_t>(scramble(scramble(scenario_.seed) + flow)));
  store_be16(&packet[kIpv4HeaderSize + 4], packet.size() - kIpv4HeaderSize);
  store(&packet[kBodyOffset], Body{flow, fields});
  fabric_.offer(source, std::move(packet));
}

bool Transfers::receive(RouterIndex router, ByteView packet) {
  const bool is_answer = packet.size() == kAnswerSize;
  if ((!is_answer && packet.size() != kDataSize) || !is_ipv4(packet)) return false;
  if (packet[9] != IPPROTO_UDP || packet[kIpv4SourceOffset + 3] != kHost) return false;
  const auto [flow, fields] = load<Body>(&packet[kBodyOffset]);
  if (flow >= flows_.size()) return false;
  const RouterPair pair = outcomes_[flows_[flow].transfer].transfer.pair;
  if (router != (is_answer ? pair.source : pair.destination)) return false;
  if (is_answer) {
    flows_[flow].sender.hear(fields, fabric_.now());
    schedule(flow);
  } else {
    answer(flow, fields.number, (tos_of(packet) & kEcnBits) == kCongestionExperienced);
  }
  return true;
}

void Transfers::answer(std::uint32_t flow, std::uint64_t number, bool is_marked) {
  Flow& receiver = flows_[flow];
  TransferOutcome& outcome = outcomes_[receiver.transfer];
  if (number >= receiver.arrived.size()) receiver.arrived.resize(number + 1);
  if (receiver.arrived[number]) {
    ++outcome.duplicated;
    return;
  }
  receiver.arrived[number] = true;
  receiver.marks += is_marked;
  outcome.marked += is_marked;
  ++outcome.delivered;
  const std::size_t second = (fabric_.now() - zero_) / 1s;
  if (second < outcome.mbps_by_second.size()) outcome.mbps_by_second[second] += kDataSize * 8e-6;

  Answer fields{.number = number, .marks = receiver.marks};
  for (std::uint64_t back = 0; back < std::min<std::uint64_t>(64, number); ++back) {
    fields.earlier |= std::uint64_t{receiver.arrived[number - 1 - back]} << back;
  }
  offer(flow, true, fields);
}

}  // namespace plantain::sim
