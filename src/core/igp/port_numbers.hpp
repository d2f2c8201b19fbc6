// Gives tunnels their port numbers (rule I3). Path IDs are made of those, so a tunnel that returns gets its
// old number, also after a restart, and a number goes to another tunnel as late as it can.
#pragma once

#include <map>
#include <set>
#include <string>

#include "common/base/ids.hpp"
#include "common/base/ip.hpp"
#include "common/base/time.hpp"

namespace plantain {

// What stays the same while the IGP moves a tunnel about.
struct TunnelKey {
  IpPrefix near;
  IpPrefix far;
  RouterId neighbor{};

  auto operator<=>(const TunnelKey&) const = default;
};

class PortNumbers {
 public:
  // Far longer than any packet or path ID lives.
  static constexpr Duration kRest = 10s;

  PortNumbers() = default;
  // From to_text(). All of them rest from `now`. Lines that make no sense are left out.
  PortNumbers(const std::string& text, Instant now);

  // None while every number is in use or resting.
  PortNumber take(const TunnelKey& key, Instant now);
  void release(PortNumber number, Instant now) { entries_.at(number).free_at = now + kRest; }
  std::string to_text() const;

 private:
  struct Entry {
    TunnelKey key;
    Instant free_at = kNever;
  };

  std::map<PortNumber, Entry> entries_;
};

}  // namespace plantain
