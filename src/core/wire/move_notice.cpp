#include "core/wire/move_notice.hpp"

#include <algorithm>

namespace plantain {
namespace {

constexpr std::uint8_t kMoveItem = 9;

}  // namespace

void add_move_notice(AdvertContent& content, const MoveNotice& notice) {
  if (notice.changes.empty()) return;
  Bytes value{notice.number};
  for (const MoveNotice::Change& change : notice.changes)
    append(value, change.link.router, change.link.port, change.percent);
  content.items.push_back({kMoveItem, PortNumber::kNone, std::move(value)});
  if (Advert({.part = kLoadPart}, {}, content).bytes().size() > kMaxAdvertSize) content.items.pop_back();
}

MoveNotice decode_move_notice(const AdvertContent& content) {
  const auto item = std::ranges::find(content.items, kMoveItem, &AdvertItem::type);
  if (item == content.items.end()) return {};
  ByteReader reader(item->value);
  MoveNotice notice{reader.read<std::uint8_t>()};
  while (!reader.at_end() && notice.changes.size() < MoveNotice::kMostChanges) {
    const MoveNotice::Change change{{reader.read<RouterId>(), reader.read<PortNumber>()},
                                    reader.read<std::int8_t>()};
    if (!reader.ok()) break;
    notice.changes.push_back(change);
  }
  return notice;
}

}  // namespace plantain
