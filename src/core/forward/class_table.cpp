#include "core/forward/class_table.hpp"

#include "core/forward/ip_packet.hpp"

namespace plantain {
namespace {

// A flow has one rank for all links, so that paths which share a full one turn away the same flows.
bool has_room(const ClassRoom& room, const ClassPath& path, float rank) {
  return room.empty() || std::ranges::all_of(path.hops, [&](const PathHop& hop) {
           const auto link = room.find({hop.router, hop.port});
           return link == room.end() || rank < link->second;
         });
}

}  // namespace

ClassTable::ClassTable(std::vector<RoutedClass> classes) : classes_(std::move(classes)) {
  for (const RoutedClass& routed : classes_) {
    for (const std::uint8_t dscp : routed.settings.dscps)
      by_dscp_.at(dscp) = routed.routes ? &routed : nullptr;
  }
}

ClassChoice path_for(const RoutedClass& routed, std::uint64_t flow_hash, TrailView trail, RouterId self,
                     RouterId egress, const PathTable& paths) {
  const ClassRoute* route = routed.route_to(egress);
  if (route == nullptr) return {};
  const auto allowed_ordinary = [&](std::uint64_t hash) {
    const std::optional<std::size_t> path = path_for(hash, trail, self, egress, paths);
    return path && (route->allowed_paths >> *path & 1U) != 0 ? path : std::nullopt;
  };
  if (routed.settings.paths == PathChoice::kSpread) {
    if (const auto ordinary = allowed_ordinary(flow_hash)) return {ordinary};
  }
  // Buckets go by the top bits.
  const std::uint64_t bits = own_draw(flow_hash, self);
  const float draw = static_cast<float>(bits >> 32 & UINT8_MAX) / (UINT8_MAX + 1);
  const float rank = static_cast<float>(bits >> 16 & UINT16_MAX) / (UINT16_MAX + 1);
  const std::size_t first = trail.hops() == 0 && draw < route->second_share ? 1 : 0;
  const ClassPath* full = nullptr;
  for (std::size_t turn = 0; turn < route->paths.size(); ++turn) {
    const ClassPath& path = route->paths[turn < 2 ? turn ^ first : turn];
    if (!is_clear(path.hops, trail)) continue;
    if (has_room(routed.room, path, rank)) return {.own = &path, .gives_way = full != nullptr};
    if (full == nullptr) full = &path;
  }
  if (full == nullptr) return {};
  if (route->allows_any_path)
    return {.ordinary = path_for(flow_hash, trail, self, egress, paths), .gives_way = true};
  for (unsigned round = 0; round < kMostDraws; ++round) {
    if (const auto ordinary = allowed_ordinary(flow_hash + round))
      return {.ordinary = ordinary, .gives_way = true};
  }
  return {.own = full};
}

Stamp stamp_for(const RoutedClass& routed, ByteView ip_packet, TrailView trail, RouterId self,
                RouterId egress, const PathTable& paths) {
  const bool divides_flows = routed.settings.paths == PathChoice::kSpread || !routed.room.empty();
  const auto [ordinary, own, gives_way] =
      path_for(routed, divides_flows ? flow_hash(ip_packet) : 0, trail, self, egress, paths);
  if (ordinary) return {paths.group(egress)->id(*ordinary)};
  return own != nullptr ? Stamp{own->id} : Stamp{};
}

}  // namespace plantain
