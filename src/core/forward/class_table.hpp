// The paths of an upgraded router's classes, as forwarding and the operator see them (rules C1 to C4).
// Immutable, like the PathTable that carries it.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "core/forward/class_settings.hpp"
#include "core/forward/stamping.hpp"

namespace plantain {

// Whether a class gets what it asks for, on its way to one egress.
enum class ClassStatus : std::uint8_t {
  kHonoured,
  kUndecided,      // A search has not finished, or its path waits for a change to settle.
  kNoOtherWay,     // Every way has a link that it should avoid.
  kLegacyRouters,  // There is a better way, but none was found that legacy routers would carry.
  kUnknownDelay,   // A link of its paths has not told its delay.
  kLegacyIngress,
};
inline constexpr std::array<std::string_view, 6> kClassStatusWords{
    "honoured", "undecided", "no_other_way", "legacy_routers", "unknown_delay", "legacy_ingress"};

constexpr bool is_unmet(ClassStatus status) { return status > ClassStatus::kUndecided; }

struct ClassPath {
  Bytes id;
  std::vector<PathHop> hops;
  Cost cost = 0;

  bool operator==(const ClassPath&) const = default;
};

// One class, to one egress.
struct ClassRoute {
  // The best first. With none, packets take the default route.
  std::vector<ClassPath> paths;
  float second_share = 0;  // Of the flows that enter here and take one of those.
  // A bit for each of the egress's ordinary paths that has no more links to avoid than those.
  std::uint8_t allowed_paths = 0;
  bool allows_any_path = false;  // The default route too.
  ClassStatus status{};

  bool operator==(const ClassRoute&) const = default;
};

// The links that have no room for all of a class, and the share of its flows that each may keep (rule C6).
using ClassRoom = absl::btree_map<Address, float>;

struct RoutedClass {
  // Null if the egress cannot be reached by working links.
  const ClassRoute* route_to(RouterId egress) const {
    return routes && raw(egress) < routes->size() ? (*routes)[raw(egress)].get() : nullptr;
  }

  using Routes = std::vector<std::shared_ptr<const ClassRoute>>;  // By router id.

  ClassSettings settings;
  std::shared_ptr<const Routes> routes;  // Null if it spreads, and no link has a tag that it avoids.
  ClassRoom room;
};

class ClassTable {
 public:
  explicit ClassTable(std::vector<RoutedClass> classes);
  ClassTable(const ClassTable&) = delete;
  ClassTable& operator=(const ClassTable&) = delete;

  const std::vector<RoutedClass>& classes() const { return classes_; }
  const RoutedClass* class_of(std::uint8_t dscp) const { return by_dscp_[dscp]; }

 private:
  std::vector<RoutedClass> classes_;
  std::array<const RoutedClass*, kDscpCount> by_dscp_{};
};

// Null for packets that are routed like any other.
inline const RoutedClass* routed_class(const PathTable& paths, std::uint8_t dscp) {
  return paths.classes() != nullptr ? paths.classes()->class_of(dscp) : nullptr;
}

// With neither, the flow takes the default route.
struct ClassChoice {
  std::optional<std::size_t> ordinary;  // An index into the egress's paths.
  const ClassPath* own = nullptr;
  bool gives_way = false;  // A better path has no room for it.
};

// As path_for() and stamp_for(), for a flow of this class.
ClassChoice path_for(const RoutedClass& routed, std::uint64_t flow_hash, TrailView trail, RouterId self,
                     RouterId egress, const PathTable& paths);
Stamp stamp_for(const RoutedClass& routed, ByteView ip_packet, TrailView trail, RouterId self,
                RouterId egress, const PathTable& paths);

}  // namespace plantain
