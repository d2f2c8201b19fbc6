// Which pairs must spread in one window. A healthy link counts whatever its ends say, since a false alarm is
// no excuse. An impaired one counts if they advertise it as up. Any thread may ask.
#pragma once

#include <mutex>
#include <set>

#include "lab/check/advertised.hpp"
#include "lab/check/carriable.hpp"

namespace plantain {

class SpreadingDuty {
 public:
  SpreadingDuty(const Timeline& timeline, const Advertised& advertised, const QuietWindow& window);

  bool binds(RouterPair pair) const;
  Carriable search(RouterPair pair, Apart apart = Apart::kLinks) const;
  // Adds the path's links, and those of the default routes that its legacy stretches follow.
  void add_links_behind(RouterIndex source, const LinkPath& path, std::set<LinkIndex>& links) const;

 private:
  // Routers may change their minds within the window, and default routes with them.
  struct Bounds {
    Snapshot best;
    Snapshot worst;
    // Most runs never need them.
    mutable std::array<std::once_flag, 2> searches_built;
    mutable std::array<std::vector<CarriableSearch>, 2> searches_by_apart;

    Carriable search(RouterPair pair, Apart apart) const;
  };

  Bounds as_deserved_;  // Only links that may have shrunk have the costs that routers gave them.
  Bounds as_said_;
  Groups twice_connected_;
};

// By window. Null for one that is too short.
using SpreadingDuties = std::vector<std::unique_ptr<const SpreadingDuty>>;
SpreadingDuties find_spreading_duties(const Timeline& timeline, const Advertised& advertised);

}  // namespace plantain
