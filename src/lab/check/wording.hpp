// How the checker names things for people.
#pragma once

#include <string>

#include "lab/check/evidence.hpp"

namespace plantain {

std::string seconds_text(Duration time);
std::string router_text(const Topology& topology, RouterIndex router);
std::string pair_text(const Topology& topology, RouterPair pair);
std::string link_text(const Topology& topology, LinkIndex link);
std::string path_text(const Topology& topology, RouterIndex source, const LinkPath& path);
// What the event was done to.
std::string subject_text(const Topology& topology, const Event& event);
std::string_view drop_text(std::uint8_t reason);
std::string_view downgrade_text(std::uint8_t reason);
// A line about the packet, then an indented line for each visit.
std::string journey_text(const Evidence& evidence, const Packet& packet);
std::string journey_text(const Evidence& evidence, std::uint64_t id);

}  // namespace plantain
