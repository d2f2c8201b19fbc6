#include "core/forward/fragment_gate.hpp"

#include <algorithm>
#include <utility>

#include "common/base/invariant.hpp"

namespace plantain {
namespace {

// For each shard. With each piece counted as this much more, an IPv4 datagram is forgotten long before its
// sender can use its 16-bit number again.
constexpr std::size_t kMostCost = 256 << 10;
constexpr std::size_t kCostOfAPiece = 256;

}  // namespace

bool FragmentGate::Datagram::is_whole() const {
  if (!size) return false;
  std::uint32_t reached = 0;
  for (auto piece = pieces.begin(); piece != pieces.end() && piece->first <= reached; ++piece)
    reached = std::max(reached, piece->second.end);
  return reached >= *size;
}

FragmentGate::Shard::Place FragmentGate::Shard::find_or_add(std::uint64_t key) {
  const auto [known, is_new] = places.try_emplace(key);
  if (is_new) known->second = datagrams.insert(datagrams.end(), {key});
  datagrams.splice(datagrams.end(), datagrams, known->second);
  return known->second;
}

// Returns the pieces that waited, in order.
std::vector<Bytes> FragmentGate::Shard::remove(Place place) {
  std::vector<Bytes> waiting;
  for (auto& [begin, piece] : place->pieces) {
    cost -= kCostOfAPiece + piece.waiting.size();
    if (!piece.waiting.empty()) waiting.push_back(std::move(piece.waiting));
  }
  places.erase(place->key);
  datagrams.erase(place);
  PLANTAIN_INVARIANT(datagrams.empty() == (cost == 0));
  return waiting;
}

std::size_t FragmentGate::Shard::make_room(Instant now) {
  std::size_t given_up = 0;
  while (!datagrams.empty() && (cost > kMostCost || now >= datagrams.front().last_heard + kLongestWait))
    given_up += remove(datagrams.begin()).size();
  return given_up;
}

bool FragmentGate::Shard::take_trust(Instant now) {
  constexpr double kMostDebt = double{kMostOnTrust} / kShards;
  const Instant before = std::exchange(debt_at, std::max(debt_at, now));
  debt = std::max<double>(0, debt - kMostDebt * ((debt_at - before) / 1.0s) / (kKeptByHosts / 1.0s));
  if (debt + 1 > kMostDebt) return false;
  ++debt;
  return true;
}

std::size_t FragmentGate::pass(ByteView packet, const Fragment& piece, Instant now,
                               const std::function<void(ByteView)>& deliver) {
  Shard& shard = shards_[piece.datagram % kShards];
  std::unique_lock lock(shard.mutex);
  std::size_t given_up = shard.make_room(now);
  const auto datagram = shard.find_or_add(piece.datagram);
  datagram->last_heard = now;
  if (piece.is_last) datagram->size = piece.end;
  const auto [entry, is_new] = datagram->pieces.try_emplace(piece.begin);
  Piece& kept = entry->second;
  given_up += !kept.waiting.empty();  // The repeat takes its place.
  shard.cost += is_new * kCostOfAPiece - std::exchange(kept, {piece.end}).waiting.size();

  std::vector<Bytes> waiting;
  if (datagram->is_whole()) {
    shard.debt = std::max(0.0, shard.debt - double(datagram->passed));
    waiting = shard.remove(datagram);
  } else {
    if (next_expiry() == kNever) next_expiry_ = now + kLongestWait;
    if (!shard.take_trust(now)) {
      kept.waiting.assign(packet.begin(), packet.end());
      shard.cost += packet.size();
      return given_up;
    }
    ++datagram->passed;
  }
  lock.unlock();
  for (const Bytes& earlier : waiting) deliver(earlier);
  deliver(packet);
  return given_up;
}

std::size_t FragmentGate::expire(Instant now) {
  next_expiry_ = kNever;
  std::size_t given_up = 0;
  for (Shard& shard : shards_) {
    const std::scoped_lock lock(shard.mutex);
    given_up += shard.make_room(now);
    if (!shard.datagrams.empty()) next_expiry_ = now + kLongestWait;
  }
  return given_up;
}

}  // namespace plantain
