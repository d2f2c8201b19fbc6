// Hides a control datagram's items from the line, in a session that is only signed (rule S9).
#pragma once

#include "common/base/bytes.hpp"
#include "core/wire/authenticator.hpp"

namespace plantain {

// `body` is a control message's, `key` signs its datagram, and `counter` is that datagram's. Neither changes
// the size, and unveiling leaves other items alone.
void veil_items(MutableByteView body, const SessionKey& key, std::uint64_t counter);
void unveil_items(MutableByteView body, const SessionKey& key, std::uint64_t counter);

// Going by the first.
bool has_veiled_items(ByteView body);

}  // namespace plantain
