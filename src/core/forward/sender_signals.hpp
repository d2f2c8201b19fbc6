// Which packets tell their senders that this worker has a standing queue (rule P7). Links repair what a
// socket drops, so without these a sender would hear nothing until the queue held all of its window.
#pragma once

#include <netinet/in.h>

#include "common/base/time.hpp"
#include "core/forward/ecn.hpp"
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
  bool picks(ByteView packet) { return share_ > 0 && is_due(packet); }

 private:
  static constexpr double kScaleMs = 400;
  // What slows no sender by then must come from senders that do not listen.
  static constexpr double kLongestWaitMs = 50;

  // Only what is known to slow its sender down. Squaring its size makes all sizes fill the same queue.
  [[gnu::noinline]] bool is_due(ByteView packet) {
    if (packet.size() < kIpv6HeaderSize) return false;
    const Minorities::Kind kind = Minorities::kind_of(packet, tos_of(packet));
    minorities_.note_passed(kind, packet.size());
    if (is_flooded_ && kind == Minorities::kTcp && minorities_.include(kind)) return false;
    if (first_protocol(packet) != IPPROTO_TCP && (tos_of(packet) & kEcnBits) == 0) return false;
    const double size = static_cast<double>(packet.size()) / kCustomerMtu;
    owed_ += std::min(share_ * size * size, kLongestWaitMs / kScaleMs * kLongestWaitMs / kScaleMs);
    if (owed_ < 1) return false;
    owed_ = 0;
    return true;
  }

  double share_ = 0;
  double owed_ = 0;
  bool is_flooded_ = false;
  Minorities minorities_;
};

}  // namespace plantain
