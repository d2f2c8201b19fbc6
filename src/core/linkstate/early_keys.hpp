// Keys from the hellos themselves, by libsodium's key exchange. A session that is encrypted from its start
// uses them until it has its first generation, and so comes up as soon as a plain one (rule S9).
#pragma once

#include <optional>

#include "core/linkstate/shell.hpp"
#include "core/wire/hello.hpp"
#include "core/wire/noise.hpp"

namespace plantain {

struct EarlyKeys {
  noise::Secret sealing;
  noise::Secret opening;
};

// It serves one session.
class HelloKeyPair {
 public:
  explicit HelloKeyPair(LinkStateShell& shell);

  const PublicKey& public_key() const { return public_; }
  // Null for a public key that would make the result known to all.
  std::optional<EarlyKeys> agree(const PublicKey& neighbors, bool has_lower_id) const;

 private:
  PublicKey public_{};
  noise::Secret private_;
};

}  // namespace plantain
