// Whether to act on a proof of failure before the timers do (rule L13). A link that holds its datagrams for a
// while gives the same proof as a cut, and a stalled router the same as a dead one. Every router sees each
// proof that the network floods, and whether it lasted, so where things stall all soon go by the timers.
#pragma once

#include <absl/container/btree_map.h>

#include <array>

#include "common/base/decaying_penalty.hpp"
#include "core/wire/advert.hpp"

namespace plantain {

class ProofTrust {
 public:
  // The database stored this part with links, the router's own included. The timers take `patience`.
  void read(const Advert& part, Duration patience, Instant now);
  // `link` is as `self` would advertise it, with its proof.
  bool believes(RouterId self, const AdvertLink& link, Instant now) const;
  bool has_seen_stalls(Instant now) const;
  bool believes_any(FailureProof proof, Instant now) const {
    return now >= records_[raw(proof)].doubted_until;
  }
  // That link, or with no port that router, has lately refuted a proof.
  bool has_stalled(Address accused, Instant now) const;

 private:
  struct Alarm {
    FailureProof proof;
    Address accused;
    Instant raised;
  };
  struct Record {
    DecayingPenalty refutations{60s};
    Instant doubted_until{};
  };

  void refute(const Alarm& alarm, Instant now);

  absl::btree_map<Address, Alarm> alarms_;     // By the end that raised them.
  absl::btree_map<Address, Instant> refuted_;  // By the accused.
  std::array<Record, kFailureProofs> records_;
  Instant last_stall_ = Instant::min();
};

}  // namespace plantain
