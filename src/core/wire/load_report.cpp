#include "core/wire/load_report.hpp"

namespace plantain {
namespace {

constexpr std::uint8_t kLoadItem = 2;

}  // namespace

AdvertContent encode_load_report(const LoadReport& report) {
  if (report.empty()) return {};
  Bytes value;
  for (const LinkPrice& link : report) append(value, link.port, link.fullness_percent, link.steps);
  return {.items = {{kLoadItem, PortNumber::kNone, std::move(value)}}};
}

LoadReport decode_load_report(const AdvertContent& content) {
  LoadReport report;
  for (const AdvertItem& item : content.items) {
    if (item.type != kLoadItem) continue;
    for (ByteReader reader(item.value); !reader.at_end();) {
      const LinkPrice link{reader.read<PortNumber>(), reader.read<std::uint8_t>(),
                           reader.read<std::uint16_t>()};
      if (reader.ok()) report.push_back(link);
    }
  }
  return report;
}

}  // namespace plantain
