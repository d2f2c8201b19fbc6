// The links that a router has a port for, and does not list. No route depends on them. They tell an operator
// a link that has failed from one that was removed.
#pragma once

#include <algorithm>
#include <vector>

#include "core/wire/advert.hpp"

namespace plantain {

// Among links. An entry is smaller than the link that it stands for, so it always fits.
inline constexpr std::uint8_t kDownLinksItem = 31;

struct DownLink {
  PortNumber port{};
  Address far_end;  // Its router is none if the port names none, and has not been up.

  bool operator==(const DownLink&) const = default;
};

// Those of `links` that belong in this part.
inline void set_down_links(AdvertContent& content, std::uint16_t part, std::span<const DownLink> links) {
  Bytes value;
  for (const DownLink& link : links) {
    if (part_of(link.port) == part) append(value, link.port, link.far_end.router, link.far_end.port);
  }
  content.set_item(kDownLinksItem, std::move(value));
}

inline std::vector<DownLink> down_links_in(const AdvertContent& part) {
  const auto item = std::ranges::find(part.items, kDownLinksItem, &AdvertItem::type);
  if (item == part.items.end()) return {};
  std::vector<DownLink> links;
  for (ByteReader reader(item->value); !reader.at_end();) {
    const DownLink link{reader.read<PortNumber>(), {reader.read<RouterId>(), reader.read<PortNumber>()}};
    if (reader.ok()) links.push_back(link);
  }
  return links;
}

}  // namespace plantain
