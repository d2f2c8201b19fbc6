#include "core/policy/full_links.hpp"

#include <cmath>
#include <utility>

#include "core/balance/price_scale.hpp"
#include "core/wire/traffic_class.hpp"

namespace plantain {

bool FullLinks::hear(RouterId origin, const LoadReport& report) {
  std::vector<Link> full;
  for (const LinkPrice& link : report) {
    if (link.price() > kPriceWhenFull) full.push_back({link.port, link.price(), link.refused_classes});
  }
  if (full.empty()) return links_.erase(origin) != 0;
  return std::exchange(links_[origin], full) != full;
}

// It gives way as a pair's floor does, which is what the link's pricer expects.
ClassRoom FullLinks::room_for(const ClassSettings& settings) const {
  unsigned queues = 0;
  for (const std::uint8_t dscp : settings.dscps) queues |= 1U << raw(class_of(dscp << 2U));
  ClassRoom room;
  for (const auto& [router, links] : links_) {
    for (const Link& link : links) {
      if ((link.refused_classes & queues) != 0)
        room[{router, link.port}] = static_cast<float>(std::exp(kPriceWhenFull - link.price));
    }
  }
  return room;
}

}  // namespace plantain
