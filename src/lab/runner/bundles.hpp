// When the generators hand packets over. Those that reach a router together leave it in one datagram.
#pragma once

#include "lab/traffic/traffic_model.hpp"

namespace plantain {

inline constexpr Duration kShortestGeneratorSleep = 200us;

// Its losses time outages, so it never waits for a bundle.
bool is_watched(const Stream& stream, const TrafficSettings& traffic);

// By source, for full_load_scale(). Empty if its packets are so large that bundles save little.
std::vector<double> bundles_per_second(const Scenario& scenario, Duration bundle_wait);

}  // namespace plantain
