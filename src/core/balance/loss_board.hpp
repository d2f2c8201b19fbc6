// What all routers flood of their links' losses (rule B7).
#pragma once

#include <absl/container/btree_map.h>

#include "common/base/time.hpp"
#include "core/wire/overrun_report.hpp"

namespace plantain {

class LossBoard {
 public:
  struct Entry {
    Overrun fact;
    Instant since = kNever;  // While it loses.
  };

  // In place of that router's last.
  void hear(RouterId origin, const OverrunReport& report, Instant now) {
    const auto first = links_.lower_bound({origin, PortNumber::kNone});
    const auto last = links_.upper_bound({origin, PortNumber{UINT8_MAX}});
    absl::btree_map<Address, Entry> old(first, last);
    links_.erase(first, last);
    for (const Overrun& link : report.links) {
      Entry& entry = links_[{origin, link.port}] = {link};
      if (link.is_over) entry.fact.lost = 0;
      if (entry.fact.lost > 0) entry.since = std::min(old[{origin, link.port}].since, now);
    }
    former_.erase(former_.lower_bound({origin, PortNumber::kNone}),
                  former_.upper_bound({origin, PortNumber{UINT8_MAX}}));
    for (const FormerRates& link : report.former) former_[{origin, link.port}] = link;
  }

  // Both are empty if none is flooded.
  Overrun fact_of(Address link) const {
    const auto found = links_.find(link);
    return found != links_.end() ? found->second.fact : Overrun{};
  }
  FormerRates former_rates(Address link) const {
    const auto found = former_.find(link);
    return found != former_.end() ? found->second : FormerRates{};
  }
  // The most that a faulty link which loses delivers, other than this one.
  double most_wanted(Address besides) const {
    double most = 0;
    for (const auto& [link, entry] : links_) {
      if (entry.fact.has_shrunk && !entry.fact.is_over && link != besides)
        most = std::max<double>(most, entry.fact.delivered);
    }
    return most;
  }
  const absl::btree_map<Address, Entry>& links() const { return links_; }

 private:
  absl::btree_map<Address, Entry> links_;
  absl::btree_map<Address, FormerRates> former_;
};

}  // namespace plantain
