// Where a neighbour with no fixed address is, in one session (rule S12). A NAT maps each of its three ports
// by itself, so each has its own locators. Nothing else moves a link: data leaves from other ports too.
#pragma once

#include <array>
#include <optional>
#include <utility>

#include "core/linkstate/events.hpp"
#include "core/wire/datagram.hpp"

namespace plantain {

class Whereabouts {
 public:
  // `control` is where the hello that opened the session came from.
  Whereabouts(const Endpoint& control, bool gets_locators) : family_(control.address.family) {
    for (const Channel channel : {Channel::kControl, Channel::kBeat, Channel::kData}) {
      if (channel == Channel::kControl || !gets_locators)
        places_.at(raw(channel)).address = endpoint_of(control, channel);
    }
  }

  const std::optional<Endpoint>& of(Channel channel) const { return places_.at(raw(channel)).address; }

  struct Outcome {
    std::optional<Rejection> rejection;
    bool has_moved = false;
  };
  // The locator is authentic. One that a later one has overtaken may have been held back, to be sent from
  // elsewhere.
  Outcome hear(ByteView body, std::uint64_t counter, const Endpoint& sender) {
    if (body.empty() || body[0] >= places_.size()) return {Rejection::kMalformed};
    if (sender.address.family != family_) return {Rejection::kUnknownSender};
    Place& place = places_.at(body[0]);
    if (counter <= place.counter) return {Rejection::kReplay};
    place.counter = counter;
    return {.has_moved = std::exchange(place.address, sender).value_or(sender) != sender};
  }

 private:
  struct Place {
    std::optional<Endpoint> address;
    std::uint64_t counter = 0;
  };

  IpFamily family_;  // The size of the session's datagrams depends on it.
  std::array<Place, 3> places_;
};

}  // namespace plantain
