// What forwarding notes of its traffic besides plain counts: how much goes to each egress, and examples of
// what it drops. As with a Counter, one thread writes and any may read. The writer takes a lock only to make
// room for a new egress, and for a few examples after each reading.
#pragma once

#include <mutex>
#include <vector>

#include "common/base/bytes.hpp"
#include "common/base/counter.hpp"
#include "common/base/ip.hpp"

namespace plantain {

// Lets its holder be copied, by the thread that writes it.
struct UncopiedMutex : std::mutex {
  UncopiedMutex() = default;
  UncopiedMutex(const UncopiedMutex& /*other*/) : std::mutex() {}
  UncopiedMutex& operator=(const UncopiedMutex& /*other*/) { return *this; }
};

// What has entered the network here.
class DemandCounters {
 public:
  struct Demand {
    Counter packets;
    Counter bytes;
  };

  void add(RouterId egress, std::size_t bytes, std::size_t packets = 1) {
    if (raw(egress) >= by_egress_.size()) [[unlikely]]
      make_room(egress);
    Demand& demand = by_egress_[raw(egress)];
    demand.packets.add(packets);
    demand.bytes.add(bytes);
  }
  // `other` may be another thread's.
  void add(const DemandCounters& other);
  // By router id.
  const std::vector<Demand>& by_egress() const { return by_egress_; }

 private:
  void make_room(RouterId egress);

  mutable UncopiedMutex mutex_;
  std::vector<Demand> by_egress_;
};

enum class PacketDrop : std::uint8_t;
enum class Downgrade : std::uint8_t;

// A packet that was dropped or downgraded.
struct LossSample {
  PacketDrop drop{};
  Downgrade downgrade{};
  RouterId egress{};
  PortNumber port{};      // By which it was to leave, if it had come that far.
  bool has_flow = false;  // Not if it was malformed, or its link had kept only its header.
  IpAddress source;
  IpAddress destination;
  std::uint8_t protocol = 0;
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;
  std::uint32_t serial = 0;  // By which a reader tells it from those that it has seen.

  bool operator==(const LossSample&) const = default;
};

// The first few for each reason since the last reading, so a torrent of drops costs one load each.
class LossSamples {
 public:
  static constexpr std::size_t kReasons = 40;

  // `reason` is any number below kReasons that the caller keeps for it.
  bool wants(std::size_t reason) const { return taken_[reason].value() < kEachReading; }
  // Fills in the flow from `packet`, which may hold anything.
  void take(std::size_t reason, LossSample sample, ByteView packet);
  // Reads `other`, which may be another thread's.
  void add(const LossSamples& other);
  const std::vector<LossSample>& latest() const { return samples_; }

 private:
  static constexpr std::size_t kEachReading = 3;
  static constexpr std::size_t kKept = 24;

  static std::vector<LossSample> room();

  mutable UncopiedMutex mutex_;
  mutable std::array<Counter, kReasons> taken_;  // Written only under the lock.
  std::vector<LossSample> samples_ = room();
  std::uint32_t serial_ = 0;
};

}  // namespace plantain
