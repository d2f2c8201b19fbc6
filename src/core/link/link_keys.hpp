// Seals and verifies one worker's datagrams of one session (rules S3 and S4).
#pragma once

#include <optional>
#include <vector>

#include "core/link/link_figures.hpp"
#include "core/wire/datagram.hpp"
#include "core/wire/link_session.hpp"

namespace plantain {

class LinkKeys {
 public:
  void use(const LinkSession& session) {
    envelope_ = {
        .key = session.send_key.id, .to_port = session.neighbor_port, .to_session = session.remote_session};
    signer_.emplace(session.send_key.key);
    verifiers_.clear();
    for (const NumberedKey& key : session.receive_keys) verifiers_.emplace_back(key.id, key.key);
  }

  // Writes the header and the tag. Sealing the same body again gives the same bytes, unless the key has
  // changed.
  void seal(DatagramKind kind, std::uint64_t counter, MutableByteView datagram,
            Transmission transmission = Transmission::kFirst) {
    envelope_.kind = kind;
    envelope_.counter = counter;
    store(datagram.data(), envelope_);
    signer_->sign(datagram, transmission);
  }

  DatagramDrop verify(KeyId key, ByteView datagram, Transmission transmission = Transmission::kFirst) {
    for (auto& [id, verifier] : verifiers_) {
      if (id == key)
        return verifier.verify(datagram, transmission) ? DatagramDrop::kNone : DatagramDrop::kBadTag;
    }
    return DatagramDrop::kUnknownKey;
  }

 private:
  DatagramHeader envelope_;
  std::optional<Authenticator> signer_;
  std::vector<std::pair<KeyId, Authenticator>> verifiers_;
};

}  // namespace plantain
