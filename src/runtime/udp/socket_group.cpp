#include "runtime/udp/socket_group.hpp"

#include <linux/filter.h>
#include <netinet/in.h>

#include <utility>

#include "common/base/time.hpp"
#include "core/wire/datagram.hpp"

namespace plantain {
namespace {

// The kernel grants twice what is asked for, and so holds traffic for nearly twice this long.
constexpr Duration kBufferedTime = 100ms;
// Counting the drops of several sockets takes a system call for each.
constexpr Duration kBetweenLooks = 2ms;
constexpr int kLargestBuffer = 32 << 20;
constexpr int kShortBuffer = 256 << 10;
constexpr Duration kShortWait = 150ms;
// From this size, a system call for each message costs less than filling memory that is not in the cache.
constexpr std::size_t kLongMessage = 4 << 10;

using Program = std::vector<sock_filter>;

constexpr std::uint32_t in_ip_header(int offset) { return SKF_NET_OFF + offset; }

// Each lane's replay window is with one worker.
Program load_lane() {
  return {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(DatagramHeader, kind)),
          BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, kLanes)};
}

// The end of the source address plus the source port, of IPv4 or IPv6.
Program load_sender() {
  return {
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, in_ip_header(0)),  BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, 0x60, 4, 0),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, in_ip_header(14)), BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, in_ip_header(20)), BPF_STMT(BPF_JMP | BPF_JA, 3),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, in_ip_header(22)), BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, in_ip_header(40)), BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0)};
}

// The DSCP is four bits further left in IPv6 than in IPv4.
Program load_inlet() {
  return {BPF_STMT(BPF_LD | BPF_H | BPF_ABS, in_ip_header(0)),
          BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, 0x6000, 0, 1),
          BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 4),
          BPF_STMT(BPF_ALU | BPF_AND | BPF_K, 0xff & ~kEcnBits),
          BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, outer_tos(TrafficClass::kExpedited), 0, 2),
          BPF_STMT(BPF_LD | BPF_IMM, raw(Inlet::kExpedited)),
          BPF_STMT(BPF_JMP | BPF_JA, 1),
          BPF_STMT(BPF_LD | BPF_IMM, raw(Inlet::kOrdinary))};
}

Program load_random() {
  return {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, std::uint32_t(SKF_AD_OFF + SKF_AD_RANDOM))};
}

// Splits each place so far into `parts`, and picks one by what `choice` loads.
void subdivide(Program& code, std::uint32_t parts, const Program& choice) {
  if (parts == 1) return;
  code.insert(code.end(), {BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, parts), BPF_STMT(BPF_MISC | BPF_TAX, 0)});
  code.insert(code.end(), choice.begin(), choice.end());
  code.insert(code.end(),
              {BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, parts), BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0)});
}

int attach(int socket, Program code) {
  const sock_fprog program{static_cast<std::uint16_t>(code.size()), code.data()};
  return ::setsockopt(socket, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program);
}

// The program returns a socket's place among all that share the port, in the order of their binding.
void steer(const UdpSocket& socket, const GroupOptions& options, std::uint32_t sockets_each) {
  Program code = options.steering == Steering::kByLane ? load_lane() : load_sender();
  code.push_back(BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, options.workers));
  subdivide(code, options.inlets, load_inlet());
  subdivide(code, sockets_each, load_random());
  if (options.follows_pulse_socket) {
    code.insert(code.begin(), {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(DatagramHeader, kind)),
                               BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, raw(DatagramKind::kLocator), 1, 0),
                               BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, raw(DatagramKind::kPulse), 0, 1),
                               BPF_STMT(BPF_RET | BPF_K, 0)});
    code.push_back(BPF_STMT(BPF_ALU | BPF_ADD | BPF_K, 1));
  }
  code.push_back(BPF_STMT(BPF_RET | BPF_A, 0));
  checked(attach(socket.descriptor(), code), "cannot share a port between sockets");
}

// How long a message that is read at once seems to have waited.
Duration seeming_wait() {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0, ends.data()) != 0) return Duration::max();
  const FileDescriptor sender(ends[0]);
  const FileDescriptor receiver(ends[1]);
  const int on = 1;
  ::setsockopt(ends[1], SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on);
  ::send(ends[0], &on, 0, 0);
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
  if (::recvmsg(ends[1], &message, MSG_DONTWAIT) != 0 || message.msg_controllen == 0) return Duration::max();
  const auto stamp = load<timespec>(&control[CMSG_LEN(0)]);
  const Duration now = std::chrono::system_clock::now().time_since_epoch();
  return std::max<Duration>(now - 1s * stamp.tv_sec - 1ns * stamp.tv_nsec, {});
}

}  // namespace

bool can_steer() {
  static const bool kAnswer = [] {
    const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    const int on = 1;
    ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEPORT, &on, sizeof on);
    return attach(socket.get(), {BPF_STMT(BPF_RET | BPF_K, 0)}) == 0;
  }();
  return kAnswer;
}

SocketGroup::SocketGroup(Endpoint local, const GroupOptions& options)
    : least_bytes_(options.buffer_bytes),
      asked_bytes_(options.buffer_bytes),
      longest_wait_(options.longest_wait),
      stale_(options.stale),
      least_wait_(seeming_wait()) {
  UdpOptions each{
      .buffer_bytes = options.buffer_bytes,
      .coalesce = options.coalesce,
      .read_tos = options.steering == Steering::kByLane,
      .share_port = options.worker > 0 || options.inlet != Inlet::kOrdinary || options.follows_pulse_socket,
      .stamp_arrivals = true,
      .count_drops = options.steering == Steering::kByLane};
  // The port's first socket shares with nobody, and so finds out if another program has it.
  sockets_.emplace_back(local, each);
  const std::size_t count = socket_count_for(receive_buffer_bytes());
  if (count * options.workers * options.inlets == 1 && !options.follows_pulse_socket) return;

  local = local_endpoint();
  // A child that is being started may hold it open. Its late closing would move another to its place.
  if (!std::exchange(each.share_port, true)) sockets_.clear();
  while (sockets_.size() < count) sockets_.emplace_back(local, each);
  if (count > 1) merger_.emplace(sockets_);
  steer(sockets_.front(), options, count);
}

Received SocketGroup::receive(ReceiveBatch& batch) {
  Received received = read(batch);
  if (received.messages.empty() || stale_ == nullptr) return received;
  const Duration now = clock_.advance({});
  restamped_.assign(received.messages.begin(), received.messages.end());
  for (ReceivedMessage& message : restamped_) message.arrival = clock_.steady(message.arrival);
  received.messages = restamped_;
  least_wait_ = std::clamp(now - received.messages.back().arrival, Duration{}, least_wait_);
  const auto wait_of = [&](const ReceivedMessage& message) { return now - message.arrival - least_wait_; };
  received.waited = wait_of(received.messages.back());
  is_late_ = received.waited > kLateWait;
  received.follows_drops = follows_drops(received, now);
  const Duration longest = is_short_ ? kShortWait : longest_wait_;
  while (!received.messages.empty() && wait_of(received.messages.front()) > longest) {
    received.messages = received.messages.subspan(1);
    stale_->add();
    received.follows_drops = true;
  }
  return received;
}

// A lone socket's messages say where its drops were. With several, a gap that one socket made can show in the
// messages of another, so all that was waiting when drops were found is under suspicion.
bool SocketGroup::follows_drops(const Received& received, Duration now) {
  const auto is_new = [&](std::uint64_t count) { return std::exchange(drops_seen_, count) != count; };
  if (!merger_) return is_new(received.messages.back().drops_before);
  if (received.waited > kBetweenLooks && now > last_look_ + kBetweenLooks) {
    last_look_ = now;
    if (is_new(drops())) drops_found_ = now;
  }
  return std::exchange(last_arrival_, received.messages.back().arrival) < drops_found_;
}

Received SocketGroup::read(ReceiveBatch& batch) {
  if (merger_) return merger_->receive();
  const std::size_t most = reads_singly_ ? 1 : batch.capacity();
  const std::span<const ReceivedMessage> messages = sockets_.front().receive(batch, most);
  if (!messages.empty()) reads_singly_ = messages.back().bytes.size() >= kLongMessage;
  return {messages, messages.size() == most};
}

int SocketGroup::send(const Destination& to, ByteView bytes, std::size_t segment_size, ByteView tail) {
  for (std::size_t tried = 1;; ++tried) {
    const int error = sockets_[sending_].send(to, bytes, segment_size, tail);
    if (error != EAGAIN || tried == sockets_.size()) return error;
    sending_ = (sending_ + 1) % sockets_.size();
  }
}

void SocketGroup::make_room_for(double bytes_per_second) {
  const double wanted = std::min<double>(bytes_per_second * (kBufferedTime / 1.0s), kLargestBuffer);
  // A burst's rate is forgotten, or a worker that is later starved would have seconds of backlog.
  const int bytes = std::max(static_cast<int>(wanted), least_bytes_);
  if (merger_ || (bytes <= asked_bytes_ && !(is_late_ && bytes < asked_bytes_ / 2))) return;
  asked_bytes_ = bytes;
  sockets_.front().ask_for_receive_buffer(asked_bytes_);
}

void SocketGroup::keep_short(bool is_short) {
  if (std::exchange(is_short_, is_short) == is_short) return;
  const int share = kShortBuffer / static_cast<int>(sockets_.size());
  for (UdpSocket& socket : sockets_) socket.ask_for_receive_buffer(is_short ? share : asked_bytes_);
}

void SocketGroup::set_hop_limit(int hops) {
  for (const UdpSocket& socket : sockets_) {
    ::setsockopt(socket.descriptor(), SOL_IP, IP_TTL, &hops, sizeof hops);
    if (local_endpoint().address.family == IpFamily::kV6)
      ::setsockopt(socket.descriptor(), SOL_IPV6, IPV6_UNICAST_HOPS, &hops, sizeof hops);
  }
}

std::uint64_t SocketGroup::drops() const {
  std::uint64_t total = 0;
  for (const UdpSocket& socket : sockets_) total += socket.drops();
  return total;
}

int SocketGroup::receive_buffer_bytes() const {
  return sockets_.front().receive_buffer_bytes() * static_cast<int>(sockets_.size());
}

}  // namespace plantain
