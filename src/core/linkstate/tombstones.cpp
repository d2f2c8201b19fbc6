#include "core/linkstate/tombstones.hpp"

#include <algorithm>

namespace plantain {
namespace {

constexpr std::size_t kTombstonesPerSlice = 256;

bool is_older(const Advert& part, const Advert& tombstone) {
  return compare_sequences(part.version().sequence, tombstone.version().sequence) < 0;
}

}  // namespace

Advert Tombstones::make_for(RouterId router) const {
  const Advert* held = database_.find({router, 0});
  const Sequence last = held != nullptr ? held->version().sequence : Sequence{};
  return {{router, 0}, advanced(last, kTombstoneLead), {.retired = true}};
}

const Advert* Tombstones::find(RouterId router) const {
  const Advert* first = database_.find({router, 0});
  return first != nullptr && first->is_retired() ? first : nullptr;
}

void Tombstones::note_stored(AdvertKey key) {
  const Advert* tombstone = find(key.origin);
  if (tombstone == nullptr || (key.part != 0 && !is_older(*database_.find(key), *tombstone))) return;
  std::uint16_t& next = next_part_.emplace(key.origin, key.part).first->second;
  next = std::min(next, key.part);
}

std::vector<Advert> Tombstones::take_slice() {
  std::vector<Advert> emptied;
  if (!has_work()) return emptied;
  const auto [router, first] = *next_part_.begin();
  next_part_.erase(router);
  const Advert* tombstone = find(router);
  if (tombstone == nullptr) return emptied;  // It lives, and has said so.
  const auto end = database_.adverts().upper_bound({router, UINT16_MAX});
  for (auto part = database_.adverts().lower_bound({router, first}); part != end; ++part) {
    if (emptied.size() == kTombstonesPerSlice) {
      next_part_.emplace(router, part->first.part);
      break;
    }
    if (is_older(part->second, *tombstone))
      emptied.emplace_back(part->first, tombstone->version().sequence, AdvertContent{});
  }
  return emptied;
}

}  // namespace plantain
