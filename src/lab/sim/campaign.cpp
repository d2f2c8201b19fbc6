#include "lab/sim/campaign.hpp"

#include <fmt/format.h>

#include <future>
#include <mutex>

#include "lab/sim/random_scenario.hpp"

namespace plantain::sim {
namespace {

void add(CampaignTotals& totals, const Scenario& scenario, const Outcome& outcome) {
  const Report& report = outcome.report;
  ++totals.schedules;
  if (outcome.verdict() == Verdict::kBroken) ++totals.broken;
  if (outcome.verdict() == Verdict::kNotJudged) ++totals.not_judged;
  totals.events += scenario.events.size();
  totals.packets += report.packets.sent;
  totals.stamped_in_transit += report.packets.stamped_in_transit;
  totals.stamped_for_legacy += report.packets.stamped_for_legacy;
  totals.nonces += outcome.nonces_checked;
  totals.uncarriable += report.uncarriable;
  totals.false_link_downs += report.false_link_downs;
  totals.simulated += scenario.duration;
  totals.fingerprint += outcome.fingerprint;
  for (const Promise promise : kPromises) {
    totals.promises[raw(promise)].checked += report[promise].checked;
    totals.promises[raw(promise)].violations += report[promise].violations;
  }
}

// A router that throws would have crashed, which is a finding like any other.
Outcome try_scenario(const Scenario& scenario, bool encrypt) {
  try {
    return simulate(scenario, draw_rough_hosts(scenario, encrypt), {.threads = 1, .max_offences = 0});
  } catch (const std::exception& error) {
    return {.defects = {fmt::format("exception: {}", error.what())}};
  }
}

}  // namespace

Verdict CampaignTotals::verdict() const {
  if (broken > 0) return Verdict::kBroken;
  return not_judged > 0 ? Verdict::kNotJudged : Verdict::kHeld;
}

CampaignTotals run_campaign(const Campaign& campaign, const ScheduleObserver& observe) {
  CampaignTotals totals;
  std::uint64_t started = 0;
  std::mutex mutex;
  const auto work = [&] {
    std::unique_lock lock(mutex);
    while (started < campaign.schedules && !(campaign.stop_at_failure && totals.broken > 0)) {
      const std::uint64_t seed = campaign.first_seed + started++;
      lock.unlock();
      Scenario scenario = draw_scenario(seed, campaign.routers, campaign.restarts);
      if (campaign.transfers) add_transfers(scenario);
      const Outcome outcome = try_scenario(scenario, campaign.encrypt);
      lock.lock();
      add(totals, scenario, outcome);
      observe(scenario, outcome, totals);
    }
  };
  std::vector<std::future<void>> workers(campaign.jobs);
  for (auto& worker : workers) worker = std::async(std::launch::async, work);
  for (auto& worker : workers) worker.get();
  return totals;
}

std::string failure_text(const Outcome& outcome) {
  std::vector<std::string> causes;
  for (const Promise promise : kPromises) {
    const std::uint64_t violations = outcome.report[promise].violations;
    if (violations > 0) causes.push_back(fmt::format("{} violated {} times", to_string(promise), violations));
  }
  causes.insert(causes.end(), outcome.defects.begin(), outcome.defects.end());
  causes.insert(causes.end(), outcome.report.problems.begin(), outcome.report.problems.end());
  return fmt::format("{}", fmt::join(causes, "; "));
}

std::string summary_text(const CampaignTotals& totals) {
  std::string text = fmt::format("{} schedules: {} failed, {} could not be judged\n", totals.schedules,
                                 totals.broken, totals.not_judged);
  text += fmt::format("{} events and {} packets in {:.0f} s of virtual time\n", totals.events, totals.packets,
                      to_seconds(totals.simulated));
  for (const Promise promise : kPromises) {
    const PromiseResult& result = totals.promises[raw(promise)];
    text += fmt::format("  {:<11}{:>12} checked, {} violations\n", to_string(promise), result.checked,
                        result.violations);
  }
  text += fmt::format("  {:<11}{:>12} checked\n", "nonces", totals.nonces);
  text += fmt::format("{} stamped in transit, {} for a legacy egress\n", totals.stamped_in_transit,
                      totals.stamped_for_legacy);
  text += fmt::format("{} uncarriable pairs, {} healthy links withdrawn\nfingerprint {:016x}\n",
                      totals.uncarriable, totals.false_link_downs, totals.fingerprint);
  return text;
}

}  // namespace plantain::sim
