// The routers that a packet has left, and by which ports: three bytes a hop.
#pragma once

#include "common/base/bytes.hpp"
#include "common/base/ids.hpp"

namespace plantain {

inline constexpr std::size_t kTrailHopSize = 3;

inline void store_trail_hop(std::uint8_t* to, Address hop) {
  store(to, hop.router);
  store(to + sizeof hop.router, hop.port);
}

class TrailView {
 public:
  TrailView() = default;
  TrailView(const std::uint8_t* bytes, std::size_t hops) : bytes_(bytes), hops_(hops) {}

  std::size_t hops() const { return hops_; }
  ByteView bytes() const { return {bytes_, hops_ * kTrailHopSize}; }
  TrailView from(std::size_t hop) const { return {bytes_ + hop * kTrailHopSize, hops_ - hop}; }

  Address operator[](std::size_t hop) const {
    const std::uint8_t* at = bytes_ + hop * kTrailHopSize;
    return {load<RouterId>(at), load<PortNumber>(at + sizeof(RouterId))};
  }

  bool contains(RouterId router) const {
    bool found = false;
    for (std::size_t hop = 0; hop < hops_; ++hop) found |= (*this)[hop].router == router;
    return found;
  }

 private:
  const std::uint8_t* bytes_ = nullptr;
  std::size_t hops_ = 0;
};

}  // namespace plantain
