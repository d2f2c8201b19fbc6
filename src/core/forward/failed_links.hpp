// The links that are down or suspect, anywhere in the network. Immutable.
#pragma once

#include <algorithm>
#include <bitset>
#include <vector>

#include "common/base/ids.hpp"

namespace plantain {

class FailedLinks {
 public:
  FailedLinks() = default;
  // In order.
  explicit FailedLinks(std::vector<Address> links) : links_(std::move(links)) {
    for (const Address link : links_) filter_.set(bit_of(link));
  }

  bool contains(Address link) const {
    return filter_[bit_of(link)] && std::binary_search(links_.begin(), links_.end(), link);
  }

 private:
  // Nearly every packet asks about a link that works, and one bit tells it so.
  static constexpr std::size_t kFilterBits = 2048;
  static std::size_t bit_of(Address link) { return (raw(link.router) * 29U + raw(link.port)) % kFilterBits; }

  std::bitset<kFilterBits> filter_;
  std::vector<Address> links_;
};

}  // namespace plantain
