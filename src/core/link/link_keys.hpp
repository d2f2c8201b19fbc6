// Seals and opens one thread's datagrams of one session (rules S3, S4 and S9). It alone knows whether they
// are encrypted, so nothing can leave in the wrong form.
#pragma once

#include <optional>
#include <vector>

#include "common/base/invariant.hpp"
#include "core/link/link_figures.hpp"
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

  void use(const LinkSession& session) {
    envelope_ = {
        .key = session.send_key.id, .to_port = session.neighbor_port, .to_session = session.remote_session};
    encrypts_ = session.send_key.encrypts;
    sealer_.emplace(session.send_key.key);
    openers_.clear();
    for (const NumberedKey& key : session.receive_keys)
      openers_.push_back({key.id, key.encrypts, Authenticator(key.key)});
  }

  bool encrypts() const { return encrypts_; }

  // Writes the header and the tag. For a datagram that is not kept, since its body may be overwritten.
  void seal(DatagramKind kind, std::uint64_t counter, MutableByteView datagram,
            Transmission transmission = Transmission::kFirst) {
    seal_into(datagram.data(), kind, counter, datagram, transmission);
  }

  // `out` may be elsewhere only if it encrypts(). The same body gives the same bytes again, unless the key
  // has changed.
  void seal_into(std::uint8_t* out, DatagramKind kind, std::uint64_t counter, ByteView datagram,
                 Transmission transmission) {
    PLANTAIN_INVARIANT(encrypts_ ? counter < kEncryptedRepairFlag : out == datagram.data());
    const std::uint64_t flags =
        kEncryptedFlag | (transmission == Transmission::kRepair ? kEncryptedRepairFlag : 0);
    envelope_.kind = kind;
    envelope_.counter = counter | (encrypts_ ? flags : 0);
    store(out, envelope_);
    encrypts_ ? sealer_->encrypt(datagram, out) : sealer_->sign({out, datagram.size()}, transmission);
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
  bool encrypts_ = false;
  std::optional<Authenticator> sealer_;
  std::vector<Opener> openers_;
};

}  // namespace plantain
