#include "core/linkstate/early_keys.hpp"

#include <sodium.h>

namespace plantain {

HelloKeyPair::HelloKeyPair(LinkStateShell& shell) {
  noise::Secret seed;
  shell.fill_random(seed);
  crypto_kx_seed_keypair(public_.data(), private_.data(), seed.data());
}

std::optional<EarlyKeys> HelloKeyPair::agree(const PublicKey& neighbors, bool has_lower_id) const {
  EarlyKeys keys;
  const auto derive = has_lower_id ? crypto_kx_client_session_keys : crypto_kx_server_session_keys;
  if (derive(keys.opening.data(), keys.sealing.data(), public_.data(), private_.data(), neighbors.data()) !=
      0)
    return std::nullopt;
  return keys;
}

}  // namespace plantain
