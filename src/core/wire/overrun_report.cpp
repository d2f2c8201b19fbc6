#include "core/wire/overrun_report.hpp"

#include <algorithm>
#include <cmath>
#include <span>

namespace plantain {
namespace {

constexpr std::uint8_t kOverrunItem = 10;
constexpr std::uint8_t kFormerRatesItem = 14;
constexpr std::uint8_t kOverBit = 1;
constexpr std::uint8_t kShrunkBit = 2;
constexpr double kRateUnit = 125;  // 1 kbit/s.

std::uint32_t code_of(double rate) {
  return std::llround(std::clamp<double>(rate / kRateUnit, 0, UINT32_MAX));
}

float read_rate(ByteReader& reader) { return static_cast<float>(reader.read<std::uint32_t>() * kRateUnit); }

template <typename Entry>
std::span<const Entry> those_that_fit(const std::vector<Entry>& entries) {
  return {entries.data(), std::min(entries.size(), OverrunReport::kMostOfEach)};
}

// Up to the first that is cut short.
template <typename Entry>
std::vector<Entry> read_entries(const AdvertContent& content, std::uint8_t type, Entry (*read)(ByteReader&)) {
  std::vector<Entry> entries;
  for (const AdvertItem& item : content.items) {
    for (ByteReader reader(item.value); item.type == type && !reader.at_end();) {
      const Entry entry = read(reader);
      if (!reader.ok()) break;
      entries.push_back(entry);
    }
  }
  return entries;
}

Overrun read_overrun(ByteReader& reader) {
  const auto port = reader.read<PortNumber>();
  const auto flags = reader.read<std::uint8_t>();
  return {port,
          (flags & kOverBit) != 0,
          read_rate(reader),
          read_rate(reader),
          read_rate(reader),
          (flags & kShrunkBit) != 0};
}

FormerRates read_former(ByteReader& reader) {
  return {reader.read<PortNumber>(), read_rate(reader), read_rate(reader)};
}

void add_if_it_fits(AdvertContent& content, std::uint8_t type, Bytes value) {
  constexpr std::size_t kHeaders = 48;
  std::size_t size = kHeaders + value.size();
  for (const AdvertItem& item : content.items) size += item.value.size();
  if (!value.empty() && size <= kMaxAdvertSize)
    content.items.push_back({type, PortNumber::kNone, std::move(value)});
}

}  // namespace

void add_overrun_report(AdvertContent& content, const OverrunReport& report) {
  Bytes links;
  for (const Overrun& link : those_that_fit(report.links)) {
    const std::uint8_t flags = (link.is_over ? kOverBit : 0) | (link.has_shrunk ? kShrunkBit : 0);
    append(links, link.port, flags, code_of(link.delivered), code_of(link.lost), code_of(link.room));
  }
  Bytes former;
  for (const FormerRates& link : those_that_fit(report.former))
    append(former, link.port, code_of(link.sent), code_of(link.received));

  add_if_it_fits(content, kOverrunItem, std::move(links));
  add_if_it_fits(content, kFormerRatesItem, std::move(former));
}

OverrunReport decode_overrun_report(const AdvertContent& content) {
  return {read_entries(content, kOverrunItem, read_overrun),
          read_entries(content, kFormerRatesItem, read_former)};
}

}  // namespace plantain
