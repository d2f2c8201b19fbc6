// What a source floods when it has moved large flows, so that others need not wait for the links to notice
// before they see that the room is taken (rule B5). It travels in the load part.
#pragma once

#include <vector>

#include "core/wire/advert.hpp"

namespace plantain {

struct MoveNotice {
  static constexpr std::size_t kMostChanges = 16;

  struct Change {
    Address link;
    std::int8_t percent = 0;  // Of the link's rate, added to its load.

    bool operator==(const Change&) const = default;
  };

  std::uint8_t number = 0;  // The same notice stays in the advertisement until the next.
  std::vector<Change> changes;

  bool operator==(const MoveNotice&) const = default;
};

// Unless it has no changes, or `content` no room.
void add_move_notice(AdvertContent& content, const MoveNotice& notice);
MoveNotice decode_move_notice(const AdvertContent& content);

}  // namespace plantain
