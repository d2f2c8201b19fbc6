// What a router's workers share with its PairMeter (rule P11). Its lock is taken for a new peer, a timed
// packet or a note, and only ever to move a few words.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <utility>

#include "common/base/counter.hpp"
#include "core/wire/pair_note.hpp"

namespace plantain {

// One worker's packets to and from one other edge router, by class and then by colour.
struct alignas(64) PairTally {
  using ByColour = std::array<std::array<Counter, 2>, kTrafficClasses>;

  ByColour sent;
  ByColour delivered;
  std::array<Counter, kTrafficClasses> refused;  // They were for that router, and never left this one.
};

struct PairPeer {
  // The next packet takes the other colour, and is timed.
  static constexpr std::uint8_t kTimeNext = 2;

  PairPeer(RouterId router, unsigned workers) : id(router), tallies(workers) {}

  const RouterId id;
  std::vector<PairTally> tallies;
  // By class: the colour of packets to it, and kTimeNext.
  std::array<std::atomic<std::uint8_t>, kTrafficClasses> orders{kTimeNext, kTimeNext, kTimeNext, kTimeNext};
  // By class and colour: how many more packets from it are to be timed. The first of all is, to date it.
  std::array<std::array<std::atomic<std::int8_t>, 2>, kTrafficClasses> to_time{{{1, PairNote::kMostTimed},
                                                                                {1, PairNote::kMostTimed},
                                                                                {1, PairNote::kMostTimed},
                                                                                {1, PairNote::kMostTimed}}};
};

class PairBook {
 public:
  struct Event {
    enum class Kind : std::uint8_t { kSent, kDelivered, kNote };

    Kind kind{};
    PairPeer* peer = nullptr;
    TrafficClass traffic_class{};
    TimedPacket packet;  // For a note, only when it came.
    Bytes note;
  };
  struct News {
    std::vector<PairPeer*> peers;
    std::vector<Event> events;
  };

  explicit PairBook(unsigned workers) : workers_(workers) {}

  // It lasts as long as the book.
  PairPeer& peer(RouterId router) {
    const std::lock_guard lock(mutex_);
    std::unique_ptr<PairPeer>& peer = peers_[router];
    if (!peer) news_.peers.push_back((peer = std::make_unique<PairPeer>(router, workers_)).get());
    return *peer;
  }
  // Each timed packet was ordered, so only notes could pile up. They are asked for again.
  void tell(Event event) {
    const std::lock_guard lock(mutex_);
    if (event.note.empty() || news_.events.size() < kMostEvents) news_.events.push_back(std::move(event));
  }
  News take_news() {
    const std::lock_guard lock(mutex_);
    return std::exchange(news_, {});
  }

 private:
  static constexpr std::size_t kMostEvents = 32 << 10;

  const unsigned workers_;
  std::mutex mutex_;
  std::map<RouterId, std::unique_ptr<PairPeer>> peers_;
  News news_;
};

}  // namespace plantain
