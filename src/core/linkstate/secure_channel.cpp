#include "core/linkstate/secure_channel.hpp"

#include <algorithm>
#include <utility>

#include "core/wire/veil.hpp"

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
  signing_ = {keys.front().id, derive_session_key(keys.front(), local_, remote_)};
  verifying_.clear();
  for (const SharedKey& key : keys) verifying_.push_back({key.id, derive_session_key(key, remote_, local_)});
  renew_session();
}

bool SecureChannel::use(Ciphers ciphers) {
  if (ciphers == ciphers_) return false;
  ciphers_ = std::move(ciphers);
  renew_session();
  return true;
}

bool SecureChannel::send_data_to(const std::optional<Endpoint>& address) {
  if (address == session_->roaming_data_address) return false;
  auto session = std::make_shared<LinkSession>(*session_);
  session->roaming_data_address = address;
  session_ = std::move(session);
  return true;
}

// The workers get no key for what they must not accept. This thread needs them all, for the first notes.
void SecureChannel::renew_session() {
  auto session = std::make_shared<LinkSession>(*session_);
  note_keys_.reset();
  if (ciphers_.signs_notes) {
    session->send_key = signing_;
    session->receive_keys.clear();
    note_keys_.emplace().use(*session);
  }
  session->send_key = ciphers_.sealing.value_or(signing_);
  session->receive_keys = ciphers_.opening;
  session->receive_keys.insert(session->receive_keys.end(), verifying_.begin(), verifying_.end());
  keys_.use(*session);
  keys_.forget_unless_secret(kNever);  // This thread seals nothing twice.
  if (!ciphers_.accepts_plain) session->receive_keys = ciphers_.opening;
  session_ = std::move(session);
}

std::uint64_t SecureChannel::seal(DatagramKind kind, Bytes& datagram) {
  const std::uint64_t counter = ++counters_of(kind).sent;
  if (is_veiled_ && !ciphers_.sealing && kind == DatagramKind::kControl)
    veil_items(MutableByteView(datagram).subspan(kHeaderSize), signing_.key, counter);
  datagram.resize(datagram.size() + kTagSize);
  (kind == DatagramKind::kKeyNote && note_keys_ ? *note_keys_ : keys_).seal(kind, counter, datagram);
  return counter;
}

std::uint64_t SecureChannel::seal(Channel channel, Bytes& datagram) {
  return seal(kKindByChannel.at(raw(channel)), datagram);
}

SecureChannel::Opened SecureChannel::open(const DatagramHeader& header, ByteView datagram) {
  const bool may_be_plain =
      header.kind == DatagramKind::kKeyNote ? ciphers_.accepts_plain_notes : ciphers_.accepts_plain;
  if (header.to_session != session_->local_session || !(is_encrypted(header) || may_be_plain))
    return {Rejection::kStaleSession};
  const LinkKeys::Opened opened = keys_.open(datagram, opened_);
  if (opened.drop == DatagramDrop::kUnknownKey)
    return {is_encrypted(header) ? Rejection::kStaleSession : Rejection::kUnknownKey};
  if (opened.drop != DatagramDrop::kNone) return {Rejection::kBadTag};
  if (!counters_of(header.kind).received.accept(opened.counter))
    return {Rejection::kReplay, opened.counter, opened.body};
  if (is_encrypted(header) || header.kind == DatagramKind::kKeyNote)
    return {.counter = opened.counter, .body = opened.body};
  is_veiled_ = false;
  if (header.kind != DatagramKind::kControl || !has_veiled_items(opened.body))
    return {.counter = opened.counter, .body = opened.body};
  opened_.assign(opened.body.begin(), opened.body.end());
  unveil_items(opened_, std::ranges::find(verifying_, header.key, &NumberedKey::id)->key, opened.counter);
  return {.counter = opened.counter, .body = opened_};
}

}  // namespace plantain
