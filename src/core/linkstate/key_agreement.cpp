#include "core/linkstate/key_agreement.hpp"

#include <sodium.h>

#include <algorithm>
#include <string_view>
#include <utility>

#include "common/base/invariant.hpp"

namespace plantain {
namespace {

constexpr Duration kRepeatNoteAfter = 50ms;
// Keys reach the workers at the end of the turn that made them, and so before any later turn.
constexpr Duration kLaterTurn = 1ms;

// No key serves two purposes (section 14 of Noise's specification).
template <typename Key>
Key derive(ByteView secret, std::string_view purpose) {
  Key key{};
  crypto_generichash_blake2b(key.data(), key.size(), reinterpret_cast<const std::uint8_t*>(purpose.data()),
                             purpose.size(), secret.data(), secret.size());
  return key;
}

noise::Secret psk_from(const SharedKey& key) { return derive<noise::Secret>(key.secret, "plantain psk"); }

NumberedKey cipher_from(const noise::Secret& secret, std::uint32_t generation) {
  return {static_cast<KeyId>(generation), derive<SessionKey>(secret, "plantain cipher"), true};
}

}  // namespace

KeyAgreement::KeyAgreement(const SessionEnd& local, const SessionEnd& remote, std::vector<SharedKey> keys,
                           LinkStateShell& shell)
    : local_(local),
      remote_(remote),
      keys_(std::move(keys)),
      shell_(shell),
      own_{.demands = local.demands_encryption},
      neighbor_{.demands = remote.demands_encryption},
      has_been_plain_(!is_wanted()) {}

void KeyAgreement::begin_with(const EarlyKeys& keys) {
  if (has_been_plain_) return;
  early_ = Generation{.sealing = cipher_from(keys.sealing, 0), .opening = cipher_from(keys.opening, 0)};
  began_early_ = true;
}

void KeyAgreement::demand(bool demands, Instant now) {
  if (demands == own_.demands) return;
  prolong_overlaps(now);
  own_.demands = demands;
  workers_ready_ = now + kLaterTurn;
}

void KeyAgreement::roll_keys(std::vector<SharedKey> keys) {
  keys_ = std::move(keys);
  may_answer_ = !is_initiator();
}

void KeyAgreement::note_bytes_sent(std::uint64_t total) {
  if (!current_) return;
  const std::uint64_t before = std::min(current_->bytes_before.value_or(total), total);
  current_->bytes_before = before;
  current_->is_worn |= total - before >= kMostBytes;
}

bool KeyAgreement::hear(const KeyNote& note, Instant now) {
  if (note.version < neighbor_version_) return false;
  prolong_overlaps(now);
  has_heard_note_ = true;
  neighbor_version_ = note.version;
  neighbor_ = note.stance;
  heard_there_ = std::clamp(note.heard, heard_there_, version_);
  owes_note_ |= note.asks;
  const std::optional<KeyExchange>& exchange = note.stance.exchange;
  if (is_initiator()) return exchange && finish_attempt(*exchange, now);
  bool is_confirmed = false;
  if (proposed_ && neighbor_.generation == proposed_->number) {
    take_up(*proposed_, now);
    proposed_.reset();
    is_confirmed = true;
  }
  may_answer_ = true;
  return is_confirmed;
}

std::optional<KeyNote> KeyAgreement::advance(Duration renew_after, Instant now) {
  prolong_overlaps(now);
  if (now >= previous_until_) previous_.reset();
  own_.encrypts = current_ && is_wanted();
  own_.wants_renewal = current_ && (now >= current_->made + renew_after || current_->is_worn);
  if (needs_attempt()) begin_attempt();
  if (std::exchange(may_answer_, false) && neighbor_.exchange) answer(*neighbor_.exchange, now);
  exposed_since_ = is_exposed(renew_after, now) ? std::min(exposed_since_, now) : kNever;

  const bool has_news = own_ != told_;
  if (has_news) {
    told_ = own_;
    ++version_;
    copies_sent_ = 0;
  }
  if (has_news || owes_note_) next_note_ = workers_ready_;
  if (!has_note() || now < next_note_) return std::nullopt;
  owes_note_ = false;
  ++copies_sent_;
  next_note_ = now + kRepeatNoteAfter;
  return KeyNote{version_, neighbor_version_, heard_there_ != version_, own_};
}

Ciphers KeyAgreement::ciphers(Instant now) const {
  Ciphers ciphers{.accepts_plain = !own_.demands || now < plain_until_, .is_awaited = awaits_first_keys()};
  ciphers.accepts_plain_notes = ciphers.accepts_plain || !neighbor_.encrypts;
  ciphers.signs_notes = early_.has_value();
  const std::optional<Generation>& in_use = current_ ? current_ : early_;
  if (in_use && is_wanted()) ciphers.sealing = in_use->sealing;
  if (in_use) ciphers.opening.push_back(in_use->opening);
  if (proposed_) ciphers.opening.push_back(proposed_->opening);
  if (previous_) ciphers.opening.push_back(*previous_);
  return ciphers;
}

void KeyAgreement::prolong_overlaps(Instant now) {
  has_been_plain_ |= !is_wanted();
  if (!own_.demands || (has_been_plain_ && !neighbor_.encrypts)) plain_until_ = now + kOverlap;
  if (neighbor_.generation != own_.generation) previous_until_ = now + kOverlap;
}

// Keys that stem from a shared key do not outlive it, or removing that would shut nobody out.
bool KeyAgreement::is_exposed(Duration renew_after, Instant now) const {
  if (proposed_ && std::ranges::count(keys_, proposed_->source) == 0) return true;
  if (!current_) return is_wanted();
  return (own_.demands && !neighbor_.encrypts) || std::ranges::count(keys_, current_->source) == 0 ||
         now >= current_->made + renew_after + kRenewalGrace;
}

bool KeyAgreement::needs_attempt() const {
  if (!is_initiator()) return false;
  if (attempt_) return attempt_->source != keys_.front();
  if (!current_) return is_wanted();
  const bool is_due = (own_.wants_renewal || neighbor_.wants_renewal) && !previous_;
  return neighbor_.generation == current_->number && (is_due || current_->source != keys_.front());
}

void KeyAgreement::begin_attempt() {
  const SharedKey& key = keys_.front();
  ++last_exchange_;
  attempt_ = {key, {prologue(last_exchange_, key.id), psk_from(key), draw_ephemeral()}};
  own_.exchange = {last_exchange_, key.id, attempt_->handshake.message()};
}

bool KeyAgreement::finish_attempt(const KeyExchange& reply, Instant now) {
  if (!attempt_ || reply.generation != last_exchange_) return false;
  const std::optional<noise::Outcome> outcome = attempt_->handshake.finish(reply.message);
  if (outcome) take_up(generation_from(*outcome, attempt_->source, now), now);
  attempt_.reset();
  own_.exchange.reset();
  return outcome.has_value();
}

void KeyAgreement::answer(const KeyExchange& request, Instant now) {
  const SharedKey* const key = find_key(keys_, request.shared_key);
  if (key == nullptr) return;
  if (request.generation <= last_exchange_) return;
  std::optional<noise::Response> response = noise::respond(prologue(request.generation, key->id),
                                                           psk_from(*key), draw_ephemeral(), request.message);
  if (!response) return;
  last_exchange_ = request.generation;
  proposed_ = generation_from(response->outcome, *key, now);
  own_.exchange = {last_exchange_, key->id, std::move(response->message)};
  if (!awaits_first_keys()) workers_ready_ = now + kLaterTurn;
}

void KeyAgreement::take_up(const Generation& generation, Instant now) {
  PLANTAIN_INVARIANT(generation.number > own_.generation);
  if (!awaits_first_keys()) workers_ready_ = now + kLaterTurn;
  if (early_) previous_ = early_->opening;
  early_.reset();
  if (current_) previous_ = current_->opening;
  previous_until_ = now + kOverlap;
  current_ = generation;
  own_.generation = generation.number;
  own_.exchange.reset();
}

// With the hellos' nonces, so that no message of another session or generation fits.
Bytes KeyAgreement::prologue(std::uint32_t generation, KeyId shared_key) const {
  constexpr std::string_view kLabel = "plantain link";
  Bytes bytes(kLabel.begin(), kLabel.end());
  append(bytes, generation, shared_key);
  for (const SessionEnd* end : {is_initiator() ? &local_ : &remote_, is_initiator() ? &remote_ : &local_})
    append(bytes, end->router, end->port, end->nonce, end->capabilities);
  return bytes;
}

KeyAgreement::Generation KeyAgreement::generation_from(const noise::Outcome& outcome, const SharedKey& source,
                                                       Instant now) const {
  const auto key_of = [&](bool initiator) {
    return cipher_from(initiator ? outcome.from_initiator : outcome.from_responder, last_exchange_);
  };
  return {last_exchange_, source, key_of(is_initiator()), key_of(!is_initiator()), now};
}

noise::Secret KeyAgreement::draw_ephemeral() {
  noise::Secret ephemeral;
  shell_.fill_random(ephemeral);
  return ephemeral;
}

}  // namespace plantain
