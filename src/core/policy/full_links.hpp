// The links that stay too full at a price that has moved all ordinary traffic, and how much of a class that
// has its own paths each can keep (rule C6).
#pragma once

#include "core/forward/class_table.hpp"
#include "core/wire/load_report.hpp"

namespace plantain {

class FullLinks {
 public:
  // In place of that router's last. Returns whether anything has changed.
  bool hear(RouterId origin, const LoadReport& report);
  ClassRoom room_for(const ClassSettings& settings) const;

 private:
  struct Link {
    PortNumber port;
    double price;
    std::uint8_t refused_classes;

    bool operator==(const Link&) const = default;
  };

  absl::btree_map<RouterId, std::vector<Link>> links_;  // None is empty.
};

}  // namespace plantain
