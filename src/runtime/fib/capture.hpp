// Keeps the policy rules, and the routing table, that lead a host's traffic into its router's device.
//
// A route in the main table would catch whatever has lost its own, such as the tunnel under a link. A rule
// takes only what it names. Each comes after one that tries the main table's routes other than its default,
// so the host's own networks are reached as before. Except beside an IGP they stay when the router ends, so a
// restart finds them in place.
//
// Beside an IGP the router's table is its install_table, and InstalledTable makes the longest prefix of that
// and the main one win. A border has its routes in the main table with BGP's, so there the rules let captured
// packets take any route, and all others only those that do not lead into the device.
#pragma once

#include <set>

#include "common/base/ids.hpp"
#include "runtime/base/capture_settings.hpp"
#include "runtime/base/kernel_settings.hpp"

namespace plantain {

class Capture {
 public:
  // As in EdgePolicy::Host.
  struct OwnSources {
    std::vector<IpPrefix> addresses;
    bool needs_guard = false;

    bool operator==(const OwnSources&) const = default;
  };

  Capture() = default;
  Capture(RouterId router, CaptureSettings settings, KernelSettings tables,
          std::optional<std::uint32_t> advertise_table);

  // Adds what the kernel lacks and removes what is no longer wanted, of this router's alone. `device` is the
  // index of one that is up. Throws std::runtime_error.
  void keep(int device);
  // For a router that ends. Only beside an IGP does it remove the rules, since they hold nothing back there.
  void end() const;
  // Those that an earlier life put in tables that are no longer in the settings.
  void remove_stray_routes(int device) const;

  bool is_on() const { return settings_.is_on(); }
  // Both as keep() last found them.
  const OwnSources& own_sources() const { return own_sources_; }
  const std::set<std::string>& warnings() const { return warnings_; }

 private:
  bool is_beside_igp() const { return tables_.install_table == capture_table_of(router_); }
  void look_at_circuits(std::vector<std::string>& circuits);

  RouterId router_{};
  CaptureSettings settings_;
  KernelSettings tables_;
  std::optional<std::uint32_t> advertise_table_;
  bool has_work_ = false;
  bool is_first_look_ = true;
  OwnSources own_sources_;
  std::set<std::string> warnings_;
};

}  // namespace plantain
