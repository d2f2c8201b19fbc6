// All that one end of a session has to say about encryption (rules S9 to S11). Each note replaces the last,
// so none depends on another's arrival. docs/reference/wire-format.md has the layout.
#pragma once

#include <optional>

#include "common/base/bytes.hpp"
#include "common/base/ids.hpp"

namespace plantain {

// One of the two messages that make a generation of keys.
struct KeyExchange {
  std::uint32_t generation = 0;
  KeyId shared_key{};
  Bytes message;

  bool operator==(const KeyExchange&) const = default;
};

struct KeyStance {
  bool demands = false;          // Its port has `encrypt`.
  bool encrypts = false;         // What it sends now.
  bool wants_renewal = false;    // Of the following,
  std::uint32_t generation = 0;  // which is the newest that it knows both ends to have. 0: none.
  std::optional<KeyExchange> exchange;

  bool operator==(const KeyStance&) const = default;
};

struct KeyNote {
  std::uint32_t version = 0;  // Rises with each change of the stance.
  std::uint32_t heard = 0;    // The receiver's.
  bool asks = false;          // For a note in return.
  KeyStance stance;

  bool operator==(const KeyNote&) const = default;
};

void append_key_note(Bytes& out, const KeyNote& note);
std::optional<KeyNote> decode_key_note(ByteView body);

}  // namespace plantain
