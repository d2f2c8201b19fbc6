#include "core/linkstate/handshake.hpp"

namespace plantain {
namespace {

// A confirm that was lost is repeated, so a longer time is no round trip.
constexpr Duration kLongestRoundTrip = 2s;
// A slower link is a small part of one worker's work, and each lane's reports would take from its rate.
constexpr double kLeastMbpsForLanes = 1000;

std::uint32_t stamp_of(Instant now) { return now.time_since_epoch() / 1ms; }

}  // namespace

Handshake::Handshake(const RouterSettings& router, const PortSettings& port, LinkStateShell& shell)
    : router_(router), port_(port), shell_(shell) {
  draw_nonce();
}

void Handshake::draw_nonce() {
  std::array<std::uint8_t, sizeof unused_nonce_> bytes{};
  shell_.fill_random(bytes);
  unused_nonce_ = load<std::uint64_t>(bytes.data());
  unused_pair_.reset();
}

Hello Handshake::make(HelloStage stage, const Hello& echoed, Instant now) const {
  const bool is_slow = port_.capacity_mbps > 0 && port_.capacity_mbps < kLeastMbpsForLanes;
  // Through a NAT all workers share a port, and their hop limits tell only them apart.
  const std::uint8_t workers = port_.roams || is_slow ? 0 : shell_.workers();
  return {
      .stage = stage,
      .sender = {router_.id, port_.number, unused_nonce_, kCapabilities, port_.encrypt, port_.roams, workers},
      .to_port = port_.neighbor_port,
      .echoed_nonce = echoed.sender.nonce,
      .mtu = port_.mtu,
      .stamp = stamp_of(now),
      .echoed_stamp = echoed.stamp,
      .sent_to = port_.goes_by_address() ? std::optional(port_.neighbor_address.address) : std::nullopt};
}

Hello Handshake::reply_to(const Hello& hello, HelloStage stage, Instant now) {
  Hello reply = make(stage, hello, now);
  if (stage == HelloStage::kAnswer ? port_.encrypt || hello.sender.demands_encryption
                                   : hello.public_key.has_value())
    reply.public_key = (unused_pair_ ? *unused_pair_ : unused_pair_.emplace(shell_)).public_key();
  return reply;
}

// Only the echo of a nonce that no session has used changes anything, and any other hello is counted.
Handshake::Outcome Handshake::receive(const Hello& hello, const SessionEnd* present, bool has_carrier,
                                      Instant now) {
  if (hello.sender.nonce == unused_nonce_) return {Rejection::kReplay};  // Our own, reflected.
  if (present != nullptr && hello.sender.nonce == present->nonce) return {Rejection::kReplay};
  // Not even answered, or a far end that names nobody would open a session alone. A twin is, for rule S6.
  if (!port_.admits(hello.sender.router) && hello.sender.router != router_.id) {
    shell_.report(WrongNeighbor{port_.number, port_.neighbor_id, hello.sender.router});
    return {Rejection::kWrongNeighbor};
  }
  if (is_from_old_release(hello)) {
    // 0.10.0 states no digest in an answer that it gives before its first advertisement. Its offer follows,
    // unless it waits for a roaming end.
    const bool is_sure = hello.stage == HelloStage::kOffer || hello.sender.wants_locators;
    return {is_sure ? Rejection::kOldRelease : Rejection::kStaleSession};
  }
  if (hello.stage == HelloStage::kOffer) {
    return {Rejection::kUnprovenOffer,
            has_carrier ? std::optional(reply_to(hello, HelloStage::kAnswer, now)) : std::nullopt};
  }
  if (!has_carrier || hello.echoed_nonce != unused_nonce_) return {Rejection::kStaleSession};
  // Its sender has given that handshake up, and may have come to demand encryption since.
  if ((stamp_of(now) - hello.echoed_stamp) * 1ms > router_.timers.dead + kLongestRoundTrip)
    return {Rejection::kStaleSession};
  if (hello.sender.router == router_.id)
    return {.rejection = Rejection::kUnknownSender, .is_from_twin = true};
  const Hello confirm = reply_to(hello, HelloStage::kConfirm, now);
  Outcome outcome{.reply = confirm, .local = confirm.sender, .round_trip = round_trip_of(hello, now)};
  if (unused_pair_ && hello.public_key)
    outcome.early_keys = unused_pair_->agree(*hello.public_key, router_.id < hello.sender.router);
  draw_nonce();
  return outcome;
}

Duration Handshake::round_trip_of(const Hello& hello, Instant now) {
  return std::min<Duration>((stamp_of(now) - hello.echoed_stamp) * 1ms, kLongestRoundTrip);
}

}  // namespace plantain
