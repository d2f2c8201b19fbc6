// An encrypted session hardly uses its shared keys, so wrong ones would show only minutes later. After they
// change, this asks whether a new session could open (rule S4).
#pragma once

#include "common/base/time.hpp"
#include "core/wire/hello.hpp"

namespace plantain {

class KeyCheck {
 public:
  void begin(const SessionEnd& local, Instant now) {
    nonce_ = local.nonce + ++checks_;
    since_ = now;
  }

  // kNever once it has been answered.
  Instant unanswered_since() const { return since_; }

  // Its nonce is not the port's unused one, so the answer opens no session.
  Hello question(Hello offer, const SessionEnd& remote) const {
    offer.sender.nonce = nonce_;
    offer.echoed_nonce = remote.nonce;
    return offer;
  }

  // Returns whether the hello is a question or an answer of this session.
  bool hear(const Hello& hello, const SessionEnd& local) {
    if (hello.stage == HelloStage::kOffer) return hello.echoed_nonce == local.nonce;
    if (checks_ == 0 || hello.stage != HelloStage::kAnswer) return false;
    if (hello.echoed_nonce == nonce_) since_ = kNever;
    return nonce_ - hello.echoed_nonce < checks_;
  }

 private:
  std::uint64_t checks_ = 0;
  std::uint64_t nonce_ = 0;
  Instant since_ = kNever;
};

}  // namespace plantain
