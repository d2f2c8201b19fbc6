#include "core/wire/overrun_report.hpp"

#include <algorithm>
#include <cmath>
#include <span>

namespace plantain {
namespace {

constexpr std::uint8_t kOverrunItem = 10;
constexpr std::uint8_t kAwaitedItem = 11;
constexpr std::uint8_t kOverBit = 1;
constexpr double kRateUnit = 125;  // 1 kbit/s.

std::uint32_t code_of(double rate) {
  return std::llround(std::clamp<double>(rate / kRateUnit, 0, UINT32_MAX));
}

float read_rate(ByteReader& reader) { return static_cast<float>(reader.read<std::uint32_t>() * kRateUnit); }

template <typename Entry>
std::span<const Entry> those_that_fit(const std::vector<Entry>& entries) {
  return {entries.data(), std::min(entries.size(), OverrunReport::kMostOfEach)};
}

}  // namespace

void add_overrun_report(AdvertContent& content, const OverrunReport& report) {
  Bytes links;
  for (const Overrun& link : those_that_fit(report.links)) {
    append(links, link.port, static_cast<std::uint8_t>(link.is_over ? kOverBit : 0), code_of(link.delivered),
           code_of(link.lost), code_of(link.room));
  }
  Bytes awaited;
  for (const Address link : those_that_fit(report.awaited)) append(awaited, link.router, link.port);

  constexpr std::size_t kHeaders = 40;
  std::size_t size = kHeaders + links.size() + awaited.size();
  for (const AdvertItem& item : content.items) size += item.value.size();
  if (size > kMaxAdvertSize) return;
  if (!links.empty()) content.items.push_back({kOverrunItem, PortNumber::kNone, std::move(links)});
  if (!awaited.empty()) content.items.push_back({kAwaitedItem, PortNumber::kNone, std::move(awaited)});
}

OverrunReport decode_overrun_report(const AdvertContent& content) {
  OverrunReport report;
  for (const AdvertItem& item : content.items) {
    for (ByteReader reader(item.value); item.type == kOverrunItem && !reader.at_end();) {
      const Overrun link{reader.read<PortNumber>(), (reader.read<std::uint8_t>() & kOverBit) != 0,
                         read_rate(reader), read_rate(reader), read_rate(reader)};
      if (!reader.ok()) break;
      report.links.push_back(link);
    }
    for (ByteReader reader(item.value); item.type == kAwaitedItem && !reader.at_end();) {
      const Address link{reader.read<RouterId>(), reader.read<PortNumber>()};
      if (!reader.ok()) break;
      report.awaited.push_back(link);
    }
  }
  return report;
}

}  // namespace plantain
