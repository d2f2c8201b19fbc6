// Keeps account of how far the parts that have been read make up a whole generation of each router's
// prefixes (rule T7). Additions take effect as they are read, and withdrawals only with the whole generation,
// since what replaces them may be in a part that is missing. So each address goes from its old owner straight
// to its new one, with no second table.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <optional>
#include <vector>

#include "core/forward/prefix_table.hpp"
#include "core/wire/advert.hpp"

namespace plantain {

class Generations {
 public:
  // Appends to `added` what the table must gain. Returns whether it is the first version of that part.
  bool read(const Advert& part, std::vector<OwnedPrefix>& added);
  // `part` is a router's kAggregatesPart.
  void read_aggregates(const Advert& part);

  // What the table may lose: about `most` at most, shared among their owners.
  std::vector<OwnedPrefix> take_withdrawn(std::size_t most);
  bool has_withdrawn() const { return !withdrawn_.empty(); }

  bool has_read_any(RouterId owner) const { return accounts_.contains(owner); }
  // Whether the table holds anything but one whole generation of the owner's.
  bool is_changing(RouterId owner) const;
  // Whether it holds a whole one that reaches as far as the owner's part 0 says.
  bool has_all(const Advert& first_part) const;
  // Whether some version of each such part that is sure to exist has been read, and the newest is not open.
  bool has_each_part(const Advert& first_part) const;
  // Null if there are none, or they are older than a part that has been read.
  std::shared_ptr<const Aggregates> aggregates_of(RouterId owner) const;

 private:
  using Prefixes = absl::btree_multiset<OwnedPrefix>;

  struct Account {
    std::uint64_t checksum = 0;
    std::uint16_t last_part = 0;
    std::uint16_t parts = 0;
    Sequence newest{};
    std::optional<Generation> stated;  // By the newest part.

    bool is_open() const { return stated && stated->is_open; }
    bool is_whole() const { return !stated || (stated->checksum == checksum && !stated->is_open); }
  };
  struct StatedAggregates {
    std::shared_ptr<const Aggregates> ranges;
    std::uint32_t tag;
    Sequence sequence;
  };

  const Account& account_of(RouterId owner) const;

  absl::btree_map<AdvertKey, std::optional<Advert>> read_;  // Null for a part that lists nothing.
  absl::btree_map<RouterId, Account> accounts_;
  absl::btree_map<RouterId, StatedAggregates> aggregates_;
  // Gone from the parts, and still in the table. No set is empty.
  absl::btree_map<RouterId, Prefixes> held_;
  absl::btree_map<RouterId, std::deque<Prefixes>> withdrawn_;
};

}  // namespace plantain
