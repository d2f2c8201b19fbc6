#include "core/wire/delay_report.hpp"

#include <algorithm>

namespace plantain {
namespace {

constexpr std::uint8_t kDelayItem = 24;
constexpr std::uint8_t kAsksBit = 1;
constexpr std::size_t kEntrySize = 3;

}  // namespace

void add_delay_report(AdvertContent& content, const DelayReport& report) {
  if (report == DelayReport{}) return;
  content.items.push_back({kDelayItem, PortNumber::kNone, {report.asks ? kAsksBit : std::uint8_t{0}}});
  std::size_t size = Advert({.part = kLoadPart}, {}, content).bytes().size();
  if (size > kMaxAdvertSize) return content.items.pop_back();
  for (const LinkDelay& link : report.links) {
    size += kEntrySize;
    if (size <= kMaxAdvertSize) append(content.items.back().value, link.port, link.units);
  }
}

DelayReport decode_delay_report(const AdvertContent& content) {
  const auto item = std::ranges::find(content.items, kDelayItem, &AdvertItem::type);
  if (item == content.items.end()) return {};
  ByteReader reader(item->value);
  DelayReport report{(reader.read<std::uint8_t>() & kAsksBit) != 0};
  while (!reader.at_end()) {
    const LinkDelay link{reader.read<PortNumber>(), reader.read<DelayUnits>()};
    if (!reader.ok()) break;
    report.links.push_back(link);
  }
  return report;
}

}  // namespace plantain
