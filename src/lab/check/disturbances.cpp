#include "lab/check/disturbances.hpp"

#include <algorithm>

#include "lab/check/wording.hpp"

namespace plantain {
namespace {

constexpr Duration kLongestGap = 100ms;
constexpr std::size_t kMostListed = 1000;

auto kind_of(const Disturbance& each) { return std::tie(each.place, each.cause, each.event); }

void join(std::vector<Disturbance>& all) {
  std::ranges::sort(all, {}, [](const Disturbance& each) {
    return std::tuple_cat(kind_of(each), std::tie(each.from, each.worst_packet));
  });
  std::vector<Disturbance> joined;
  for (Disturbance& next : all) {
    if (joined.empty() || kind_of(joined.back()) != kind_of(next) ||
        next.from - joined.back().to >= kLongestGap) {
      joined.push_back(std::move(next));
      continue;
    }
    Disturbance& last = joined.back();
    last.to = std::max(last.to, next.to);
    last.packets += next.packets;
    std::tie(last.longest_wait, last.worst_packet) = std::max(
        std::pair(last.longest_wait, last.worst_packet), std::pair(next.longest_wait, next.worst_packet));
  }
  all = std::move(joined);
}

}  // namespace

void Disturbances::add(const WatchedPacket& packet, Duration time, std::optional<std::size_t> event) {
  // An overloaded run disturbs millions of packets.
  if (found_.size() == found_.capacity()) {
    join(found_);
    found_.reserve(4 * found_.size() + kMostListed);
  }
  found_.push_back({packet.loss ? packet.last_seen : packet.wait.place,
                    packet.loss ? packet.loss->cause : "waited", event, time, time, 1, packet.wait.length,
                    packet.id});
}

void Disturbances::add(const Disturbances& others) {
  found_.insert(found_.end(), others.found_.begin(), others.found_.end());
}

std::vector<Disturbance> Disturbances::largest(const Evidence& evidence) const {
  std::vector<Disturbance> all = found_;
  join(all);
  std::ranges::stable_sort(all, std::greater(), &Disturbance::packets);
  all.resize(std::min(all.size(), kMostListed));
  for (Disturbance& each : all) each.journey = journey_text(evidence, each.worst_packet);
  return all;
}

}  // namespace plantain
