// Which packets tell their senders that this worker has a standing queue (rule P7). Links repair what a
// socket drops, so without these a sender would hear nothing until the queue held all of its window.
#pragma once

#include <netinet/in.h>

#include "common/base/time.hpp"
#include "core/forward/ecn.hpp"
#include "core/forward/tcp_frame.hpp"
#include "core/link/queue/minorities.hpp"

namespace plantain {

class SenderSignals {
 public:
  // A window of TCP shrinks as the root of the share that is signalled, so the share is a square, as in RFC
  // 9332.
  void set_standing_wait(Duration wait) {
    const double root = std::min<double>(wait / 1.0ms, kLongestWaitMs) / kScaleMs;
    share_ = root * root;
    is_flooded_ = wait / 1.0ms >= kLongestWaitMs;
  }

  // Takes any bytes.
  bool picks(ByteView packet) { return share_ > 0 && is_due(packet, packet.size(), 1); }
  // One of its segments.
  bool picks(const TcpFrame& frame) {
    return share_ > 0 && is_due(frame.bytes(), frame.segment_size(), frame.segments());
  }

 private:
  static constexpr double kScaleMs = 400;
  // What slows no sender by then must come from senders that do not listen.
  static constexpr double kLongestWaitMs = 50;

  // Only what is known to slow its sender down. Squaring its size makes all sizes fill the same queue.
  [[gnu::noinline]] bool is_due(ByteView packet, std::size_t bytes_each, std::size_t count) {
    if (packet.size() < kIpv6HeaderSize) return false;
    const Minorities::Kind kind = Minorities::kind_of(packet, tos_of(packet));
    minorities_.note_passed(kind, count * bytes_each);
    if (is_flooded_ && kind == Minorities::kTcp && minorities_.include(kind)) return false;
    if (first_protocol(packet) != IPPROTO_TCP && (tos_of(packet) & kEcnBits) == 0) return false;
    const double size = static_cast<double>(bytes_each) / kCustomerMtu;
    owed_ += static_cast<double>(count) * std::min(share_ * size * size, kLongestWaitMs / kScaleMs * kLongestWaitMs / kScaleMs);
    if (owed_ < 1) return false;
    owed_ = count > 1 ? std::min(owed_ - 1, 1.0) : 0;
    return true;
  }

  double share_ = 0;
  double owed_ = 0;
  bool is_flooded_ = false;
  Minorities minorities_;
};

}  // namespace plantain
