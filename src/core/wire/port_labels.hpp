// What an operator says of a router's ports, as items of its advertisements (rule R16).
#pragma once

#include "common/base/labels.hpp"
#include "core/wire/advert.hpp"

namespace plantain {

// `type` is kTag, kRiskGroup or kStockRouter.
AdvertItem encode_label(std::uint8_t type, std::string_view name, std::span<const PortNumber> ports);
bool has_labels(const Advert& part);
// Malformed items are left out.
StatedLabels decode_labels(const Advert& part);

// `bits` is the value of kStandby in the port's part.
void set_standby(Bytes& bits, PortNumber port);
bool is_standby(ByteView bits, PortNumber port);

}  // namespace plantain
