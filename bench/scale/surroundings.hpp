// The rest of a large network, as a few real routers see it: their neighbours speak the protocol over
// real sockets, and hold advertisements that are made up for all the routers that do not run.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "core/linkstate/adjacency.hpp"
#include "daemon/config/router_config.hpp"
#include "tools/topology/topology.hpp"

namespace plantain {

class Surroundings {
 public:
  // The first `real` routers of the topology run elsewhere. `config_of` gives any router's present config.
  Surroundings(const Topology& topology, std::size_t real,
               const std::function<RouterConfig(RouterIndex)>& config_of);
  ~Surroundings();

  // Every link between made-up routers is down at first.
  void set_link(LinkIndex link, bool up);
  // Reads, floods and beats once.
  void take_turn();

  std::uint64_t digest() const;
  // Of the border routers' links to real ones.
  PortCounters counters() const;

 private:
  struct Border;

  void advertise_links(RouterIndex router);
  void store(const Advert& advert, const Adjacency* source = nullptr);

  const Topology& topology_;
  std::size_t real_;
  std::vector<RouterSettings> settings_;
  std::vector<bool> links_up_;
  std::map<RouterIndex, std::unique_ptr<Border>> borders_;
  std::uint64_t sequence_ = 0;
  Instant next_beat_ = std::chrono::steady_clock::now();
  Instant next_quiet_beat_{};
};

}  // namespace plantain
