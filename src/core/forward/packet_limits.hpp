// How large a customer's packet may be, by its egress (rule P6).
#pragma once

#include <algorithm>
#include <vector>

#include "common/base/ids.hpp"

namespace plantain {

// Every router carries and delivers this much. A packet that is larger is a jumbo.
inline constexpr std::size_t kCustomerMtu = 1500;
inline constexpr std::size_t kLargestJumbo = 9216;

struct PacketLimits {
  std::uint16_t own = kCustomerMtu;      // Of what this router delivers.
  std::vector<std::uint16_t> by_egress;  // By router id. 0 or none: kCustomerMtu.

  std::size_t to(RouterId egress) const {
    return std::clamp<std::size_t>(raw(egress) < by_egress.size() ? by_egress[raw(egress)] : 0, kCustomerMtu,
                                   own);
  }
  bool operator==(const PacketLimits&) const = default;
};

}  // namespace plantain
