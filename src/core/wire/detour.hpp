// The payload of a record that carries a report round its link, by ports that its sender has chosen (rule
// L11). Only reports travel so: customers' packets keep to paths and default routes.
// docs/reference/wire-data.md has the layout.
#pragma once

#include <optional>
#include <span>

#include "common/base/bytes.hpp"
#include "common/base/ids.hpp"

namespace plantain {

struct Detour {
  enum class Errand : std::uint8_t {
    kReport,
    kIndirectProbe,  // The last router before the neighbour turns it back if it has lost the neighbour too.
    kTurnedBack,     // It holds no report.
  };

  Errand errand{};
  PortNumber link{};        // These two name an indirect probe to the router that made it:
  std::uint64_t stamp = 0;  // its port for the link, and the indirect probe's stamp.
  ByteView ports;           // From its sender on.
  ByteView report;
};

// It has 1 to kMaxHops ports.
inline Bytes encode_detour(const Detour& detour) {
  Bytes payload;
  append(payload, detour.errand, detour.link, detour.stamp, static_cast<std::uint8_t>(detour.ports.size()));
  append_bytes(payload, detour.ports);
  append_bytes(payload, detour.report);
  return payload;
}

inline std::optional<Detour> decode_detour(ByteView payload) {
  ByteReader reader(payload);
  Detour detour{reader.read<Detour::Errand>(), reader.read<PortNumber>(), reader.read<std::uint64_t>()};
  detour.ports = reader.take(reader.read<std::uint8_t>());
  if (detour.ports.empty()) return std::nullopt;
  detour.report = payload.subspan(detour.ports.data() + detour.ports.size() - payload.data());
  return detour;
}

}  // namespace plantain
