// The links that are down or suspect, anywhere in the network. Immutable.
#pragma once

#include <algorithm>
#include <bitset>
#include <vector>

#include "base/ids.hpp"

namespace plantain {

class FailedLinks {
 public:
  struct Entry {
    Address link;
    RouterId far_end{};
  };

  FailedLinks() = default;
  // In order of link.
  explicit FailedLinks(std::vector<Entry> entries) : entries_(std::move(entries)) {
    for (const Entry& entry : entries_) filter_.set(bit_of(entry.link));
  }

  // The router that the link leads to if it has failed, and otherwise kNone.
  RouterId far_end_of(Address link) const {
    if (!filter_[bit_of(link)]) return RouterId::kNone;
    const auto found = std::lower_bound(entries_.begin(), entries_.end(), link,
                                        [](const Entry& entry, Address a) { return entry.link < a; });
    return found != entries_.end() && found->link == link ? found->far_end : RouterId::kNone;
  }

 private:
  // Nearly every packet asks about a link that works, and one bit tells it so.
  static constexpr std::size_t kFilterBits = 2048;
  static std::size_t bit_of(Address link) { return (raw(link.router) * 29U + raw(link.port)) % kFilterBits; }

  std::bitset<kFilterBits> filter_;
  std::vector<Entry> entries_;
};

}  // namespace plantain
