// Keeps the policy rules, and the routing table, that lead a host's traffic into its router's TUN device.
//
// A route in the main table would catch whatever has lost its own, such as the tunnel under a link. A rule
// takes only what it names. Each comes after one that tries the main table's routes other than its default,
// so the host's own networks are reached as before. Except beside an IGP they stay when the router ends, so a
// restart finds them in place.
//
// Beside BGP, other rules keep what has left the device from entering it again. Beside an IGP the router's
// table is its install_table, and IgpRoutes makes the longest prefix of that and the main one win.
#pragma once

#include "common/base/ids.hpp"
#include "runtime/base/capture_settings.hpp"
#include "runtime/base/kernel_settings.hpp"
#include "runtime/fib/table_lengths.hpp"

namespace plantain {

class Capture {
 public:
  Capture() = default;
  Capture(RouterId router, CaptureSettings settings, KernelSettings tables);

  // Adds what the kernel lacks and removes what is no longer wanted, of this router's alone. `device` is the
  // index of one that is up. Throws std::runtime_error.
  void keep(int device);
  // For a router that ends. Only beside an IGP does it remove the rules, since they hold nothing back there.
  void end() const;
  // Those that an earlier life put in tables that are no longer in the settings.
  void remove_stray_routes(int device) const;
  // Whether keep() has made the host accept its own sources from the device, which it would not otherwise.
  bool has_lifted_source_check() const { return has_lifted_source_check_; }

 private:
  bool is_beside_igp() const { return tables_.install_table == capture_table_of(router_); }

  RouterId router_{};
  CaptureSettings settings_;
  KernelSettings tables_;
  std::map<IpFamily, TableLengths> lengths_;  // Of the fence.
  bool has_work_ = false;
  bool is_first_look_ = true;
  bool has_lifted_source_check_ = false;
};

}  // namespace plantain
