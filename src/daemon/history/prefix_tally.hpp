// Sums up each burst of changes to a router's prefixes, so that one which only moves to another part is no
// event, and a million are one.
#pragma once

#include <absl/container/btree_map.h>

#include "daemon/history/event.hpp"

namespace plantain {

class PrefixTally {
 public:
  static constexpr Duration kLongest = 5s;

  // `held` is the version that `advert` replaces, or null.
  void read(const Advert* held, const Advert& advert, Instant now);
  void note_installed(Instant now);
  template <typename Visit>
  void for_each_open(const Visit& visit) {
    for (auto& [router, burst] : bursts_) visit(burst.event);
  }
  std::vector<NetworkEvent> take_finished(Instant now);
  std::vector<NetworkEvent> unfinished() const;

 private:
  struct Burst {
    void add_events(RouterId router, std::vector<NetworkEvent>& events) const;

    NetworkEvent event;  // All but its news.
    Instant last;
    bool is_installed = false;
    std::int32_t gained = 0;
    std::size_t parts = 0;
    absl::btree_map<IpPrefix, int> balance;  // Kept only while the parts are few.
  };

  absl::btree_map<RouterId, Burst> bursts_;
};

}  // namespace plantain
