#include "daemon/ports/link_sockets.hpp"

#include <spdlog/spdlog.h>

#include <utility>

namespace plantain {
namespace {

constexpr std::size_t kReceiveBatch = 8;
constexpr int kMostNotices = 10;
constexpr Duration kNoticeInterval = 10s;

}  // namespace

LinkSockets::LinkSockets(std::unique_ptr<ControlUnderlay> underlay, const std::vector<PortSettings>& ports)
    : underlay_(std::move(underlay)), batch_(kReceiveBatch, kLongestMessage) {
  set_ports(ports);
}

void LinkSockets::set_ports(const std::vector<PortSettings>& ports) {
  const std::map<PortNumber, Destination> old = std::exchange(neighbors_, {});
  for (const PortSettings& port : ports) {
    const Destination& to = neighbors_[port.number] = {port.neighbor_address, port.outlet};
    const auto was = old.find(port.number);
    if (was == old.end() || was->second != to) unanswered_.expect_answer(port.number);
  }
  if (neighbors_ == old && !old.empty()) return;
  std::erase_if(roaming_, [&](const auto& entry) {
    return !neighbors_.contains(entry.first) || neighbors_.at(entry.first) != old.at(entry.first);
  });
  tell_neighbors_apart();
}

void LinkSockets::tell_neighbors_apart() {
  std::vector<IpAddress> addresses;
  addresses.reserve(neighbors_.size());
  for (const auto& [port, to] : neighbors_)
    addresses.push_back((roaming_.contains(port) ? roaming_.at(port) : to.endpoint).address);
  underlay_->set_neighbors(addresses);
}

void LinkSockets::follow(PortNumber port, const Endpoint& to) {
  if (std::exchange(roaming_[port], to) == to) return;
  tell_neighbors_apart();
  const Instant now = Instant::clock::now();
  if (now < next_notice_) return;
  next_notice_ = std::max(next_notice_, now - kMostNotices * kNoticeInterval) + kNoticeInterval;
  spdlog::info("port {}: the neighbor is now at {}", raw(port), to_string(to));
}

void LinkSockets::send_to(PortNumber port, Channel channel, ByteView datagram, const Endpoint& to) {
  const auto neighbor = neighbors_.find(port);
  if (neighbor == neighbors_.end()) return;
  const DatagramKind kind = read_header(datagram).value_or(DatagramHeader{}).kind;
  const std::uint8_t tos = kind == DatagramKind::kPulse ? outer_tos(TrafficClass::kDefault) : kControlTos;
  ready_[raw(channel)].push_back(
      {port, {to, neighbor->second.outlet, tos}, Bytes(datagram.begin(), datagram.end())});
}

void LinkSockets::send(PortNumber port, Channel channel, ByteView datagram) {
  const auto neighbor = neighbors_.find(port);
  if (neighbor == neighbors_.end()) return;
  if (const auto header = read_header(datagram); header && channel != Channel::kControl) {
    unanswered_.expect_answer(port);
  } else if (header && header->kind == DatagramKind::kHello) {
    unanswered_.note_hello(port, neighbor->second.endpoint, std::chrono::steady_clock::now());
  }
  send_to(port, channel, datagram, endpoint_of(neighbor->second.endpoint, channel));
}

void LinkSockets::flush() {
  for (const Channel channel : {Channel::kControl, Channel::kBeat, Channel::kData}) {
    underlay_->send(channel, ready_[raw(channel)]);
    ready_[raw(channel)].clear();
  }
}

std::uint64_t LinkSockets::drops() const {
  return underlay_->drops(Channel::kControl) + underlay_->drops(Channel::kBeat);
}

}  // namespace plantain
