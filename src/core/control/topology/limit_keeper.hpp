// Owns the table of packet limits, which follows what every router advertises (rule P6).
#pragma once

#include <memory>

#include "core/forward/packet_limits.hpp"
#include "core/wire/advert.hpp"

namespace plantain {

class LimitKeeper {
 public:
  explicit LimitKeeper(RouterId self) : self_(self) {}

  void read(const Advert& first_part);
  void advance();
  // Null unless this router takes jumbos.
  const std::shared_ptr<const PacketLimits>& table() const { return table_; }

 private:
  std::uint16_t stated_by(RouterId router) const {
    return raw(router) < stated_.size() ? stated_[raw(router)] : 0;
  }

  RouterId self_;
  std::vector<std::uint16_t> stated_;  // By router id. 0: nothing.
  bool has_news_ = false;
  std::shared_ptr<const PacketLimits> table_;
};

}  // namespace plantain
