// Seals and opens the control and beat datagrams of one session (rule S3).
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "core/linkstate/events.hpp"
#include "core/wire/datagram.hpp"
#include "core/wire/hello.hpp"
#include "core/wire/link_session.hpp"
#include "core/wire/replay_window.hpp"

namespace plantain {

class SecureChannel {
 public:
  // `link` has all but the sessions and keys filled in.
  SecureChannel(LinkSession link, SessionEnd local, SessionEnd remote, std::span<const SharedKey> keys);

  // Counters and replay windows carry on, so nothing is lost (rule S4).
  void roll_keys(std::span<const SharedKey> keys);

  // `datagram` starts with room for the header. Appends the tag and returns the counter used.
  std::uint64_t seal(Channel channel, Bytes& datagram);
  std::optional<Rejection> open(const DatagramHeader& header, ByteView datagram);

  const std::shared_ptr<const LinkSession>& session() const { return session_; }
  const SessionEnd& local() const { return local_; }
  const SessionEnd& remote() const { return remote_; }

 private:
  SessionEnd local_;
  SessionEnd remote_;
  std::shared_ptr<const LinkSession> session_;
  std::unique_ptr<Authenticator> signer_;
  std::vector<std::pair<KeyId, Authenticator>> verifiers_;
  std::array<std::uint64_t, 3> sent_{};  // By channel, as is the next.
  std::array<ReplayWindow, 3> received_;
};

}  // namespace plantain
