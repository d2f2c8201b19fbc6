// Events and losses in words.
#pragma once

#include "daemon/history/event.hpp"
#include "daemon/history/loss_log.hpp"
#include "daemon/history/names.hpp"

namespace plantain {

struct Wording {
  std::string kind;  // In snake case, for programs.
  std::string what;
  std::string why;  // Empty if there is no more to say.

  std::string line() const { return why.empty() ? what : what + ": " + why; }
};

Wording word(const NetworkEvent::News& news, const Names& names);
Wording word(const LossSpell& spell);

}  // namespace plantain
