// The two promises about single packets: no revisit, and the exact path or a visible downgrade.
#pragma once

#include "lab/check/judge.hpp"
#include "lab/check/possible_routes.hpp"

namespace plantain {

class JourneyJudge {
 public:
  JourneyJudge(const Evidence& evidence, const PossibleViews& views);

  void see(const Packet& packet);
  void add_to(Report& report) const;

 private:
  bool judge_revisits(const Packet& packet);
  void count_second_delivery(const Packet& packet);
  bool keeps_to(const Hop& hop, ByteView path_id, std::size_t number);
  void judge_path(const Packet& packet);
  bool was_upgraded(const Hop& hop) const;
  bool lacks_records(const Packet& packet) const;

  const Evidence& evidence_;
  PossibleRoutes default_routes_;
  PromiseResult no_revisit_;
  PromiseResult exact_path_;
  std::optional<std::uint64_t> broken_journey_;
  std::optional<std::uint64_t> undecided_journey_;
  std::vector<std::uint64_t> last_visitor_;  // By router: no_revisit_.checked at its last visit.
  std::vector<PortNumber> stamped_ports_;
};

}  // namespace plantain
