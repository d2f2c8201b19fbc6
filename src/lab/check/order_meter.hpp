// Counts the traced packets that were delivered after a later one of their flow.
#pragma once

#include "lab/check/evidence.hpp"

namespace plantain {

class OrderMeter {
 public:
  void see(const Packet& packet);
  void finish_source();

  std::uint64_t delivered() const { return delivered_; }
  std::uint64_t reordered() const { return reordered_; }

 private:
  // Its times are those of its first and last routers, so no two clocks are compared.
  struct Passage {
    RouterIndex destination;
    std::uint64_t flow;
    Duration entered;
    Duration left;

    auto operator<=>(const Passage&) const = default;
  };

  std::vector<Passage> passages_;
  std::uint64_t delivered_ = 0;
  std::uint64_t reordered_ = 0;
};

}  // namespace plantain
