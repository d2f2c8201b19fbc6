#include "daemon/shell/link_sockets.hpp"

#include <utility>

namespace plantain {
namespace {

constexpr std::size_t kReceiveBatch = 8;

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
  std::vector<IpAddress> addresses;
  addresses.reserve(ports.size());
  for (const PortSettings& port : ports) addresses.push_back(port.neighbor_address.address);
  underlay_->set_neighbors(addresses);
}

void LinkSockets::send(PortNumber port, Channel channel, ByteView datagram) {
  const auto neighbor = neighbors_.find(port);
  if (neighbor == neighbors_.end()) return;
  if (const auto header = read_header(datagram); header && channel != Channel::kControl) {
    unanswered_.expect_answer(port);
  } else if (header && header->kind == DatagramKind::kHello) {
    unanswered_.note_hello(port, neighbor->second.endpoint, std::chrono::steady_clock::now());
  }
  ready_[raw(channel)].push_back(
      {port,
       {endpoint_of(neighbor->second.endpoint, channel), neighbor->second.outlet,
        channel == Channel::kData ? outer_tos(TrafficClass::kDefault) : kControlTos},
       Bytes(datagram.begin(), datagram.end())});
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
