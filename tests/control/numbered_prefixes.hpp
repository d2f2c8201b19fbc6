#pragma once

#include "control/fake_network.hpp"
#include "core/forward/prefix_table.hpp"
#include "core/wire/control_message.hpp"

namespace plantain {

inline IpPrefix numbered_prefix(std::uint32_t number) {
  return {{IpFamily::kV4,
           {10, static_cast<std::uint8_t>(number >> 16), static_cast<std::uint8_t>(number >> 8),
            static_cast<std::uint8_t>(number)}},
          32};
}

inline PrefixSet numbered_prefixes(std::uint32_t first, std::uint32_t end) {
  std::vector<IpPrefix> prefixes;
  for (std::uint32_t i = first; i < end; ++i) prefixes.push_back(numbered_prefix(i));
  return PrefixSet(std::move(prefixes));
}

inline PrefixSet only(std::string_view prefix) { return {IpPrefix::parse(prefix).value()}; }

inline std::vector<Advert> adverts_in(const Flight& flight) {
  if (read_header(flight.bytes)->kind != DatagramKind::kControl) return {};
  return decode_control_message(body_of(flight.bytes)).value().adverts;
}

inline RouterId owner_seen_by(const FakeNetwork::Router& router, std::uint32_t number) {
  const auto table = router.plane->table();
  return table->prefixes->egress_for(numbered_prefix(number).address, *table->routes);
}

}  // namespace plantain
