// How the latest graph has come to differ from a base, and since when. Most changes are soon undone, so work
// that only a lasting one calls for can go by this, and need not wait for the whole network to be quiet.
#pragma once

#include <vector>

#include "common/base/time.hpp"
#include "core/paths/edge_path.hpp"

namespace plantain {

class Drift {
 public:
  // Null at first.
  const GraphPtr& base() const { return base_; }

  // The shape or the modes have changed, or the base has become worthless.
  void note_upheaval(Instant now);
  // `changed` is in order.
  void follow(const Graph& before, const Graph& latest, EdgeSpan changed, Instant now);
  // When the oldest difference arose. kNever if there is none.
  Instant since() const { return std::min(upheaval_, edges_.empty() ? kNever : edges_.front().since); }
  bool has_upheaval() const { return upheaval_ != kNever; }
  // Takes the differences that arose up to then into the base. After an upheaval it takes all.
  void absorb(const GraphPtr& latest, Instant up_to);

 private:
  struct Difference {
    EdgeIndex edge;
    Instant since;
  };

  GraphPtr base_;
  Instant upheaval_ = kNever;
  std::vector<Difference> edges_;  // Oldest first.
};

}  // namespace plantain
