// Many drawn scenarios on rough hosts, on several threads. Each depends on its own seed alone.
#pragma once

#include <functional>
#include <optional>

#include "lab/sim/simulate.hpp"

namespace plantain::sim {

struct Campaign {
  std::uint64_t first_seed = 1;
  std::uint64_t schedules = 1;
  std::optional<std::size_t> routers;
  bool transfers = false;
  bool restarts = false;
  unsigned jobs = 1;
  bool stop_at_failure = false;
  bool encrypt = false;
};

struct CampaignTotals {
  std::uint64_t schedules = 0;
  std::uint64_t broken = 0;
  std::uint64_t not_judged = 0;
  std::uint64_t events = 0;
  std::uint64_t packets = 0;
  std::uint64_t stamped_in_transit = 0;
  std::uint64_t stamped_for_legacy = 0;
  std::uint64_t nonces = 0;
  std::uint64_t uncarriable = 0;
  std::uint64_t false_link_downs = 0;
  Duration simulated{};
  std::array<PromiseResult, kPromises.size()> promises;
  std::uint64_t fingerprint = 0;

  Verdict verdict() const;
};

// Called after each schedule, by one thread at a time, in no fixed order.
using ScheduleObserver = std::function<void(const Scenario&, const Outcome&, const CampaignTotals&)>;

CampaignTotals run_campaign(const Campaign& campaign, const ScheduleObserver& observe);

// Why a run failed, in one line.
std::string failure_text(const Outcome& outcome);
std::string summary_text(const CampaignTotals& totals);

}  // namespace plantain::sim
