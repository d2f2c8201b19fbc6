// Decides which neighbours this router's advertisement says are lost (rule L16).
#pragma once

#include <vector>

#include "core/linkstate/lsdb.hpp"
#include "core/wire/accusations.hpp"

namespace plantain {

class Accuser {
 public:
  Accuser(RouterId self, const Lsdb& database) : self_(self), database_(database) {}

  // For each link that is suspect and not known to be cut. Both return whether the list has changed.
  bool accuse(const AdvertLink& link, bool was_turned_back);
  bool drop_answered(Instant now);

  const std::vector<Accusation>& accusations() const { return accusations_; }

 private:
  bool is_suspected_by_another(RouterId router) const;

  RouterId self_;
  const Lsdb& database_;
  std::vector<Accusation> accusations_;  // Oldest first.
  std::ptrdiff_t answered_ = 0;          // Of those.
  Instant last_answer_{};
};

}  // namespace plantain
