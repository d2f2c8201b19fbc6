// Which packets tell their senders that this worker has a standing queue (rule P7). Links repair what a
// socket drops, so without these a sender would hear nothing until the queue held all of its window.
#pragma once

#include <netinet/in.h>

#include <cmath>
#include <numbers>

#include "common/base/time.hpp"
#include "core/forward/ecn.hpp"
#include "core/forward/tcp_frame.hpp"
#include "core/forward/tunnels.hpp"
#include "core/link/queue/protected_traffic.hpp"

namespace plantain {

class SenderSignals {
 public:
  // A window of TCP shrinks as the root of the share that is signalled, so the share is a square, as in RFC
  // 9332.
  void set_standing_wait(Duration wait) {
    const double root = wait / 1.0ms / kScaleMs;
    share_ = std::min(root * root, kLargestShare);
    is_flooded_ = wait / 1.0ms >= kLongestWaitMs;
  }

  // Takes any bytes.
  bool picks(ByteView packet) { return picks(packet, packet.size(), 1); }
  // One of its segments.
  bool picks(const TcpFrame& frame) { return picks(frame.bytes(), frame.segment_size(), frame.segments()); }

 private:
  static constexpr double kScaleMs = 100;
  static constexpr double kLargestShare = 1.0 / 64;
  // What slows no sender by then must come from senders that do not listen.
  static constexpr double kLongestWaitMs = 50;

  static bool holds_tcp(ByteView packet) {
    if (first_protocol(packet) == IPPROTO_TCP) return true;
    if (ip_packet_size(packet) == 0) return false;
    const Transport transport = transport_of(packet);
    const ByteView inner = transport.is_fragment ? ByteView{} : packet_inside(transport);
    // The length keeps random bytes from passing for a tunnel's.
    return !inner.empty() && first_protocol(inner) == IPPROTO_TCP && ip_packet_size(inner) == inner.size();
  }

  static bool slows_its_sender(ByteView packet) {
    return packet.size() >= kIpv6HeaderSize && ((tos_of(packet) & kEcnBits) != 0 || holds_tcp(packet));
  }

  // A busy router mostly has a short queue, and then looks only into the few packets that it has drawn.
  bool picks(ByteView packet, std::size_t bytes_each, std::size_t count) {
    if (share_ == 0 || (is_flooded_ && is_spared_in_flood(packet, count * bytes_each))) return false;
    // Squaring the size makes all sizes fill the same queue.
    const double size = static_cast<double>(bytes_each) / kCustomerMtu;
    owed_ += static_cast<double>(count) * std::min(share_ * size * size, kLargestShare);
    return owed_ >= 1 && settle(packet);
  }

  [[gnu::noinline]] bool is_spared_in_flood(ByteView packet, std::size_t bytes) {
    if (packet.size() < kIpv6HeaderSize) return true;
    const bool is_tcp = holds_tcp(packet);
    ProtectedTraffic::Kind kind = ProtectedTraffic::kind_of(packet, tos_of(packet));
    if (is_tcp && kind == ProtectedTraffic::kOther) kind = ProtectedTraffic::kTcp;
    protected_traffic_.note_passed(kind, bytes);
    return (kind == ProtectedTraffic::kTcp && protected_traffic_.include(kind)) || !slows_its_sender(packet);
  }

  // The next draw comes early or late, or regular traffic could have all of them fall on the same flow.
  [[gnu::noinline]] bool settle(ByteView packet) {
    phase_ = std::fmod(phase_ + std::numbers::phi, 1);
    owed_ = std::min(owed_ - 1, 1.0) + (is_flooded_ ? 0 : phase_ - 0.5);
    return slows_its_sender(packet);
  }

  double share_ = 0;
  double owed_ = 0;
  double phase_ = 0;
  bool is_flooded_ = false;
  ProtectedTraffic protected_traffic_;
};

}  // namespace plantain
