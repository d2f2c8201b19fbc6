// Decides whether one session is encrypted, and agrees and renews the keys for that (rules S9 to S11). The
// session's channel carries its notes and uses its keys. The first keys, turning encryption on and each
// renewal are the same exchange: an end can open a generation before the other seals with it, and for a while
// after, so nothing is lost.
#pragma once

#include <optional>
#include <vector>

#include "core/linkstate/early_keys.hpp"
#include "core/linkstate/shell.hpp"
#include "core/wire/hello.hpp"
#include "core/wire/key_note.hpp"
#include "core/wire/link_session.hpp"
#include "core/wire/noise.hpp"

namespace plantain {

struct Ciphers {
  std::optional<NumberedKey> sealing;  // Without one, datagrams are only signed.
  std::vector<NumberedKey> opening;
  bool accepts_plain = true;
  bool accepts_plain_notes = true;
  bool signs_notes = false;  // So that the first generation does not depend on early keys.
  bool is_awaited = false;   // The workers get no session meanwhile.

  bool operator==(const Ciphers&) const = default;
};

class KeyAgreement {
 public:
  // What was sealed in the old way is accepted for this long after the neighbour has given that way up. By
  // then its sender has repaired it or given it up too.
  static constexpr Duration kOverlap = 2s;
  // A renewal may take this long, as on a flooded link.
  static constexpr Duration kRenewalGrace = 60s;
  // Just under what TLS 1.3 allows one AES-GCM key (RFC 8446, 5.5).
  static constexpr std::uint64_t kMostBytes = std::uint64_t{1} << 38;

  KeyAgreement(const SessionEnd& local, const SessionEnd& remote, std::vector<SharedKey> keys,
               LinkStateShell& shell);

  void begin_with(const EarlyKeys& keys);
  void demand(bool demands, Instant now);
  void roll_keys(std::vector<SharedKey> keys);
  // Of all that the port has ever sent.
  void note_bytes_sent(std::uint64_t total);
  // Returns whether that completed an exchange.
  bool hear(const KeyNote& note, Instant now);
  // Returns the note to send, if any, by the ciphers() as they then are.
  std::optional<KeyNote> advance(Duration renew_after, Instant now);
  Instant next_wake() const { return has_note() ? next_note_ : kNever; }
  // How often the last note had been sent before.
  unsigned repeats() const { return copies_sent_ - 1; }

  // Until an end asks for encryption, there is nothing to advance.
  bool is_active() const { return is_wanted() || !has_been_plain_ || version_ > 0 || owes_note_; }
  // The session is to be encrypted from its start, so only notes may leave.
  bool awaits_first_keys() const { return !current_ && !has_been_plain_ && !early_; }
  // Without one, it will not outlast its early keys.
  bool awaits_first_note() const { return !has_been_plain_ && !has_heard_note_; }
  bool is_encrypted() const {
    return (own_.encrypts && neighbor_.encrypts) || (began_early_ && !has_been_plain_);
  }
  Ciphers ciphers(Instant now) const;
  // Since when the link has lacked the protection that an end demands. kNever if it has it.
  Instant exposed_since() const { return exposed_since_; }
  void excuse(Duration own_lateness) {
    if (exposed_since_ != kNever) exposed_since_ += own_lateness;
  }

 private:
  struct Generation {
    std::uint32_t number = 0;
    SharedKey source;
    NumberedKey sealing;
    NumberedKey opening;
    Instant made;
    std::optional<std::uint64_t> bytes_before;
    bool is_worn = false;
  };
  struct Attempt {
    SharedKey source;
    noise::Initiator handshake;
  };

  bool is_initiator() const { return local_.router < remote_.router; }
  bool is_wanted() const { return own_.demands || neighbor_.demands; }
  bool has_note() const { return owes_note_ || heard_there_ != version_; }
  bool is_exposed(Duration renew_after, Instant now) const;
  bool needs_attempt() const;
  void begin_attempt();
  bool finish_attempt(const KeyExchange& reply, Instant now);
  void answer(const KeyExchange& request, Instant now);
  void take_up(const Generation& generation, Instant now);
  void prolong_overlaps(Instant now);
  Bytes prologue(std::uint32_t generation, KeyId shared_key) const;
  Generation generation_from(const noise::Outcome& outcome, const SharedKey& source, Instant now) const;
  noise::Secret draw_ephemeral();

  SessionEnd local_;
  SessionEnd remote_;
  std::vector<SharedKey> keys_;
  LinkStateShell& shell_;

  KeyStance own_;
  KeyStance told_;  // As of version_.
  KeyStance neighbor_;
  std::uint32_t version_ = 0;
  std::uint32_t heard_there_ = 0;
  std::uint32_t neighbor_version_ = 0;
  bool has_heard_note_ = false;
  bool owes_note_ = false;
  unsigned copies_sent_ = 0;
  Instant next_note_{};
  Instant workers_ready_{};  // To open what the next note lets the neighbour send.

  std::uint32_t last_exchange_ = 0;
  bool may_answer_ = false;             // A note or a shared key has come since the responder last tried.
  std::optional<Attempt> attempt_;      // Only the initiator has one,
  std::optional<Generation> proposed_;  // and only the responder this.
  std::optional<Generation> early_;     // Until there is a current one.
  bool began_early_ = false;
  std::optional<Generation> current_;
  std::optional<NumberedKey> previous_;
  Instant previous_until_{};
  Instant plain_until_ = Instant::min();
  bool has_been_plain_;
  Instant exposed_since_ = kNever;
};

}  // namespace plantain
