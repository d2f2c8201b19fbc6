#include "lab/sim/nonce_checker.hpp"

#include <string_view>

namespace plantain::sim {

void NonceChecker::use(Counters& counters, const DatagramHeader& header, std::uint64_t text) {
  constexpr std::size_t kRemembered = 256;
  ++checked_;
  Uses& uses = counters[{header.kind, is_encrypted_repair(header)}];
  if (is_data(header.kind)) {
    uses.recent.resize(kRemembered);
    auto& earlier = uses.recent[header.counter % kRemembered];
    repeats_ += earlier.first == header.counter && earlier.second != text;
    earlier = std::max(earlier, std::pair(header.counter, text));
  } else {
    repeats_ += header.counter <= uses.highest;
  }
  uses.highest = std::max(uses.highest, header.counter);
}

SenderNonces::KnownKey& SenderNonces::last_key(PortNumber port) {
  if (raw(port) >= last_keys_.size()) last_keys_.resize(raw(port) + 1);
  return last_keys_[raw(port)];
}

SenderNonces::KnownKey& SenderNonces::learn(const LinkSession& session) {
  KnownKey& known = last_key(session.port);
  if (known.counters == nullptr || known.key.key != session.send_key.key) {
    known = {session.remote_session, session.send_key, &watch_.counters_of(session.send_key.key)};
    if (known.key.encrypts) ciphers_[{session.port, known.key.id}] = known.counters;
  }
  return known;
}

void SenderNonces::sent_data(const LinkSession& session, ByteView datagram) {
  const std::string_view text(reinterpret_cast<const char*>(datagram.data()), datagram.size() - kTagSize);
  const auto header = load<DatagramHeader>(datagram.data());
  NonceChecker::Counters* counters = learn(session).counters;
  // Rule S10.
  if (is_encrypted(header) && !session.send_key.encrypts) counters = ciphers_.at({session.port, header.key});
  watch_.use(*counters, header, std::hash<std::string_view>{}(text));
}

void SenderNonces::sent_control(PortNumber port, ByteView datagram) {
  const auto header = load<DatagramHeader>(datagram.data());
  // A hello is signed by a keyed hash, which takes no nonce.
  if (header.kind != DatagramKind::kHello) unchecked_.emplace_back(port, header);
}

void SenderNonces::check_control(const PortTable& ports) {
  for (const auto& [port, header] : unchecked_) {
    const LinkSession* session = raw(port) < ports.size() ? ports[raw(port)].session.get() : nullptr;
    // With no session left, it was the closing one's last word.
    const KnownKey& known = session != nullptr ? learn(*session) : last_key(port);
    if (known.counters != nullptr && known.to_session == header.to_session && known.key.id == header.key &&
        known.key.encrypts == is_encrypted(header)) {
      watch_.use(*known.counters, header);
    }
  }
  unchecked_.clear();
}

}  // namespace plantain::sim
