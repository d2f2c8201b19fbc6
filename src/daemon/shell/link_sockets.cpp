#include "daemon/shell/link_sockets.hpp"

#include <utility>

#include "runtime/socket_address.hpp"

namespace plantain {
namespace {

constexpr std::size_t kReceiveBatch = 8;
// Whole pages, so that a datagram of the usual size takes one.
constexpr std::size_t kReceiveSlotBytes = std::bit_ceil(kMaxUdpPayload);
constexpr std::size_t kSendBatch = 32;

}  // namespace

LinkSockets::LinkSockets(const RouterConfig& config)
    : lines_{Line{UdpSocket(config.listen)},
             Line{UdpSocket(endpoint_of(config.listen, Channel::kBeat), {.report_errors = true})}},
      batch_(kReceiveBatch, kReceiveSlotBytes),
      random_(raw(config.router.id), ::getpid()) {
  if (!config.lab.conditions_file.empty()) conditions_ = ConditionsFile::open(config.lab.conditions_file);
  set_ports(config.router.ports);
}

void LinkSockets::set_ports(const std::vector<PortSettings>& ports) {
  const std::map<PortNumber, Endpoint> old = std::exchange(neighbors_, {});
  for (const PortSettings& port : ports) {
    neighbors_[port.number] = port.neighbor_address;
    const auto was = old.find(port.number);
    if (was == old.end() || was->second != port.neighbor_address) unanswered_.expect_answer(port.number);
  }
}

void LinkSockets::release_scratch() {
  batch_.release_scratch();
  for (Line& line : lines_) {
    if (line.ready.capacity() > kSendBatch) line.ready.shrink_to_fit();
    line.delayed.release_scratch();
  }
}

void LinkSockets::send(PortNumber port, Channel channel, ByteView datagram) {
  const auto neighbor = neighbors_.find(port);
  if (neighbor == neighbors_.end()) return;
  if (const auto header = read_header(datagram); header && channel == Channel::kBeat) {
    beat_sessions_[raw(port)] = header->to_session;
    unanswered_.note_session(port);
  } else if (header && header->kind == DatagramKind::kHello) {
    unanswered_.note_hello(port, neighbor->second, std::chrono::steady_clock::now());
  }
  Line& line = lines_[raw(channel)];
  const auto copy = [&] {
    return Datagram{port, endpoint_of(neighbor->second, channel), Bytes(datagram.begin(), datagram.end())};
  };
  if (!conditions_) return line.ready.push_back(copy());

  const LinkConditions conditions = conditions_->get(port);
  const Fate fate = draw_fate(conditions, datagram.size(), random_);
  for (const Duration delay : std::span(fate.delays).first(fate.copies)) {
    if (delay < kShortestTimedDelay) {
      line.ready.push_back(copy());
    } else {
      line.delayed.push(std::chrono::steady_clock::now() + delay, copy());
    }
  }
}

void LinkSockets::flush() {
  flush(Channel::kControl);
  flush(Channel::kBeat);
}

void LinkSockets::flush(Channel channel) {
  Line& line = lines_[raw(channel)];
  for (std::span<Datagram> left = line.ready; !left.empty();) {
    left = left.subspan(send_some(line.socket, left.first(std::min(left.size(), kSendBatch))));
  }
  line.ready.clear();
}

std::size_t LinkSockets::send_some(UdpSocket& socket, std::span<Datagram> datagrams) {
  std::array<SocketAddress, kSendBatch> addresses;
  std::array<iovec, kSendBatch> buffers;
  std::array<mmsghdr, kSendBatch> headers;
  for (std::size_t i = 0; i < datagrams.size(); ++i) {
    addresses[i] = to_socket_address(datagrams[i].to);
    buffers[i] = {datagrams[i].bytes.data(), datagrams[i].bytes.size()};
    headers[i] = {{&addresses[i], sizeof addresses[i], &buffers[i], 1}};
  }
  const int sent = ::sendmmsg(socket.descriptor(), headers.data(), datagrams.size(), 0);
  short_batches_ += sent < std::ssize(datagrams);
  if (sent > 0) return sent;
  // An ICMP error about one neighbour fails the next send, to whichever neighbour that is.
  send_failures_ += socket.send(datagrams.front().to, datagrams.front().bytes) != 0;
  return 1;
}

void LinkSockets::release_delayed(Instant now, bool at_beat) {
  release_delayed(Channel::kControl, now);
  if (at_beat) release_delayed(Channel::kBeat, now);
}

void LinkSockets::release_delayed(Channel channel, Instant now) {
  Line& line = lines_[raw(channel)];
  line.delayed.release(now, [&](Datagram datagram) {
    if (!conditions_->get(datagram.port).cut) line.ready.push_back(std::move(datagram));
  });
}

Instant LinkSockets::next_due() const {
  return std::min(lines_[raw(Channel::kControl)].delayed.next_due(), hints_.next_due());
}

// Anyone can make an ICMP error, but only a host on the link's way has seen its session (as in RFC 5927).
void LinkSockets::read_errors(Instant now) {
  UdpSocket& socket = lines_[raw(Channel::kBeat)].socket;
  std::array<std::uint8_t, kHeaderSize> quoted{};
  while (const std::optional<Endpoint> unreachable = socket.take_unreachable(quoted)) {
    for (const auto& [port, neighbor] : neighbors_) {
      if (endpoint_of(neighbor, Channel::kBeat) != *unreachable) continue;
      if (beat_sessions_[raw(port)] != load<DatagramHeader>(quoted.data()).to_session) continue;
      // The error has to cross an emulated link too, or a crash would look quicker to find than it is.
      hints_.push(now + (conditions_ ? conditions_->get(port).delay : 0ms), port);
      break;
    }
  }
}

// A socket that held less than one batch was not full, which spares most beats a system call.
bool LinkSockets::dropped_beats() {
  if (!std::exchange(read_many_beats_, false)) return false;
  const std::uint64_t drops = lines_[raw(Channel::kBeat)].socket.drops();
  return std::exchange(beat_drops_, drops) != drops;
}

bool LinkSockets::has_emulated_carrier(PortNumber port) const {
  return !conditions_ || conditions_->get(port).carrier;
}

std::uint64_t LinkSockets::sends_retried() const {
  return short_batches_ + lines_[raw(Channel::kBeat)].socket.sends_retried();
}

std::uint64_t LinkSockets::drops() const { return lines_[0].socket.drops() + lines_[1].socket.drops(); }

}  // namespace plantain
