// One port's hellos (rules S1, S2 and S6). It says when a session opens, and keeps none.
#pragma once

#include <optional>

#include "core/linkstate/early_keys.hpp"
#include "core/linkstate/settings.hpp"
#include "core/linkstate/shell.hpp"

namespace plantain {

// The round trip of the longest link that is supported. A handshake that took longer has waited somewhere.
inline constexpr Duration kLongestLink = 600ms;

class Handshake {
 public:
  // What a hello calls for.
  struct Outcome {
    std::optional<Rejection> rejection;  // Without one, a session opens.
    std::optional<Hello> reply;
    SessionEnd local;
    Duration round_trip{};
    bool is_from_twin = false;
    std::optional<EarlyKeys> early_keys;
  };

  // All outlive it.
  Handshake(const RouterSettings& router, const PortSettings& port, LinkStateShell& shell);

  // The hello is the neighbour's, by rule S1. `present` is the far end of the present session, if there is
  // one.
  Outcome receive(const Hello& hello, const SessionEnd* present, bool has_carrier, Instant now);
  // From the stamp that it echoes. Too long if either hello waited for a router that was paused.
  static Duration round_trip_of(const Hello& hello, Instant now);
  Hello offer(Instant now) const { return make(HelloStage::kOffer, {}, now); }

 private:
  Hello make(HelloStage stage, const Hello& echoed, Instant now) const;
  Hello reply_to(const Hello& hello, HelloStage stage, Instant now);
  void draw_nonce();

  const RouterSettings& router_;
  const PortSettings& port_;
  LinkStateShell& shell_;
  std::uint64_t unused_nonce_ = 0;
  std::optional<HelloKeyPair> unused_pair_;  // Drawn only if a session may need it.
};

}  // namespace plantain
