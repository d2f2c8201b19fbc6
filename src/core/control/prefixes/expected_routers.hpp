// Routers that cannot be reached but are about to be, since one that can says so (rule T10). Their packets
// are not given to the owners of shorter prefixes meanwhile.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <utility>
#include <vector>

#include "core/forward/forwarding_table.hpp"
#include "core/linkstate/lsdb.hpp"

namespace plantain {

class ExpectedRouters {
 public:
  ExpectedRouters(RouterId self, const Lsdb& database) : self_(self), database_(database) {}

  // The database stored this part with links.
  void read(const Advert& part, Instant now);
  // Expects those that a restart or a stop has cut off, and gives up on those for which nobody vouches any
  // more.
  void follow(const std::shared_ptr<const RouteTable>& routes, Instant now);
  // Expects the routers that `voucher` lists links to, and theirs in turn, as far as they are `is_new`.
  // Returns them.
  std::vector<RouterId> expect_beyond(RouterId voucher, absl::FunctionRef<bool(RouterId)> is_new,
                                      Instant now);
  // For a router that has just started. Of those that it has never reached, it expects the ones whose
  // neighbours have restarted too, and may not know of them yet. Returns them.
  std::vector<RouterId> expect_behind_returning(std::span<const RouterId> never_reached, Instant now);

  bool expects(RouterId router) const {
    return raw(router) < is_expected_.size() && is_expected_[raw(router)];
  }
  bool can_reach(RouterId router) const { return router == self_ || reaches(*routes_, router); }
  // Those for which expects() may have changed since the last call.
  std::vector<RouterId> take_changed() { return std::exchange(changed_, {}); }
  Instant next_wake() const { return expected_.empty() ? kNever : next_look_; }

 private:
  // `voucher` has spoken of its neighbour `gate`, which is the router itself or leads to it.
  struct Word {
    RouterId voucher;
    RouterId gate;
    Instant since;
    Instant until;
    std::shared_ptr<const RouteTable> former_routes;  // Null if the router was never reached.
    Instant last_due = since;                         // When the gate was last said to be coming.
  };

  void expect(RouterId router, const Word& word);
  void note_presence(const Advert& first_part);
  void expect_those_cut_off(const std::shared_ptr<const RouteTable>& former_routes, Instant now);
  void hand_on(RouterId router, Word& word, Instant now) const;
  std::vector<const Advert*> link_parts_of(RouterId router) const;
  std::vector<RouterId> neighbors_of(RouterId router) const;
  // For how long from its start the word holds, by what is advertised now.
  Duration worth_of(const Word& word) const;

  RouterId self_;
  const Lsdb& database_;
  std::shared_ptr<const RouteTable> routes_ = std::make_shared<RouteTable>();
  absl::btree_map<RouterId, Word> restarting_;
  absl::btree_set<RouterId> starting_;  // By their own word.
  absl::btree_set<RouterId> shut_out_;  // They were starting, and have given up.
  absl::btree_set<RouterId> stopping_;
  absl::btree_set<RouterId> returning_;
  Instant started_ = kNever;
  absl::btree_map<RouterId, Word> expected_;
  std::vector<bool> is_expected_;  // The same, by router id.
  std::vector<RouterId> changed_;
  Instant own_links_changed_{};
  Instant next_look_{};
};

}  // namespace plantain
