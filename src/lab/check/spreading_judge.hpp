// The spreading promise: from 5 s into a quiet window, the flows of an upgraded pair that has two
// link-disjoint paths take two paths that share no link. Its first flows and its last must, and between
// them it may lapse only briefly, after a router has changed its mind about a link of the pair's paths.
// In the same way, its two paths share no risk group wherever two such are carriable.
#pragma once

#include <unordered_set>

#include "lab/check/judge.hpp"
#include "lab/check/path_book.hpp"
#include "lab/check/spreading_duty.hpp"

namespace plantain {

inline constexpr std::size_t kFlowsToSpread = 64;
// A path over a full link may be given as little as 5% of the flows.
inline constexpr std::size_t kFlowsToSpreadPastFullLink = 300;

// Once all pairs are in the report: says if too few flows leave the promise in doubt.
void conclude_spreading(Report& report);

class SpreadingJudge {
 public:
  SpreadingJudge(const Evidence& evidence, const SpreadingDuties& duties, const Advertised& advertised)
      : evidence_(evidence), duties_(duties), advertised_(advertised) {}

  void see(const Packet& packet, PathBook& paths);
  void finish_source(RouterIndex source, const PathBook& paths);
  void add_to(Report& report) const;

 private:
  struct Sighting {
    Duration sent{};
    PathNumber path = 0;
    std::uint64_t flow = 0;

    auto operator<=>(const Sighting&) const = default;
  };
  struct Use {
    std::vector<Sighting> sightings;  // In order of time, once the source is finished.
    bool met_full_link = false;

    std::size_t flows_needed() const { return met_full_link ? kFlowsToSpreadPastFullLink : kFlowsToSpread; }
  };
  // Packets that were sent one after another.
  struct Stretch {
    std::unordered_set<std::uint64_t> flows;
    std::map<PathNumber, std::size_t> flows_by_path;  // Each flow counts where it was first seen.
    Duration from = Duration::max();
    Duration to = Duration::min();

    void add(const Sighting& sighting);
  };
  struct Lapse {
    std::string_view which;
    Duration from{};
    Duration to{};
    Stretch stretch;
  };

  static Stretch at_one_end(const Use& use, bool last);
  bool was_repriced_before(std::size_t window, const std::set<LinkIndex>& links,
                           const Stretch& stretch) const;
  std::set<LinkIndex> links_of(std::size_t window, RouterIndex source, const Use& use,
                               const PathBook& paths) const;
  std::optional<Lapse> find_lapse_between(std::size_t window, RouterIndex source, const Use& use,
                                          const PathBook& paths, Apart apart) const;
  std::optional<Lapse> find_lapse(std::size_t window, RouterIndex source, const Use& use,
                                  const PathBook& paths, Apart apart) const;
  bool spreads(const Stretch& stretch, const PathBook& paths, Apart apart) const;
  void judge(std::size_t window, RouterPair pair, const Use& use, const PathBook& paths);
  void note_too_few(std::size_t window, RouterPair pair, const Use& use, const PathBook& paths);

  const Evidence& evidence_;
  const SpreadingDuties& duties_;
  const Advertised& advertised_;
  std::map<std::pair<std::size_t, RouterIndex>, Use> uses_;  // By window and destination.
  PromiseResult result_;
  std::uint64_t undecided_ = 0;
  std::uint64_t sharing_risk_ = 0;
  ThinPairs thin_;
  std::vector<RouterPair> uncarriable_;
};

}  // namespace plantain
