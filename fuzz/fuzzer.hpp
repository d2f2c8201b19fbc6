// What each fuzzer defines, and what they share.
#pragma once

#include <stdexcept>
#include <string_view>
#include <vector>

#include "common/base/bytes.hpp"

namespace plantain {

// Well-formed inputs to start from, made by the real encoders so that they follow the formats.
std::vector<Bytes> seeds();
// Must not crash or throw, whatever the input. True if the decoder took it as well-formed.
bool decode(ByteView input);

inline void require(bool holds, const char* property) {
  if (!holds) throw std::logic_error(property);
}

inline Bytes to_bytes(std::string_view text) { return {text.begin(), text.end()}; }
inline std::string_view to_text(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// For inputs that are a series of messages, each after its 16-bit length.
inline Bytes series_of(const std::vector<Bytes>& messages) {
  Bytes series;
  for (const Bytes& message : messages) {
    append(series, static_cast<std::uint16_t>(message.size()));
    append_bytes(series, message);
  }
  return series;
}

inline std::vector<Bytes> messages_in(ByteView series) {
  std::vector<Bytes> messages;
  for (ByteReader reader(series); !reader.at_end();) {
    const ByteView message = reader.take(reader.read<std::uint16_t>());
    messages.emplace_back(message.begin(), message.end());
  }
  return messages;
}

}  // namespace plantain
