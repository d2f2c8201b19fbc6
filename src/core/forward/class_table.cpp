#include "core/forward/class_table.hpp"

#include "core/forward/ip_packet.hpp"

namespace plantain {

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
  if (route->kept_paths != 0) {
    const std::optional<std::size_t> ordinary = path_for(flow_hash, trail, self, egress, paths);
    if (ordinary && (route->kept_paths >> *ordinary & 1U) != 0) return {ordinary};
  }
  // Buckets go by the top bits.
  const float draw = static_cast<float>(own_draw(flow_hash, self) >> 32 & UINT8_MAX) / (UINT8_MAX + 1);
  const std::size_t first = trail.hops() == 0 && draw < route->second_share ? 1 : 0;
  for (std::size_t turn = 0; turn < route->paths.size(); ++turn) {
    const ClassPath& path = route->paths[turn < 2 ? turn ^ first : turn];
    if (is_clear(path.hops, trail)) return {.own = &path};
  }
  return {};
}

Stamp stamp_for(const RoutedClass& routed, ByteView ip_packet, TrailView trail, RouterId self,
                RouterId egress, const PathTable& paths) {
  const std::uint64_t hash = routed.settings.paths == PathChoice::kSpread ? flow_hash(ip_packet) : 0;
  const auto [ordinary, own] = path_for(routed, hash, trail, self, egress, paths);
  if (ordinary) return {paths.group(egress)->id(*ordinary)};
  return own != nullptr ? Stamp{own->id} : Stamp{};
}

}  // namespace plantain
