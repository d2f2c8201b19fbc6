// Keeps an egress from filling its customers' hosts with fragments of datagrams that will never be whole
// (rule P5). Linux keeps such pieces for up to a minute, and once it has 4 MB it refuses everybody's.
//
// A few pieces are passed on trust, which is repaid when their datagram is complete. While there is no trust
// left, pieces wait here for the rest. All of a router's forwarders share one gate.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <unordered_map>

#include "common/base/time.hpp"
#include "core/forward/fragments.hpp"

namespace plantain {

class FragmentGate {
 public:
  // So many pieces may be passed in vain at once, and as many again in the time that a host keeps one.
  static constexpr std::size_t kMostOnTrust = 128;
  static constexpr Duration kKeptByHosts = 60s;
  // For the next piece. Links give a packet up sooner.
  static constexpr Duration kLongestWait = 2s;

  // Calls deliver(packet) for each piece that may leave now. Returns how many that waited were given up.
  std::size_t pass(ByteView packet, const Fragment& piece, Instant now,
                   const std::function<void(ByteView)>& deliver);
  // When to call expire(), if ever. That too returns how many were given up.
  Instant next_expiry() const { return next_expiry_.load(std::memory_order_relaxed); }
  std::size_t expire(Instant now);

 private:
  static constexpr std::size_t kShards = 16;

  struct Piece {
    std::uint32_t end = 0;
    Bytes waiting;  // Empty if it has been passed.
  };
  struct Datagram {
    std::uint64_t key = 0;
    Instant last_heard;
    std::map<std::uint32_t, Piece> pieces;  // By where they begin.
    std::optional<std::uint32_t> size;
    std::size_t passed = 0;

    bool is_whole() const;
  };
  struct Shard {
    using Place = std::list<Datagram>::iterator;

    Place find_or_add(std::uint64_t key);
    std::size_t make_room(Instant now);
    std::vector<Bytes> remove(Place place);
    bool take_trust(Instant now);

    std::mutex mutex;
    std::list<Datagram> datagrams;  // The one that was heard of longest ago comes first.
    std::unordered_map<std::uint64_t, Place> places;
    std::size_t cost = 0;  // Of their pieces, in bytes.
    double debt = 0;       // Pieces that hosts may be holding.
    Instant debt_at{};
  };

  std::array<Shard, kShards> shards_;
  std::atomic<Instant> next_expiry_ = kNever;
};

}  // namespace plantain
