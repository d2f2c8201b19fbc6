// Sends samples of customers' packets to a collector, in sFlow version 5. The whole router is one data
// source.
#pragma once

#include "daemon/config/router_config.hpp"
#include "runtime/worker/data_plane.hpp"

namespace plantain {

class SflowAgent {
 public:
  explicit SflowAgent(DataPlane& data);
  ~SflowAgent();

  // Starts, changes or ends the sampling.
  void configure(const RouterConfig& config);

 private:
  class Exporter;

  DataPlane& data_;
  std::optional<SflowConfig> config_;
  std::unique_ptr<Exporter> exporter_;
};

}  // namespace plantain
