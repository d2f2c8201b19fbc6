#include "core/wire/port_labels.hpp"

namespace plantain {

AdvertItem encode_label(std::uint8_t type, std::string_view name, std::span<const PortNumber> ports) {
  AdvertItem item{.type = type};
  append(item.value, static_cast<std::uint8_t>(name.size()));
  for (const char each : name) append(item.value, each);
  for (const PortNumber port : ports) append(item.value, port);
  return item;
}

bool has_labels(const Advert& part) {
  return std::ranges::any_of(std::array{AdvertItem::kTag, AdvertItem::kRiskGroup, AdvertItem::kStockRouter},
                             [&](std::uint8_t type) { return !part.item(type).empty(); });
}

StatedLabels decode_labels(const Advert& part) {
  StatedLabels labels;
  using Kind = std::pair<std::uint8_t, std::vector<LabelledPorts>*>;
  const std::array kinds{Kind{AdvertItem::kTag, &labels.tags},
                         Kind{AdvertItem::kRiskGroup, &labels.risk_groups},
                         Kind{AdvertItem::kStockRouter, &labels.stock_routers}};
  if (!has_labels(part)) return labels;
  for (const AdvertItem& item : part.content().items) {
    const auto* const kind = std::ranges::find(kinds, item.type, &Kind::first);
    if (kind == kinds.end()) continue;
    ByteReader reader(item.value);
    const ByteView name = reader.take(reader.read<std::uint8_t>());
    LabelledPorts label{{name.begin(), name.end()}, part.key().origin};
    while (!reader.at_end()) label.ports.push_back(reader.read<PortNumber>());
    if (!is_valid_label(label.name)) continue;
    kind->second->push_back(std::move(label));
  }
  return labels;
}

void set_standby(Bytes& bits, PortNumber port) {
  const std::size_t place = raw(port) % kPortsPerPart;
  bits.resize(std::max(bits.size(), place / 8 + 1));
  bits[place / 8] |= 1U << place % 8;
}

bool is_standby(ByteView bits, PortNumber port) {
  const std::size_t place = raw(port) % kPortsPerPart;
  return place / 8 < bits.size() && (bits[place / 8] >> place % 8 & 1) != 0;
}

}  // namespace plantain
