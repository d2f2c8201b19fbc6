// Seals and opens the control thread's datagrams of one session (rule S3), and says by which keys the workers
// do.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "core/link/base/link_keys.hpp"
#include "core/linkstate/events.hpp"
#include "core/linkstate/key_agreement.hpp"
#include "core/wire/replay_window.hpp"

namespace plantain {

class SecureChannel {
 public:
  struct Opened {
    std::optional<Rejection> rejection;
    std::uint64_t counter = 0;
    ByteView body;  // Until the next is opened. A replay has it too.
  };

  static bool carries(DatagramKind kind) { return kind >= kFirstKind && kind <= kLastKind; }

  // `link` has all but the sessions and keys filled in.
  SecureChannel(LinkSession link, SessionEnd local, SessionEnd remote, std::span<const SharedKey> keys);

  // Rule S9. The neighbour may have come to demand encryption since its hello. So items that would be plain
  // are veiled, until one of its datagrams shows that it has opened a plain session too.
  void veil() { is_veiled_ = (session_->capabilities & kReadsVeiled) != 0; }

  // Counters and replay windows carry on through both, so nothing is lost (rule S4).
  void roll_keys(std::span<const SharedKey> keys);
  // These two return whether that changed the session.
  bool use(Ciphers ciphers);
  bool send_data_to(const std::optional<Endpoint>& address);

  // `datagram` starts with room for the header. Appends the tag and returns the counter used.
  std::uint64_t seal(DatagramKind kind, Bytes& datagram);
  std::uint64_t seal(Channel channel, Bytes& datagram);
  Opened open(const DatagramHeader& header, ByteView datagram);

  const std::shared_ptr<const LinkSession>& session() const { return session_; }
  const SessionEnd& local() const { return local_; }
  const SessionEnd& remote() const { return remote_; }

 private:
  static constexpr DatagramKind kFirstKind = DatagramKind::kControl;
  static constexpr DatagramKind kLastKind = DatagramKind::kLocator;

  struct Counters {
    std::uint64_t sent = 0;
    ReplayWindow received;
  };

  Counters& counters_of(DatagramKind kind) { return counters_.at(raw(kind) - raw(kFirstKind)); }
  void renew_session();

  SessionEnd local_;
  SessionEnd remote_;
  NumberedKey signing_;
  std::vector<NumberedKey> verifying_;
  Ciphers ciphers_;
  std::shared_ptr<const LinkSession> session_;
  LinkKeys keys_;
  std::optional<LinkKeys> note_keys_;  // While those are only signed.
  bool is_veiled_ = false;
  Bytes opened_;
  std::array<Counters, raw(kLastKind) - raw(kFirstKind) + 1> counters_;
};

}  // namespace plantain
