// When this router dropped or downgraded packets, from readings of its counters. A spell is a stretch of time
// with losses of one reason. One thread calls it.
#pragma once

#include <absl/container/inlined_vector.h>

#include <boost/circular_buffer.hpp>
#include <functional>
#include <map>
#include <variant>

#include "common/base/time.hpp"
#include "runtime/base/io_counters.hpp"

namespace plantain {

using LossReason = std::variant<PacketDrop, Downgrade, IoEvent>;

std::string_view to_string(const LossReason& reason);
// As `show counters` has it.
std::string_view group_of(const LossReason& reason);
// For an operator, about the packets: "no router advertises their destination".
std::string_view explain(const LossReason& reason);

struct LossSpell {
  static constexpr std::size_t kMostSamples = 3;

  LossReason reason;
  Instant first;  // Those of the readings that showed any, each up to a second after the fact.
  Instant last;
  std::uint64_t packets = 0;
  absl::InlinedVector<LossSample, kMostSamples> samples;
  bool had_silent_link =
      false;  // Such a link fills its queue and gives packets up, yet is neither full nor lossy.
};

class LossLog {
 public:
  static constexpr Duration kReadingInterval = 1s;
  static constexpr std::size_t kMostSpells = 1024;

  struct Reading {
    std::uint64_t dropped = 0;
    std::uint64_t downgraded = 0;
    std::vector<LossSpell> begun;
  };

  struct Circumstances {
    std::function<RouterId(const IpAddress&)> owner_of;
    // Lately. With no port: whether any was.
    std::function<bool(PortNumber)> was_silent;
  };

  Reading read(const ForwardCounters& forwarding, const IoCounters& io, const Circumstances& around,
               Instant now);
  // Those that had not ended by then, oldest first.
  std::vector<LossSpell> since(Instant time) const;

 private:
  struct Tally {
    std::uint64_t total = 0;
    std::uint64_t spell = 0;  // The number of its latest, counted from 1.
  };

  LossSpell* latest_spell(const LossReason& reason);
  // Returns whether a new spell has begun.
  bool add(const LossReason& reason, std::uint64_t packets, Instant now);

  boost::circular_buffer<LossSpell> spells_{kMostSpells};
  std::uint64_t begun_ = 0;
  std::map<LossReason, Tally> tallies_;
  std::vector<LossSample> seen_;
};

}  // namespace plantain
