// Tells forwarding where a table that is being read for the first time may still lack routes.
//
// Linux can take minutes to list a large IPv6 table that keeps changing, but looks up one address at once. So
// each destination that has to be refused is looked up, and is served from then on.
#pragma once

#include <mutex>

#include "common/base/ids.hpp"
#include "core/forward/exit_table.hpp"
#include "runtime/fib/table_copy.hpp"

namespace plantain {

class UnreadRoutes {
 public:
  UnreadRoutes(std::uint32_t table, RouterId router) : table_(table), router_(router) {}

  // Looks up some of the refused destinations, and gives the copy their routes.
  void look_up(TableCopy& copy);
  // For when next hops have changed, since Linux passes over a route that cannot be used.
  void forget() { answers_ = {}; }
  // For a table that has all of the copy's routes. Null if nothing is unread.
  ExitTable::MayLack answerer(const TableCopy& copy) const;

 private:
  // The length of each one's longest prefix. None if the table has none, or throws it.
  using Answers = absl::btree_map<IpAddress, std::optional<std::uint8_t>>;
  struct Refused {
    void note(const IpAddress& address);
    absl::btree_set<IpAddress> take();

    std::mutex mutex;
    absl::btree_set<IpAddress> addresses;
  };

  // The length of the route that has discarded it.
  std::optional<std::uint8_t> find_discarding(const IpAddress& address, TableCopy& copy);

  std::uint32_t table_;
  RouterId router_;
  std::shared_ptr<Refused> refused_ = std::make_shared<Refused>();
  std::array<std::shared_ptr<const Answers>, 2> answers_;  // IPv4's and IPv6's. Either may be null.
  std::set<IpFamily> has_discarding_;
  Instant look_up_at_{};
};

}  // namespace plantain
