// Something that the lab or the simulator does to a network at a set time.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "common/base/ids.hpp"
#include "common/base/time.hpp"
#include "lab/emulation/emulated_link.hpp"
#include "tools/topology/topology.hpp"

namespace plantain {

enum class EventKind : std::uint8_t {
  kLinkDown,
  kLinkCut,
  kLinkUp,
  kCost,
  kImpair,
  kCrash,
  kRestart,
  kDrain,
  kUndrain,
  kPause,
  kResume,
  kPartition,
  kHeal,
  kStop,      // SIGTERM: the router drains, then exits.
  kOverload,  // The bulk traffic runs at `factor` times its rate, until an overload with factor 1.
  kStall,
  kStarve,  // The routers lose the share `stolen` of their CPU, until a starve that takes none.
  kShrink,  // A step of the capacities towards their value. It follows from [capacity], and has no `do`.
};
inline constexpr std::size_t kEventKindCount = 18;

inline constexpr Duration kLongestScenarioStall = 200ms;

// A stall ends no quiet window, and excuses nothing.
constexpr bool is_change(EventKind kind) { return kind != EventKind::kStall; }

// As `do` spells it.
std::string_view to_string(EventKind kind);

enum class Disk : std::uint8_t { kKept, kEmpty, kOld };

// One end of a link, or the direction that leaves it. Side 0 is the link's `a`, side 1 its `b`.
struct LinkEnd {
  LinkIndex link = 0;
  unsigned side = 0;

  LinkEnd far() const { return {link, 1 - side}; }
  auto operator<=>(const LinkEnd&) const = default;
};

LinkEnd end_at(const Topology& topology, LinkIndex link, RouterIndex router);
RouterIndex router_at(const Topology& topology, LinkEnd end);
PortNumber port_at(const Topology& topology, LinkEnd end);

struct Event {
  Duration at{};
  EventKind kind{};
  std::optional<LinkEnd> link;  // The first-named end.
  std::optional<RouterIndex> router;
  bool one_way = false;  // link_cut, cost

  std::uint32_t cost = 0;
  std::optional<std::uint32_t> cost_back;  // At the far end, when it differs.

  Impairment impairment;
  Duration extra_delay{};  // impair: added to the link's own.

  Disk disk = Disk::kKept;  // restart
  std::chrono::seconds clock_offset{};
  std::optional<Mode> mode;

  std::vector<RouterIndex> routers;  // partition, starve
  double factor = 1;                 // overload
  double load = 0;                   // shrink: from now on, as CapacitySettings::load.

  Duration stall{};      // How long it lasts.
  float stall_loss = 0;  // Of the datagrams that routers send to it meanwhile.

  double stolen = 0;
  unsigned cores = 0;  // starve: all that its routers on one host may use. 0: the host's.

  Duration doubt{};  // Made from outside the lab, it may have taken effect this much after `at`.

  Stall stall_from(Instant now) const { return {now + stall, stall_loss, link.has_value()}; }
  Duration latest() const { return at + doubt; }
  bool operator==(const Event&) const = default;
};

// Events of one moment keep their order.
void sort_by_time(std::vector<Event>& events);

// To the microsecond, so that a time written to a file reads back the same.
inline Duration from_seconds(double seconds) {
  return std::chrono::round<std::chrono::microseconds>(std::chrono::duration<double>(seconds));
}
inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace plantain
