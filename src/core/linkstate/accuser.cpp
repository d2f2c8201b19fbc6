#include "core/linkstate/accuser.hpp"

#include <algorithm>
#include <utility>

namespace plantain {
namespace {

// Routers that were stalled learn from it what they have missed (rule R10). And while it is there nobody
// accuses that router again, so one that answers but does not forward is left link by link.
constexpr Duration kAnsweredAccusationStays = 2s;

}  // namespace

bool Accuser::is_suspected_by_another(RouterId router) const {
  for (std::uint16_t number = 0; number < kLinkParts; ++number) {
    const Advert* part = database_.find({router, number});
    if (part == nullptr) continue;
    for (const AdvertLink link : part->links()) {
      if (link.condition == LinkCondition::kSuspect || link.far_end.router == self_) continue;
      const std::optional<AdvertLink> back = database_.listed_back(router, link);
      if (back && back->condition == LinkCondition::kSuspect && back->proof != FailureProof::kCut)
        return true;
    }
  }
  return false;
}

bool Accuser::accuse(const AdvertLink& link, bool was_turned_back) {
  const RouterId router = link.far_end.router;
  const Advert* first_part = database_.find({router, 0});
  const std::optional<AdvertLink> back = database_.listed_back(self_, link);
  // A router that has raised the alarm itself is not lost.
  if (first_part == nullptr || !back || back->condition == LinkCondition::kSuspect) return false;
  if (database_.is_accused(router) || std::ranges::count(accusations_, router, &Accusation::router) != 0)
    return false;
  if (!was_turned_back && !is_suspected_by_another(router)) return false;
  if (accusations_.size() == kMostAccusations) accusations_.erase(accusations_.begin());
  accusations_.push_back({router, first_part->version().sequence});
  return true;
}

bool Accuser::drop_answered(Instant now) {
  const auto is_answered = [this](const Accusation& each) {
    return database_.find({each.router, 0})->version().sequence != each.sequence;
  };
  const std::ptrdiff_t answered = std::ranges::count_if(accusations_, is_answered);
  if (std::exchange(answered_, answered) != answered) last_answer_ = now;
  return now >= last_answer_ + kAnsweredAccusationStays && std::erase_if(accusations_, is_answered) != 0;
}

}  // namespace plantain
