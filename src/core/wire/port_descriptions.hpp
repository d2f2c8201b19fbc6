// What an operator calls each of a router's links. These are notes (rule R16), so they flood only when
// edited.
#pragma once

#include <map>

#include "core/wire/advert.hpp"

namespace plantain {

inline constexpr std::uint8_t kDescriptionItem = 29;
// A longer one is cut between two characters.
inline constexpr std::size_t kMostDescriptionBytes = 200;

using PortDescriptions = std::map<Address, std::string>;

AdvertItem encode_description(PortNumber port, std::string_view text);
// Adds those that the part holds. They may be any bytes.
void decode_descriptions(const Advert& part, PortDescriptions& descriptions);

}  // namespace plantain
