#include "core/linkstate/advert_pieces.hpp"

#include <algorithm>

namespace plantain {
namespace {

// Repeated pieces leave some behind. Whatever forgetting them loses, rule F5 brings again.
constexpr std::size_t kMostUnfinished = 1024;

}  // namespace

std::optional<Advert> AdvertPieces::add(AdvertPiece piece) {
  if (unfinished_.size() == kMostUnfinished) unfinished_.clear();
  auto& [version, pieces] = unfinished_[piece.key];
  if (!pieces.empty() && piece.version < version) return std::nullopt;
  if (piece.version != version) pieces.clear();
  version = piece.version;
  pieces.resize(piece.count);
  pieces[piece.index] = std::move(piece.content);
  if (std::ranges::any_of(pieces, &Bytes::empty)) return std::nullopt;
  Bytes whole;
  append(whole, piece.key.origin, piece.key.part, version.sequence, version.content_hash);
  for (const Bytes& content : pieces) append_bytes(whole, content);
  unfinished_.erase(piece.key);
  return Advert::decode(whole);
}

}  // namespace plantain
