// Seals and opens one thread's datagrams of one session (rules S3, S4 and S9). It alone knows whether they
// are encrypted, so nothing can leave in the wrong form.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "common/base/invariant.hpp"
#include "core/link/base/link_stats.hpp"
#include "core/wire/datagram.hpp"
#include "core/wire/link_session.hpp"

namespace plantain {

class LinkKeys {
 public:
  struct Opened {
    DatagramDrop drop{};
    Transmission transmission{};
    std::uint64_t counter = 0;
    ByteView body;
  };

  void use(const LinkSession& session, Instant now = {}) {
    envelope_ = {.to_port = session.neighbor_port, .to_session = session.remote_session};
    const NumberedKey& sending = session.send_key;
    encrypted_until_ = sending.encrypts ? kNever : std::min(encrypted_until_, now);
    Sealer& sealer = sending.encrypts ? cipher_ : signer_;
    sealer.id = sending.id;
    sealer.authenticator.emplace(sending.key);
    openers_.clear();
    for (const NumberedKey& key : session.receive_keys)
      openers_.push_back({key.id, key.encrypts, Authenticator(key.key)});
  }

  // What was queued while the link encrypted stays encrypted, by the last key, however late it is sent again.
  bool is_secret(Instant begun) const { return begun <= encrypted_until_; }
  bool has_cipher() const { return cipher_.authenticator.has_value(); }
  // Wipes that key, once the oldest datagram that is kept does not need it.
  void forget_unless_secret(Instant oldest_begun) {
    if (!is_secret(oldest_begun)) cipher_.authenticator.reset();
  }

  // Writes the header and the tag. For a datagram that is not kept, since its body may be overwritten.
  void seal(DatagramKind kind, std::uint64_t counter, MutableByteView datagram,
            Transmission transmission = Transmission::kFirst) {
    seal_into(datagram.data(), kind, counter, datagram, transmission, is_secret(kNever));
  }

  // `out` may be the datagram's own place. The same body gives the same bytes again, unless the key has
  // changed.
  void seal_into(std::uint8_t* out, DatagramKind kind, std::uint64_t counter, ByteView datagram,
                 Transmission transmission, bool encrypts) {
    PLANTAIN_INVARIANT(encrypts ? counter < kEncryptedRepairFlag : !is_secret(kNever));
    const std::uint64_t flags =
        kEncryptedFlag | (transmission == Transmission::kRepair ? kEncryptedRepairFlag : 0);
    Sealer& sealer = encrypts ? cipher_ : signer_;
    if (!encrypts && out != datagram.data()) std::ranges::copy(datagram, out);
    envelope_.key = sealer.id;
    envelope_.kind = kind;
    envelope_.counter = counter | (encrypts ? flags : 0);
    store(out, envelope_);
    encrypts ? sealer.authenticator->encrypt(datagram, out)
             : sealer.authenticator->sign({out, datagram.size()}, transmission);
  }

  // It has a header and a tag. An encrypted one's body is put in `room`.
  Opened open(ByteView datagram, Bytes& room, bool may_be_repair = false) {
    const auto header = load<DatagramHeader>(datagram.data());
    Authenticator* const opener = opener_for(header);
    if (opener == nullptr) return {DatagramDrop::kUnknownKey};
    Opened opened{.counter = bare_counter(header), .body = body_of(datagram)};
    if (is_encrypted(header)) {
      if (room.size() < datagram.size()) room.resize(datagram.size());
      if (!opener->decrypt(datagram, room.data())) return {DatagramDrop::kBadTag};
      if (is_encrypted_repair(header)) opened.transmission = Transmission::kRepair;
      opened.body = body_of({room.data(), datagram.size()});
    } else if (!opener->verify(datagram)) {
      opened.transmission = Transmission::kRepair;
      if (!may_be_repair || !opener->verify(datagram, opened.transmission)) return {DatagramDrop::kBadTag};
    }
    return opened;
  }

 private:
  struct Sealer {
    KeyId id{};
    std::optional<Authenticator> authenticator;
  };
  struct Opener {
    KeyId id;
    bool decrypts;
    Authenticator authenticator;
  };

  Authenticator* opener_for(const DatagramHeader& header) {
    for (Opener& opener : openers_) {
      if (opener.id == header.key && opener.decrypts == is_encrypted(header)) return &opener.authenticator;
    }
    return nullptr;
  }

  DatagramHeader envelope_;
  Instant encrypted_until_ = Instant::min();
  Sealer signer_;
  Sealer cipher_;
  std::vector<Opener> openers_;
};

}  // namespace plantain
