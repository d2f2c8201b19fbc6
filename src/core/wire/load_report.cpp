#include "core/wire/load_report.hpp"

#include <cmath>
#include <functional>

namespace plantain {
namespace {

constexpr std::uint8_t kPriceItem = 2;
constexpr std::uint8_t kLoadItem = 8;
constexpr std::uint8_t kLongLinkItem = 12;
constexpr std::uint8_t kRefusedClassesItem = 15;
constexpr std::size_t kLoadEntrySize = 4;
constexpr std::size_t kMostEntries =
    (kMaxAdvertSize - 192) / kLoadEntrySize;  // Beside headers and other items.

constexpr std::uint16_t kFullBit = 0x8000;
constexpr double kCodesPerDoubling = 512;

std::uint16_t rate_and_flag_of(const LinkPrice& link) {
  const double code = std::clamp(std::log2(link.rate) * kCodesPerDoubling, 0.0, kFullBit - 1.0);
  return std::lround(code) | (link.is_full ? kFullBit : 0);
}

}  // namespace

AdvertContent encode_load_report(const LoadReport& report) {
  Bytes prices;
  LoadReport rated;
  for (const LinkPrice& link : report) {
    if (link.steps != 0) append(prices, link.port, link.fullness_percent, link.steps);
    if (link.rate > 0) rated.push_back(link);
  }
  Bytes refused;
  for (const LinkPrice& link : report) {
    if (link.refused_classes != 0 && prices.size() + refused.size() < kMostEntries * kLoadEntrySize)
      append(refused, link.port, link.refused_classes, std::uint16_t{0});
  }
  const std::size_t taken = prices.size() + refused.size();
  if (const std::size_t most = kMostEntries - std::min(taken / kLoadEntrySize, kMostEntries);
      rated.size() > most) {
    std::ranges::stable_sort(rated, std::greater(), &LinkPrice::fullness_percent);
    rated.resize(most);
  }
  Bytes loads;
  for (const LinkPrice& link : rated) append(loads, link.port, link.fullness_percent, rate_and_flag_of(link));

  Bytes long_links;
  for (const LinkPrice& link : report) {
    if (link.round_trip_ms != 0 && taken + loads.size() + long_links.size() < kMostEntries * kLoadEntrySize)
      append(long_links, link.port, link.traffic_bits, link.round_trip_ms);
  }

  AdvertContent content;
  if (!prices.empty()) content.items.push_back({kPriceItem, PortNumber::kNone, std::move(prices)});
  if (!loads.empty()) content.items.push_back({kLoadItem, PortNumber::kNone, std::move(loads)});
  if (!long_links.empty()) content.items.push_back({kLongLinkItem, PortNumber::kNone, std::move(long_links)});
  if (!refused.empty()) content.items.push_back({kRefusedClassesItem, PortNumber::kNone, std::move(refused)});
  return content;
}

LoadReport decode_load_report(const AdvertContent& content) {
  LoadReport report;
  for (const AdvertItem& item : content.items) {
    if (item.type != kPriceItem && item.type != kLoadItem && item.type != kLongLinkItem &&
        item.type != kRefusedClassesItem)
      continue;
    for (ByteReader reader(item.value); !reader.at_end();) {
      const auto port = reader.read<PortNumber>();
      const auto amount = reader.read<std::uint8_t>();
      const auto value = reader.read<std::uint16_t>();
      if (!reader.ok()) break;
      auto link = std::ranges::lower_bound(report, port, {}, &LinkPrice::port);
      if (link == report.end() || link->port != port) link = report.insert(link, {port});
      if (item.type == kRefusedClassesItem) {
        link->refused_classes = amount;
        continue;
      }
      (item.type == kLongLinkItem ? link->traffic_bits : link->fullness_percent) = amount;
      if (item.type == kPriceItem) {
        link->steps = value;
      } else if (item.type == kLongLinkItem) {
        link->round_trip_ms = value;
      } else {
        link->rate = static_cast<float>(std::exp2((value & ~kFullBit) / kCodesPerDoubling));
        link->is_full = (value & kFullBit) != 0;
      }
    }
  }
  return report;
}

}  // namespace plantain
