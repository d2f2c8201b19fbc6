// Finds loss that begins though the sender has not sped up (rule L5). That needs no slowing down to tell
// whose it is, which on a long link takes longer than recovery may.
#pragma once

#include <array>
#include <optional>

#include "core/link/base/link_constants.hpp"
#include "core/wire/traffic_class.hpp"

namespace plantain {

// Of one class.
struct ClassTally {
  double sent = 0;  // First transmissions whose fate is known.
  double missed = 0;
  double arrived = 0;  // With repairs,
  double bytes = 0;    // as these are.

  void add(const ClassTally& other);
  double bytes_of(double datagrams) const { return arrived > 0 ? datagrams * bytes / arrived : 0; }
};
using ClassTallies = std::array<ClassTally, kTrafficClasses>;

class SuddenLoss {
 public:
  // Once for each kReviewInterval, when it is over.
  void add(const ClassTallies& period, bool is_link_full);

  // The greatest share that a class lost as the present loss began. 0 if there is none, or if the sender may
  // have caused it.
  double share() const { return spell_ ? spell_->share.value_or(0) : 0; }
  // The sender may also have sped up earlier, into a policer whose bucket has only now run out.
  bool may_be_a_bucket() const { return spell_ && spell_->may_be_a_bucket; }

 private:
  static constexpr std::size_t kCalmPeriods = 1500ms / kReviewInterval;
  // Longer than a policer's bucket hides a harmful excess.
  static constexpr std::size_t kRememberedPeriods = 12s / kReviewInterval;

  struct Spell {
    ClassTallies before;  // In the last kCalmPeriods.
    bool may_be_a_bucket = true;
    ClassTallies since;
    std::size_t periods = 0;
    std::size_t lossy_periods = 0;
    std::optional<double> share;  // It is judged only once, before the sender's answer shows.
    std::size_t age = 0;
  };

  ClassTallies recent() const;
  static double judge(const Spell& spell);
  bool rules_out_a_bucket() const;

  std::array<ClassTallies, kCalmPeriods> recent_{};
  std::array<std::array<float, kTrafficClasses>, kRememberedPeriods> arrived_bytes_{};
  std::size_t next_ = 0;
  std::optional<Spell> spell_;
};

}  // namespace plantain
