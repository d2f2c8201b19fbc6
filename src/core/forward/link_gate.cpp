#include "core/forward/link_gate.hpp"

#include <algorithm>

namespace plantain {

void ArrivalGauge::restart(std::uint64_t epoch) {
  epoch_ = 0;
  accepted_ = 0;
  missing_ = 0;
  late_ = 0;
  epoch_ = epoch;
}

DataArrivals ArrivalGauge::read() const {
  const std::uint64_t epoch = epoch_;
  const std::uint64_t late = late_;
  const std::uint64_t missing = missing_;
  const std::uint64_t accepted = accepted_;
  return epoch == epoch_ ? DataArrivals{epoch, accepted + missing, accepted, late} : DataArrivals{};
}

void LinkGate::use_session(const LinkSession& session) {
  verifiers_.clear();
  for (const NumberedKey& key : session.receive_keys) verifiers_.push_back({key.id, Authenticator(key.key)});
}

DatagramDrop LinkGate::admit(const DatagramHeader& header, unsigned lane, ByteView datagram) {
  const auto verifier = std::find_if(verifiers_.begin(), verifiers_.end(),
                                     [&](const Verifier& candidate) { return candidate.id == header.key; });
  if (verifier == verifiers_.end()) return DatagramDrop::kUnknownKey;
  if (!verifier->authenticator.verify(datagram)) return DatagramDrop::kBadTag;

  Lane& state = lanes_[lane];
  const std::uint64_t expected_before = state.expected();
  if (!state.window.accept(header.counter)) return DatagramDrop::kReplayed;
  state.lowest = std::min(state.lowest, header.counter);
  arrivals_.count(state.expected() - expected_before - 1);
  return DatagramDrop::kNone;
}

}  // namespace plantain
