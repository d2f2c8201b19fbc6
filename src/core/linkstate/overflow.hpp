// Refuses the parts for prefixes that the router has no memory for, and knows what it then lacks (rule F15).
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <vector>

#include "core/linkstate/lsdb.hpp"
#include "core/linkstate/shell.hpp"

namespace plantain {

class Overflow {
 public:
  Overflow(const Lsdb& database, LinkStateShell& shell) : database_(database), shell_(shell) {}

  // Of another router's part that is news. If it is refused, the digests differ, and it comes again.
  bool admits(const Advert& part, PortNumber from, Instant now);
  void will_store(const Advert& part);
  // A port is `settled` if it has no session, or its neighbour holds nothing more than this router. Returns
  // whether is_cut() has changed.
  bool review(const std::vector<PortNumber>& ports, absl::FunctionRef<bool(PortNumber)> is_settled,
              Instant now);

  bool is_on() const { return !lacks_.empty(); }
  // The routers of whose prefixes some are missing here.
  std::vector<RouterId> lacked() const;
  // Its neighbour lacks them too, and would send their packets to a shorter prefix's owner.
  bool is_cut(PortNumber port) const { return cut_.contains(port); }

 private:
  struct Offer {
    Sequence newest{};
    Instant last{};
    bool has_advanced = true;  // In this round. Then its neighbour may only be slow.
  };
  struct Lack {
    absl::btree_map<PortNumber, Offer> offers;
    std::vector<bool> refused;  // By part, until a version of it is stored.
    Sequence newest{};
    // The newest at the last round. Every neighbour should have offered it since.
    std::optional<Sequence> due;
  };

  bool has_room(const Advert& part);

  const Lsdb& database_;
  LinkStateShell& shell_;
  std::size_t held_ = 0;       // Prefixes in the database,
  std::size_t lingering_ = 0;  // those that left it but stay in the table while their owner lacks parts (T7),
  std::size_t granted_ = 0;    // and the most that there was found to be room for.
  absl::btree_map<RouterId, Lack> lacks_;
  absl::btree_set<PortNumber> cut_;
  Instant next_round_{};
};

}  // namespace plantain
