// Finds the installed routes that return just after they went. FRR may then have refused BGP's routes by
// them, and tries those again only if it sees a change. So for a while such a route's metric is higher.
#pragma once

#include <map>
#include <vector>

#include "common/base/ip.hpp"
#include "common/base/time.hpp"

namespace plantain {

class QuickReturns {
 public:
  void note_removal(const IpPrefix& prefix, Instant now) {
    if (until_.size() < kMost || until_.contains(prefix)) set_end(prefix, now + kLongestAbsence);
  }
  void note_addition(const IpPrefix& prefix, Instant now) {
    if (until_.contains(prefix)) set_end(prefix, now + kRaisedFor);
  }
  // For a route that stands.
  bool is_raised(const IpPrefix& prefix) const { return until_.contains(prefix); }

  Instant next_end() const { return next_end_; }
  std::vector<IpPrefix> take_ended(Instant now) {
    std::vector<IpPrefix> ended;
    if (now < next_end_) return ended;
    next_end_ = kNever;
    for (const auto& [prefix, until] : until_)
      until <= now ? ended.push_back(prefix) : void(next_end_ = std::min(next_end_, until));
    for (const IpPrefix& prefix : ended) until_.erase(prefix);
    return ended;
  }

 private:
  static constexpr Duration kLongestAbsence = 500ms;
  static constexpr Duration kRaisedFor = 1s;
  // Configured prefixes, in which BGP's next hops lie, go before any large table.
  static constexpr std::size_t kMost = 1000;

  void set_end(const IpPrefix& prefix, Instant end) { next_end_ = std::min(next_end_, until_[prefix] = end); }

  std::map<IpPrefix, Instant> until_;
  Instant next_end_ = kNever;
};

}  // namespace plantain
