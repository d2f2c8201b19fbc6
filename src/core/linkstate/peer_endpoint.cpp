#include "core/linkstate/peer_endpoint.hpp"

#include <algorithm>
#include <utility>

namespace plantain {

PeerEndpoint::PeerEndpoint(const Endpoint& control, bool gets_locators, const Sightings& sightings)
    : family_(control.address.family) {
  for (const Channel channel : kLocatedChannels) {
    const std::optional<Endpoint>& seen = sightings.at(raw(channel));
    if (channel == Channel::kControl || !gets_locators) {
      places_.at(raw(channel)).address = endpoint_of(control, channel);
    } else if (seen && seen->address == control.address) {
      places_.at(raw(channel)).address = seen;
    }
  }
}

PeerEndpoint::Outcome PeerEndpoint::hear(ByteView body, std::uint64_t counter, const Endpoint& sender,
                                         Instant now) {
  if (body.empty() || body[0] >= places_.size()) return {Rejection::kMalformed};
  if (sender.address.family != family_) return {Rejection::kUnknownSender};
  Place& place = places_.at(body[0]);
  const bool is_newest = counter > place.newest;
  const bool is_at_home = place.newest == 0 ||
                          (sender == place.address && counter > place.newest_from_address) ||
                          (sender == place.previous && counter >= place.moved_by);
  place.newest = std::max(place.newest, counter);
  Outcome outcome;
  if (!is_newest) outcome.rejection = Rejection::kReplay;
  if (is_at_home) {
    outcome.has_moved = std::exchange(place.address, sender).value_or(sender) != sender;
    if (outcome.has_moved) place.previous.reset();
    if (counter == place.newest) place.rival.reset();
    place.newest_from_address = counter;
    place.heard = now;
  } else if (is_newest) {
    place.rival = sender;
  }
  return outcome;
}

unsigned PeerEndpoint::settle(Duration patience, Instant now) {
  const auto has_left = [&](const Place& place) { return place.rival && now >= place.heard + patience; };
  // They go together, since two of them are read only at beats, and so seem to have been heard later.
  if (std::ranges::none_of(places_, has_left)) return 0;
  unsigned moves = 0;
  for (Place& place : places_) {
    if (!place.rival) continue;
    place.previous = std::exchange(place.address, std::exchange(place.rival, std::nullopt));
    place.moved_by = place.newest_from_address = place.newest;
    place.heard = now;
    ++moves;
  }
  return moves;
}

bool PeerEndpoint::is_in_doubt() const {
  return std::ranges::any_of(places_, [](const Place& place) { return place.rival.has_value(); });
}

}  // namespace plantain
