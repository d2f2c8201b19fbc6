// The recovery promise: from 2 s into a quiet window, every reachable destination gets 99.9% of its
// packets, and no data is sent on a failed link.
#pragma once

#include <map>

#include "lab/check/excuses.hpp"
#include "lab/check/judge.hpp"

namespace plantain {

class RecoveryJudge {
 public:
  explicit RecoveryJudge(const Evidence& evidence);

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

  // A long window must not hide a late recovery, so the start of its judged part is also judged alone.
  struct Tallies {
    Tally whole;
    Tally early;

    void count(const Packet& packet, bool is_bad, Duration into_window);
    void add(const Tallies& other);
  };

  // A pair that only lossy links join.
  struct LossyPair {
    PathDelivery owed;  // By its least lossy path.
    Tallies all;
    Tallies elsewhere;  // Only packets that are known to be lost other than on a lossy link are bad.
  };

  using FailedLinkUses = std::map<LinkIndex, Tally>;

  struct WindowTallies {
    std::vector<Tallies> by_destination;
    std::vector<Tally> by_time;
    std::map<RouterPair, LossyPair> lossy_pairs;
    std::uint64_t owed_nothing = 0;  // Packets whose every way is too narrow for a link's smallest datagram.
    FailedLinkUses on_failed_links;
  };

  struct OverloadTallies {
    Tally packets;
    double due = 0;  // How many of them there is room for.
    FailedLinkUses on_failed_links;
  };

  bool is_due(const Packet& packet, const std::optional<Loss>& loss, const QuietWindow& window);
  void count(const Packet& packet, const std::optional<Loss>& loss, std::size_t window);
  PathDelivery owed_to(RouterPair pair, std::size_t window);
  void judge_lossy_pairs(std::size_t window, Report& report) const;
  void look_for_failed_links(const Packet& packet);
  std::optional<Duration> until_delivering(std::size_t window) const;
  void judge_destinations(std::size_t window, Report& report) const;
  void judge_failed_links(std::size_t window, Report& report) const;
  void judge_overload(std::size_t overload, Report& report) const;
  void blame(const FailedLinkUses& uses, const QuietWindow& quiet, Report& report) const;

  const Evidence& evidence_;
  Excuses excuses_;
  std::optional<std::pair<std::size_t, RouterIndex>> best_delivery_of_;  // A window and a source.
  std::vector<PathDelivery> best_delivery_;
  std::vector<WindowTallies> windows_;
  std::vector<OverloadTallies> overloads_;
};

}  // namespace plantain
