#pragma once

#include <ostream>

#include "core/linkstate/events.hpp"
#include "lab/scenario/scenario.hpp"

namespace plantain::sim {

// Writes one line for each event that was played and each thing that link state reported, from time 0 on.
class Diary {
 public:
  // With no `out` it writes nothing.
  Diary(const Topology& topology, std::ostream* out) : topology_(topology), out_(out) {}

  void start(Instant zero) { zero_ = zero; }
  void note(Instant now, const Event& event) const;
  void note(Instant now, RouterIndex router, const LinkStateEvent& event) const;

 private:
  void write(Instant now, std::string_view text) const;

  const Topology& topology_;
  std::ostream* out_;
  Instant zero_ = kNever;
};

}  // namespace plantain::sim
