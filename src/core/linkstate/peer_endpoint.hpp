// Where a neighbour with no fixed address is (rule S12). A NAT maps each of its three ports by itself, so
// each has its own locators. Nothing else moves a link: data leaves from other ports too.
#pragma once

#include <array>
#include <optional>

#include "common/base/time.hpp"
#include "core/linkstate/events.hpp"
#include "core/wire/datagram.hpp"

namespace plantain {

// In the order in which their locators are sent, under one counter.
inline constexpr std::array kLocatedChannels{Channel::kControl, Channel::kBeat, Channel::kData};

// Where the locators of a session that this end has lost came from, by channel. Nothing proves them.
using Sightings = std::array<std::optional<Endpoint>, kLocatedChannels.size()>;

// In one session.
class PeerEndpoint {
 public:
  // `control` is where the hello that opened the session came from.
  PeerEndpoint(const Endpoint& control, bool gets_locators, const Sightings& sightings);

  const std::optional<Endpoint>& of(Channel channel) const { return places_.at(raw(channel)).address; }

  struct Outcome {
    std::optional<Rejection> rejection;
    bool has_moved = false;
  };
  // The locator is authentic. If it is not the first of its counter, a copy may have overtaken it.
  Outcome hear(ByteView body, std::uint64_t counter, const Endpoint& sender, Instant now);
  // Once all that has arrived is read. Moves the ports that were last heard elsewhere, if the address of one
  // of them has been silent for `patience`. Returns how many moved.
  unsigned settle(Duration patience, Instant now);
  bool is_in_doubt() const;

 private:
  struct Place {
    std::optional<Endpoint> address;
    std::optional<Endpoint> rival;     // It alone has sent the newest locator.
    std::optional<Endpoint> previous;  // It has the port back if it is heard again.
    std::uint64_t newest = 0;
    std::uint64_t newest_from_address = 0;
    std::uint64_t moved_by = 0;
    Instant heard{};
  };

  IpFamily family_;  // The size of the session's datagrams depends on it.
  std::array<Place, kLocatedChannels.size()> places_;
};

}  // namespace plantain
