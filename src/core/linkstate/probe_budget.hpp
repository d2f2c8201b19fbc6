// Which ports may ask for probes (rule D6). One port's probes take some 60 kB of the beat socket at each
// beat, and a full socket makes healthy links look silent.
#pragma once

#include <cstddef>
#include <utility>

namespace plantain {

class ProbeBudget {
 public:
  // Once a beat, before any take().
  void refill() {
    reserved_ = std::exchange(lossy_, 0);
    undecided_ = 0;
  }

  // Lossy links come first, since they carry no traffic until they are cleared.
  bool take(bool is_lossy) { return (is_lossy ? ++lossy_ : ++undecided_ + reserved_) <= kPorts; }

 private:
  static constexpr std::size_t kPorts = 4;  // What a stock socket holds beside the beats of a hub.

  std::size_t lossy_ = 0;
  std::size_t undecided_ = 0;
  std::size_t reserved_ = 0;
};

}  // namespace plantain
