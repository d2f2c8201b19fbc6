// Keeps maps of the IGP's areas, by polling the host's FRR.
#pragma once

#include "common/base/time.hpp"
#include "core/igp/frr_output.hpp"
#include "core/igp/unnumbered_links.hpp"
#include "daemon/config/igp_config.hpp"
#include "daemon/igp/frr_terminal.hpp"

namespace plantain {

class IgpReader {
 public:
  IgpReader(RouterId self, IgpConfig config) : self_(self), config_(std::move(config)) {}

  // The same pointer until the area changes. Throws std::runtime_error, with why there is no map.
  std::shared_ptr<const IgpMap> read(Instant now);
  // These change only together with it. All that the router has read.
  const std::shared_ptr<const std::vector<IgpArea>>& areas() const { return areas_; }
  // The map, and those of the other areas that have this router's marker.
  std::vector<const IgpMap*> maps() const;
  // Why areas are not joined, as sentences for the operator.
  const std::vector<std::string>& unjoined() const { return unjoined_; }
  const AliasedLinks& aliased_links() const { return aliased_; }

 private:
  void read_database(FrrTerminal& terminal);
  void read_adjacencies(FrrTerminal& terminal);

  RouterId self_;
  IgpConfig config_;
  std::optional<FrrTerminal> terminal_;
  std::string version_;
  Instant read_anyway_at_{};
  std::shared_ptr<const std::vector<IgpArea>> areas_;
  std::shared_ptr<const IgpMap> map_;
  std::vector<IgpMap> further_;
  std::vector<std::string> unjoined_;
  AliasedLinks aliased_;
};

}  // namespace plantain
