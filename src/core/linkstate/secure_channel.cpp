#include "core/linkstate/secure_channel.hpp"

#include <algorithm>

namespace plantain {
namespace {

constexpr std::array kKindByChannel{DatagramKind::kControl, DatagramKind::kBeat, DatagramKind::kPulse};

}  // namespace

SecureChannel::SecureChannel(LinkSession link, SessionEnd local, SessionEnd remote,
                             std::span<const SharedKey> keys)
    : local_(local), remote_(remote) {
  link.local_session = static_cast<std::uint32_t>(local.nonce);
  link.remote_session = static_cast<std::uint32_t>(remote.nonce);
  session_ = std::make_shared<LinkSession>(std::move(link));
  roll_keys(keys);
}

void SecureChannel::roll_keys(std::span<const SharedKey> keys) {
  auto session = std::make_shared<LinkSession>(*session_);
  session->send_key = {keys.front().id, derive_session_key(keys.front(), local_, remote_)};
  signer_ = std::make_unique<Authenticator>(session->send_key.key);
  session->receive_keys.clear();
  verifiers_.clear();
  for (const SharedKey& key : keys) {
    session->receive_keys.push_back({key.id, derive_session_key(key, remote_, local_)});
    verifiers_.emplace_back(key.id, session->receive_keys.back().key);
  }
  session_ = std::move(session);
}

std::uint64_t SecureChannel::seal(Channel channel, Bytes& datagram) {
  const std::uint64_t counter = ++sent_[raw(channel)];
  store(datagram.data(), DatagramHeader{.kind = kKindByChannel[raw(channel)],
                                        .key = session_->send_key.id,
                                        .to_port = session_->neighbor_port,
                                        .to_session = session_->remote_session,
                                        .counter = counter});
  datagram.resize(datagram.size() + kTagSize);
  signer_->sign(datagram);
  return counter;
}

std::optional<Rejection> SecureChannel::open(const DatagramHeader& header, ByteView datagram) {
  if (header.to_session != session_->local_session) return Rejection::kStaleSession;
  const auto verifier = std::find_if(verifiers_.begin(), verifiers_.end(),
                                     [&](const auto& entry) { return entry.first == header.key; });
  if (verifier == verifiers_.end()) return Rejection::kUnknownKey;
  if (!verifier->second.verify(datagram)) return Rejection::kBadTag;
  const auto channel = std::ranges::find(kKindByChannel, header.kind) - kKindByChannel.begin();
  if (!received_.at(channel).accept(header.counter)) return Rejection::kReplay;
  return std::nullopt;
}

}  // namespace plantain
