// Joins the pieces in which a neighbour sends advertisements that are too large for its link (rule F12).
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "core/wire/control_message.hpp"

namespace plantain {

class AdvertPieces {
 public:
  // Returns the advertisement that it completes, if any.
  std::optional<Advert> add(AdvertPiece piece);

 private:
  struct Unfinished {
    AdvertVersion version;
    std::vector<Bytes> pieces;  // Empty where one is missing.
  };

  absl::btree_map<AdvertKey, Unfinished> unfinished_;
};

}  // namespace plantain
