#include "lab/scenario/pair_shares.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

namespace plantain {
namespace {

std::map<RouterPair, double> listed_amounts(const TrafficSettings& traffic) {
  std::map<RouterPair, double> amounts;
  const std::set<RouterPair> pairs(traffic.pairs.begin(), traffic.pairs.end());
  for (const auto& [pair, amount] : traffic.demands) {
    if (pairs.empty() || pairs.contains(pair)) amounts[pair] += amount;
  }
  if (traffic.weights.empty()) return amounts;
  for (const RouterPair& pair : pairs) {
    amounts[pair] = traffic.weights[pair.source] * traffic.weights[pair.destination];
  }
  return amounts;
}

}  // namespace

void PairShares::Row::add(RouterIndex destination, double amount) {
  destinations.push_back(destination);
  before.push_back(before.back() + amount);
}

PairShares::PairShares(const TrafficSettings& traffic, std::size_t routers) : sent_by_(routers) {
  if (!traffic.weights.empty() && traffic.pairs.empty()) {
    Row& row = rows_.emplace_back();
    for (RouterIndex router = 0; router < routers; ++router) row.add(router, traffic.weights[router]);
    for (RouterIndex router = 0; router < routers; ++router) {
      const double others = row.before[router] + (row.before.back() - row.before[router + 1]);
      sent_by_[router] = traffic.weights[router] * others;
    }
  } else {
    rows_.resize(routers);
    for (const auto& [pair, amount] : listed_amounts(traffic)) {
      rows_[pair.source].add(pair.destination, amount);
      sent_by_[pair.source] += amount;
    }
  }
  total_ = std::accumulate(sent_by_.begin(), sent_by_.end(), 0.0);
}

PairShares::Flows PairShares::pair_of(RouterIndex source, std::uint64_t flow, std::uint64_t flows) const {
  const bool is_shared = rows_.size() == 1;
  const Row& row = rows_[is_shared ? 0 : source];
  const auto amount_before = [&](std::size_t place) {
    if (!is_shared || place <= source) return row.before[place];
    return row.before[source] + (row.before[place] - row.before[source + 1]);
  };
  const double flows_per_amount = static_cast<double>(flows) / amount_before(row.destinations.size());
  // Sources round differently, or each would leave out the same small destinations.
  const double rounding = 0.01 + 0.98 * to_fraction(scramble(source + 1));
  const auto flows_before = [&](std::size_t place) {
    return static_cast<std::uint64_t>(amount_before(place) * flows_per_amount + rounding);
  };
  std::size_t place = 0;
  for (std::size_t end = row.destinations.size(); end - place > 1;) {
    const std::size_t middle = std::midpoint(place, end);
    (flows_before(middle) <= flow ? place : end) = middle;
  }
  return {row.destinations[place], flows_before(place), flows_before(place + 1) - flows_before(place)};
}

}  // namespace plantain
