// The recovery promise: from 2 s into a quiet window, every reachable destination gets 99.9% of its
// packets, and no data is sent on a failed link.
#pragma once

#include <map>

#include "lab/check/judge.hpp"
#include "lab/check/loss.hpp"

namespace plantain {

// By window: each lossy link, and when it had carried 1,000 datagrams and its losses began to count.
using LossyLinks = std::vector<std::map<LinkIndex, Duration>>;
LossyLinks find_lossy_links(const Evidence& evidence);

class RecoveryJudge {
 public:
  RecoveryJudge(const Evidence& evidence, const LossyLinks& lossy_links);

  void see(const Packet& packet);
  void absorb(const RecoveryJudge& other);
  // Once it has absorbed all the others.
  void add_to(Report& report) const;

 private:
  struct Tally {
    std::uint64_t packets = 0;
    std::uint64_t bad = 0;
    Duration last_bad = Duration::min();
    std::uint64_t last_bad_packet = 0;

    void count(const Packet& packet, bool is_bad);
    void add(const Tally& other);
    bool falls_short() const { return bad * 1000 > packets; }
  };

  struct WindowTallies {
    std::vector<Tally> by_destination;
    std::vector<Tally> by_time;
    std::map<LinkIndex, Tally> on_failed_links;
  };

  bool is_excused(const Packet& packet, std::size_t window) const;
  void look_for_failed_links(const Packet& packet);
  void judge_destinations(std::size_t window, Report& report) const;
  void judge_failed_links(std::size_t window, Report& report) const;

  const Evidence& evidence_;
  const LossyLinks& lossy_links_;
  std::vector<WindowTallies> windows_;
};

}  // namespace plantain
