#include "daemon/api/pairs_view.hpp"

#include <nlohmann/json.hpp>

namespace plantain {
namespace {

constexpr std::ptrdiff_t kBusiestListed = 64;
constexpr std::ptrdiff_t kLossiestListed = 32;

}  // namespace

nlohmann::json pairs_view(const std::vector<PairStats>& stats, std::uint64_t unread,
                          std::optional<RouterId> egress, const Directory& directory) {
  using nlohmann::json;
  const std::map<RouterId, std::string> names = directory.unique_names();
  // What was never read may have been for any pair.
  PacketFates all{.unknown = unread};
  for (const PairStats& row : stats) all.delivered += row.total.sent();
  json pairs = json::array();
  for (PairStats row : stats) {
    if (!names.contains(row.to) || egress.value_or(row.to) != row.to) continue;
    const bool is_overdue = row.behind > PairMeter::kMostBehind;
    if (is_overdue) {
      row.total.unknown += row.pending;
      row.latest.unknown += row.pending;
    }
    if (row.total.sent() == 0) continue;
    const double ratio = static_cast<double>(row.latest.lost) / static_cast<double>(row.latest.sent());
    pairs.push_back(
        {{"to", names.at(row.to)},
         {"id", raw(row.to)},
         {"class", kTrafficClassWords.at(raw(row.traffic_class))},
         {"sent", row.total.sent()},
         {"lost", row.total.is_loss_known() && all.is_loss_known() ? json(row.total.lost) : json()},
         {"lost_at_least", row.total.lost},
         {"unknown", row.total.unknown},
         {"latest_loss_ratio", row.latest.is_loss_known() ? json(ratio) : json()},
         {"delay_ms", row.delay && !is_overdue ? json(row.delay.value_or(0) * 1e3) : json()}});
  }
  return pairs;
}

ListedPairs::ListedPairs(std::vector<PairStats> all) {
  for (const PairStats& row : all) totals.at(raw(row.traffic_class)) += row.total;
  const auto lossiest = all.begin() + std::min(kBusiestListed, std::ssize(all));
  const auto end = all.begin() + std::min(kBusiestListed + kLossiestListed, std::ssize(all));
  std::ranges::nth_element(all, lossiest, std::greater(),
                           [](const PairStats& row) { return row.total.sent(); });
  std::ranges::nth_element(lossiest, end, all.end(), std::greater(),
                           [](const PairStats& row) { return std::pair(row.total.lost, row.total.sent()); });
  rows.assign(all.begin(), end);
  left_out = all.size() - rows.size();
}

}  // namespace plantain
