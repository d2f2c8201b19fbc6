// A queue takes or refuses all the fragments of a datagram, as it did the first that it saw (rule P5). Any
// that went on without the others would only fill the links, and then the memory of the host that awaits the
// rest.
#pragma once

#include <absl/container/btree_map.h>

#include "common/base/time.hpp"
#include "core/forward/fragments.hpp"

namespace plantain {

class FragmentFates {
 public:
  // A fate outlasts one generation and not two. The rest of its datagram is then judged anew.
  static constexpr Duration kLongestGeneration = 1s;
  static constexpr std::size_t kLargestGeneration = 1 << 15;

  // Known only for the piece that follows the last one noted, so a fate covers no more than one datagram's
  // bytes.
  std::optional<bool> was_queued(const Fragment& piece) const;
  std::uint16_t stated_size(const Fragment& piece) const;
  void note(const Fragment& piece, bool was_queued);
  // Returns when to call again, if ever.
  Instant age(Instant now);

 private:
  struct Fate {
    std::uint32_t next = 0;
    bool was_queued = false;
    std::uint16_t stated_size = 0;
  };
  using Generation = absl::btree_map<std::uint64_t, Fate>;  // By datagram.

  const Fate* find(const Fragment& piece) const;
  void begin_generation();

  Generation young_;
  Generation old_;
  Instant generation_ends_ = kNever;
};

}  // namespace plantain
