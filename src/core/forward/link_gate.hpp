// The receiving half of a link: lets each authentic datagram of one session through at most once.
#pragma once

#include <array>
#include <vector>

#include "core/forward/forwarder.hpp"
#include "core/wire/datagram.hpp"
#include "core/wire/replay_window.hpp"

namespace plantain {

// DataArrivals that one thread writes and any may read. It holds what is missing instead of what is
// expected, so that a reader who comes between two writes sees no loss that never was.
class ArrivalGauge {
 public:
  void restart(std::uint64_t epoch);
  void count(std::int64_t newly_missing) {
    accepted_.store(accepted_.load(std::memory_order_relaxed) + 1, std::memory_order_release);
    missing_.store(missing_.load(std::memory_order_relaxed) + newly_missing, std::memory_order_release);
    if (newly_missing < 0) late_.store(late_.load(std::memory_order_relaxed) + 1, std::memory_order_release);
  }
  DataArrivals read() const;

 private:
  std::atomic<std::uint64_t> epoch_ = 0;
  std::atomic<std::uint64_t> accepted_ = 0;
  std::atomic<std::uint64_t> missing_ = 0;
  std::atomic<std::uint64_t> late_ = 0;
};

class LinkGate {
 public:
  explicit LinkGate(ArrivalGauge& arrivals) : arrivals_(arrivals) {}

  // The session must keep its epoch.
  void use_session(const LinkSession& session);
  DatagramDrop admit(const DatagramHeader& header, unsigned lane, ByteView datagram);

 private:
  struct Verifier {
    KeyId id;
    Authenticator authenticator;
  };

  struct Lane {
    // Loss is counted from the lowest counter seen, since earlier ones may have come before this
    // forwarder knew the session.
    std::uint64_t expected() const { return window.accepted() == 0 ? 0 : window.highest() - lowest + 1; }

    std::uint64_t lowest = UINT64_MAX;
    ReplayWindow window;
  };

  ArrivalGauge& arrivals_;
  std::vector<Verifier> verifiers_;
  std::array<Lane, kLanes> lanes_;
};

}  // namespace plantain
