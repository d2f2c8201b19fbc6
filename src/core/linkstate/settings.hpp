// What the protocol needs from a router's configuration.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "common/base/ids.hpp"
#include "common/base/ip.hpp"
#include "common/base/time.hpp"
#include "core/forward/class_settings.hpp"
#include "core/link/base/link_terms.hpp"
#include "core/linkstate/prefix_set.hpp"
#include "core/wire/hello.hpp"

namespace plantain {

inline constexpr std::size_t kMaxNameBytes = 64;
inline constexpr std::size_t kMaxPrefixesPerRouter = 1'000'000;

// A link that is silent for longer has really failed (rule L4).
inline constexpr Duration kLongestFalseAlarm = 300ms;

inline constexpr const char* kAnyAddress = "any";

struct PortSettings {
  PortNumber number{};
  Endpoint neighbor_address;  // The neighbour's `listen`, or its address on this link.
  PortNumber neighbor_port{};
  std::uint32_t cost = 1;
  std::uint16_t mtu = 1500;  // Of the underlay; at least kMinMtu.
  bool drained = false;
  Outlet outlet;             // The shell fills in the interface's index.
  double capacity_mbps = 0;  // Of leaving by it, in bytes on the wire. 0: unknown.
  RouterId neighbor_id{};    // None: any router that has a key.
  std::string description;   // For people.
  std::vector<std::string> tags;
  std::vector<std::string> risk_groups;  // Links that share one may fail together.
  bool standby = false;                  // The link carries traffic only while no other way does.
  bool encrypt = false;                  // Either end's is enough.
  std::vector<KeyId> key_ids;            // Its own, in place of all the router's.
  bool roams = false;  // The neighbour may be anywhere, and `neighbor_address` is a wildcard.
  std::vector<std::string> stock_routers;  // Those that its tunnel crosses.

  std::string neighbor_text() const { return roams ? kAnyAddress : to_string(neighbor_address); }
  bool admits(RouterId router) const { return neighbor_id == RouterId::kNone || neighbor_id == router; }
  // Only its address tells the neighbour from any other router, and a stranger may come to hold that.
  bool goes_by_address() const {
    return neighbor_id == RouterId::kNone && !roams && !is_loopback(neighbor_address.address);
  }
  bool accepts(KeyId key) const { return key_ids.empty() || std::ranges::count(key_ids, key) > 0; }
  bool operator==(const PortSettings&) const = default;
};

struct Timers {
  Duration beat = 15ms;                        // Between beats while there is news.
  Duration suspect = SilenceLimits{}.suspect;  // The least silence after which a link is costed out.
  Duration dead = SilenceLimits{}.dead;        // Silence after which it is withdrawn.
  Duration ordering = 300ms;  // The time over which routers install a planned change, in turn.
  Duration rekey = 120s;      // The age at which an encrypted link's keys are renewed.

  // Between beats while there is none.
  Duration quiet_beat() const { return std::max(beat, std::min<Duration>(100ms, dead / 8)); }
  // Paths that a planned change breaks are struck out this long before any default route moves.
  Duration ordering_lead() const { return ordering / 6; }
  // After this long every router has installed a planned change, and older packets have landed.
  Duration settling() const { return ordering + 2 * ordering_lead(); }

  bool operator==(const Timers&) const = default;
};

struct RouterSettings {
  RouterId id{};
  std::string name;
  Mode mode = Mode::kMultipath;
  bool drained = false;  // Keeps transit traffic away.
  std::vector<PortSettings> ports;
  PrefixSet prefixes;
  bool prefixes_drained = false;  // Other owners of the same prefixes go first.
  std::vector<SharedKey> keys;    // The first one signs; all are accepted.
  Timers timers;
  // Sends a blocked packet on the cheapest way that misses its trail, which saves most of what a failure
  // still loses. It is off because that way is no default shortest path, which is all that the second promise
  // allows a legacy router or a downgraded packet. Turn it on where loss matters more
  // (journal/one-fallback.md). With [igp] it is on (journal/stock-failures.md).
  bool fast_reroute = false;
  std::uint16_t largest_packet = 1500;  // Of its own customers'.
  std::vector<ClassSettings> classes;   // A legacy router ignores them.
  bool is_border = false;

  // The first one signs.
  std::vector<SharedKey> keys_of(const PortSettings& port) const {
    if (port.key_ids.empty()) return keys;
    std::vector<SharedKey> own;
    for (const KeyId key_id : port.key_ids) {
      if (const SharedKey* key = find_key(keys, key_id)) own.push_back(*key);
    }
    return own;
  }
  bool operator==(const RouterSettings&) const = default;
};

}  // namespace plantain
