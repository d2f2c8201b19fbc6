#include "core/balance/flow_outlook.hpp"

#include <absl/algorithm/container.h>

#include "core/balance/price_scale.hpp"

namespace plantain {
namespace {

// TCP leaves a link that it fills idle at times, but no room.
double room_left(const LinkLedger::Account& link) {
  return std::min(link.rate() - link.load(), link.told.is_full ? 0 : kUnlimited);
}

}  // namespace

FlowOutlook::FlowOutlook(const LinkLedger& ledger, EdgeSpan path, double size)
    : ledger_(ledger), path_(path), size_(size), gets_(kUnlimited) {
  for (const EdgeIndex edge : path) {
    const LinkLedger::Account link = ledger[edge];
    if (link.rate() == 0) continue;
    const double gets = link.load() > link.rate() ? size * link.rate() / link.load() : size + room_left(link);
    if (gets >= gets_) continue;
    gets_ = gets;
    bottleneck_ = link;
  }
}

bool FlowOutlook::is_losing() const { return bottleneck_.load() > bottleneck_.rate() * (1 + kLoadBand); }

bool FlowOutlook::is_held_back() const {
  return bottleneck_.told.is_full || bottleneck_.load() > bottleneck_.rate() * kFullLoad;
}

bool FlowOutlook::is_gain(double room) const {
  return room > gets_ * (1 + (is_losing() ? 2 * kLoadBand : LinkPrice::kCoarseness));
}

LinkLedger::Account FlowOutlook::without_flow(EdgeIndex edge) const {
  LinkLedger::Account link = ledger_[edge];
  if (absl::c_linear_search(path_, edge)) {
    link.own -= size_;
    --link.own_flows;
  }
  return link;
}

double FlowOutlook::room_on(EdgeSpan way, double unknown) const {
  double room = kUnlimited;
  for (const EdgeIndex edge : way) {
    const LinkLedger::Account link = ledger_[edge];
    const bool is_on_it = absl::c_linear_search(path_, edge);
    if (link.rate() > 0) {
      room = std::min(room, room_left(link) + (is_on_it ? size_ : 0));
    } else if (!is_on_it) {
      room = std::min(room, unknown - link.added);
    }
  }
  return room;
}

double FlowOutlook::hope_on(EdgeSpan way, bool shares) const {
  double hope = kUnlimited;
  for (const EdgeIndex edge : way) {
    const LinkLedger::Account link = without_flow(edge);
    if (link.rate() > 0)
      hope =
          std::min(hope, std::max(link.rate() - link.own, shares ? link.rate() / (link.own_flows + 1) : 0));
    // It would share this link with the same traffic as now.
    if (link.rate() > 0 && absl::c_linear_search(path_, edge))
      hope = std::min(hope, size_ + room_left(ledger_[edge]));
  }
  return hope;
}

double fullness_of(EdgeSpan path, const LinkLedger& ledger) {
  double fullest = 0;
  for (const EdgeIndex edge : path) {
    const LinkLedger::Account link = ledger[edge];
    if (link.rate() > 0) fullest = std::max(fullest, link.load() / link.rate());
  }
  return fullest;
}

}  // namespace plantain
