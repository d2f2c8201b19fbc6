#include "lab/check/recovery_judge.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "core/link/arq/bundler.hpp"
#include "lab/check/wording.hpp"

namespace plantain {
namespace {

constexpr double kAllowedLoss = 0.001;
constexpr Duration kEarlyEnd = kRecoveryTime + 3s;
constexpr Duration kTimeStep = 10ms;
// A window with less than this to judge may by chance hold no packet.
constexpr Duration kEnoughToJudge = 500ms;

// A lossy link draws its losses at random, so what a path delivers varies. A shortfall that is less likely
// than this is not put down to the draw.
constexpr double kLeastChance = 1e-6;

// By Chernoff's bound, for `draws` that each lose with chance `expected`.
bool is_beyond_chance(double share, double expected, double draws) {
  const auto term = [](double seen, double due) { return seen > 0 ? seen * std::log(seen / due) : 0; };
  return draws * (term(share, expected) + term(1 - share, 1 - expected)) > -std::log(kLeastChance);
}

std::string window_text(const QuietWindow& window, bool early = false) {
  return fmt::format("from {} to {}", seconds_text(window.from + kRecoveryTime),
                     seconds_text(early ? window.from + kEarlyEnd : window.to));
}

bool is_long_enough(const QuietWindow& window) {
  return window.to - window.from >= kRecoveryTime + kEnoughToJudge;
}

bool has_a_working_link(const Snapshot& network) {
  return std::any_of(network.links.begin(), network.links.end(),
                     [](const LinkTruth& link) { return link.is_healthy(); });
}

}  // namespace

void RecoveryJudge::Tally::count(const Packet& packet, bool is_bad) {
  ++packets;
  if (is_bad) add({0, 1, packet.sent, packet.plan.id});
}

void RecoveryJudge::Tally::add(const Tally& other) {
  packets += other.packets;
  bad += other.bad;
  if (other.last_bad <= last_bad) return;
  last_bad = other.last_bad;
  last_bad_packet = other.last_bad_packet;
}

void RecoveryJudge::Tallies::count(const Packet& packet, bool is_bad, Duration into_window) {
  if (into_window < kRecoveryTime) return;
  whole.count(packet, is_bad);
  if (into_window < kEarlyEnd) early.count(packet, is_bad);
}

void RecoveryJudge::Tallies::add(const Tallies& other) {
  whole.add(other.whole);
  early.add(other.early);
}

RecoveryJudge::RecoveryJudge(const Evidence& evidence)
    : evidence_(evidence), excuses_(evidence), overloads_(evidence.timeline.overloads().size()) {
  for (const QuietWindow& window : evidence.timeline.windows()) {
    windows_.push_back({std::vector<Tallies>(evidence.topology.routers().size()),
                        std::vector<Tally>((window.to - window.from) / kTimeStep + 1)});
  }
}

void RecoveryJudge::see(const Packet& packet) {
  look_for_failed_links(packet);
  const Timeline& timeline = evidence_.timeline;
  const std::optional<std::size_t> window = timeline.window_at(packet.sent);
  const std::optional<std::size_t> overload = timeline.overload_at(packet.sent);
  if ((!window && !overload) || !packet.counts() || timeline.reach_at(packet.sent).starves(packet.pair()))
    return;
  const QuietWindow& quiet = window ? timeline.windows()[*window] : timeline.overloads()[overload.value()];
  const auto loss = packet.is_lost() ? std::optional(explain_loss(evidence_, packet)) : std::nullopt;
  const bool due = is_due(packet, loss, quiet);
  // The time to 99.9% is as customers see it, so only the next event excuses a loss from it.
  const bool may_have_met_next = quiet.ends_with_event && packet.sent + kLongestTransit >= quiet.to &&
                                 !(loss && loss->cause == "full_link");
  if (window && (due || !may_have_met_next) && timeline.reach_at(packet.sent).any->joins(packet.pair()))
    windows_[*window].by_time[(packet.sent - quiet.from) / kTimeStep].count(packet, packet.is_lost());
  if (!due) return;
  if (window) return count(packet, loss, *window);
  if (packet.sent < quiet.from + kRecoveryTime ||
      !timeline.reach_at(packet.sent).healthy->joins(packet.pair()))
    return;
  OverloadTallies& tallies = overloads_[overload.value()];
  tallies.packets.count(packet, packet.is_lost());
  tallies.due += excuses_.share_due_in_overload(packet, quiet.load_factor);
}

bool RecoveryJudge::is_due(const Packet& packet, const std::optional<Loss>& loss, const QuietWindow& window) {
  return evidence_.timeline.reach_at(packet.sent).any->joins(packet.pair()) &&
         !excuses_.cannot_be_judged(packet, window) && !(loss && excuses_.covers(packet, *loss, window));
}

void RecoveryJudge::count(const Packet& packet, const std::optional<Loss>& loss, std::size_t window) {
  const Timeline& timeline = evidence_.timeline;
  const Duration into_window = packet.sent - timeline.windows()[window].from;
  WindowTallies& tallies = windows_[window];
  const PathDelivery owed = timeline.reach_at(packet.sent).healthy->joins(packet.pair())
                                ? PathDelivery{1}
                                : owed_to(packet.pair(), window);
  if (owed.share == 1) {
    tallies.by_destination[packet.plan.destination].count(packet, packet.is_lost(), into_window);
  } else if (owed.share > kAllowedLoss) {
    LossyPair& pair = tallies.lossy_pairs[packet.pair()];
    pair.owed = owed;
    pair.all.count(packet, packet.is_lost(), into_window);
    const bool elsewhere = loss && packet.plan.traced &&
                           (loss->link == kNoLink || !timeline.link_at(loss->link, packet.sent).lossy);
    pair.elsewhere.count(packet, elsewhere, into_window);
  } else {
    tallies.owed_nothing += into_window >= kRecoveryTime;
  }
}

PathDelivery RecoveryJudge::owed_to(RouterPair pair, std::size_t window) {
  const std::pair wanted(window, pair.source);
  if (std::exchange(best_delivery_of_, wanted) != wanted) {
    const Timeline& timeline = evidence_.timeline;
    best_delivery_ = best_delivery_from(timeline.snapshot_at(timeline.windows()[window].from), pair.source);
  }
  return best_delivery_[pair.destination];
}

void RecoveryJudge::look_for_failed_links(const Packet& packet) {
  const Timeline& timeline = evidence_.timeline;
  const auto judge = [&](const Hop& hop) {
    if (!hop.forwards() || !timeline.link_at(hop.link, hop.time).failed) return;
    const auto count_in = [&](const QuietWindow& quiet, FailedLinkUses& uses) {
      if (hop.time >= quiet.from + kRecoveryTime && hop.time + kClockDoubt < quiet.to)
        uses[hop.link].count(packet, true);
    };
    if (const auto window = timeline.window_at(hop.time))
      count_in(timeline.windows()[*window], windows_[*window].on_failed_links);
    if (const auto overload = timeline.overload_at(hop.time))
      count_in(timeline.overloads()[*overload], overloads_[*overload].on_failed_links);
  };
  std::ranges::for_each(packet.journey.hops, judge);
  std::ranges::for_each(packet.journey.withdrawn, judge);
}

void RecoveryJudge::absorb(const RecoveryJudge& other) {
  for (std::size_t window = 0; window < windows_.size(); ++window) {
    WindowTallies& ours = windows_[window];
    const WindowTallies& theirs = other.windows_[window];
    for (std::size_t i = 0; i < ours.by_destination.size(); ++i)
      ours.by_destination[i].add(theirs.by_destination[i]);
    for (std::size_t i = 0; i < ours.by_time.size(); ++i) ours.by_time[i].add(theirs.by_time[i]);
    // One judge sees all of a source's packets.
    ours.lossy_pairs.insert(theirs.lossy_pairs.begin(), theirs.lossy_pairs.end());
    for (const auto& [link, tally] : theirs.on_failed_links) ours.on_failed_links[link].add(tally);
    ours.owed_nothing += theirs.owed_nothing;
  }
  for (std::size_t i = 0; i < overloads_.size(); ++i) {
    overloads_[i].packets.add(other.overloads_[i].packets);
    overloads_[i].due += other.overloads_[i].due;
    for (const auto& [link, tally] : other.overloads_[i].on_failed_links)
      overloads_[i].on_failed_links[link].add(tally);
  }
}

void RecoveryJudge::judge_destinations(std::size_t window, Report& report) const {
  const QuietWindow& quiet = evidence_.timeline.windows()[window];
  for (RouterIndex router = 0; router < windows_[window].by_destination.size(); ++router) {
    const Tallies& tallies = windows_[window].by_destination[router];
    report.windows[window].packets_judged += tallies.whole.packets;
    report[Promise::kRecovery].checked += tallies.whole.packets > 0;
    const bool early = !tallies.whole.falls_short();
    const Tally& tally = early ? tallies.early : tallies.whole;
    if (!tally.falls_short()) continue;
    add_violation(report[Promise::kRecovery], evidence_.options, [&] {
      return fmt::format("{} missed {} of {} packets {}; the last:\n{}",
                         router_text(evidence_.topology, router), tally.bad, tally.packets,
                         window_text(quiet, early), journey_text(evidence_, tally.last_bad_packet));
    });
  }
}

void RecoveryJudge::judge_lossy_pairs(std::size_t window, Report& report) const {
  const QuietWindow& quiet = evidence_.timeline.windows()[window];
  if (windows_[window].owed_nothing > 0) {
    report.problems.push_back(fmt::format(
        "{} packets {} could not be judged: their only ways pass next to nothing, or no datagram of {} bytes",
        windows_[window].owed_nothing, window_text(quiet), kSmallestDatagram));
  }
  for (const auto& entry : windows_[window].lossy_pairs) {
    const LossyPair& pair = entry.second;
    const auto falls_short = [&](const Tally& all, const Tally& elsewhere) {
      const auto packets = static_cast<double>(all.packets);
      const auto lost = static_cast<double>(all.bad);
      const double allowed = 1 - pair.owed.share + kAllowedLoss;
      // Advertisements cross those links too, so a router can lack a route by chance, but only for so long.
      return (lost > allowed * packets &&
              is_beyond_chance(lost / packets, allowed, packets / pair.owed.burst)) ||
             (lost > (1 - pair.owed.unrepaired + kAllowedLoss) * packets && elsewhere.falls_short());
    };
    report.windows[window].packets_judged += pair.all.whole.packets;
    report[Promise::kRecovery].checked += pair.all.whole.packets > 0;
    const bool early = !falls_short(pair.all.whole, pair.elsewhere.whole);
    if (early && !falls_short(pair.all.early, pair.elsewhere.early)) continue;
    const Tally& tally = early ? pair.all.early : pair.all.whole;
    add_violation(report[Promise::kRecovery], evidence_.options, [&] {
      return fmt::format(
          "{} lost {} of {} packets {}, where its least lossy path, with repairs, may lose {:.3g}%; the "
          "last:\n{}",
          pair_text(evidence_.topology, entry.first), tally.bad, tally.packets, window_text(quiet, early),
          (1 - pair.owed.share + kAllowedLoss) * 100, journey_text(evidence_, tally.last_bad_packet));
    });
  }
}

void RecoveryJudge::judge_failed_links(std::size_t window, Report& report) const {
  const QuietWindow& quiet = evidence_.timeline.windows()[window];
  const Snapshot network = evidence_.timeline.snapshot_at(quiet.from);
  if (report.windows[window].packets_judged > 0) {
    report[Promise::kRecovery].checked += std::count_if(network.links.begin(), network.links.end(),
                                                        [](const LinkTruth& link) { return link.failed; });
  } else if (is_long_enough(quiet) && has_a_working_link(network)) {
    report.problems.push_back("no packet could be judged " + window_text(quiet));
  }
  blame(windows_[window].on_failed_links, quiet, report);
}

// Where the surplus is dropped cannot be known, so the whole network is one unit.
void RecoveryJudge::judge_overload(std::size_t overload, Report& report) const {
  const QuietWindow& quiet = evidence_.timeline.overloads()[overload];
  blame(overloads_[overload].on_failed_links, quiet, report);
  const Tally& tally = overloads_[overload].packets;
  if (static_cast<double>(tally.packets - tally.bad) >= (1 - kAllowedLoss) * overloads_[overload].due) return;
  add_violation(report[Promise::kRecovery], evidence_.options, [&] {
    return fmt::format(
        "{} of {} packets were lost {}, which an overload of {:g} does not explain; the last:\n{}", tally.bad,
        tally.packets, window_text(quiet), quiet.load_factor, journey_text(evidence_, tally.last_bad_packet));
  });
}

void RecoveryJudge::blame(const FailedLinkUses& uses, const QuietWindow& quiet, Report& report) const {
  report.failed_links_used += uses.size();
  for (const auto& use : uses) {
    add_violation(report[Promise::kRecovery], evidence_.options, [&] {
      return fmt::format("{} packets were sent on the failed link {} {}; the last:\n{}", use.second.bad,
                         link_text(evidence_.topology, use.first), window_text(quiet),
                         journey_text(evidence_, use.second.last_bad_packet));
    });
  }
}

// Up to the last step that fell short. None if losses went on to the end: what follows that step is then no
// longer than the pauses between such steps.
std::optional<Duration> RecoveryJudge::until_delivering(std::size_t window) const {
  const Duration from = evidence_.timeline.windows()[window].from;
  Duration last_short{};
  Duration longest_pause = kEnoughToJudge;
  Duration since_short{};  // With traffic.
  Tally judged;
  for (Duration at{}; const Tally& step : windows_[window].by_time) {
    if (at >= kRecoveryTime) judged.add(step);
    at += kTimeStep;
    if (step.packets > 0) since_short += kTimeStep;
    if (!step.falls_short()) continue;
    if (last_short >= kRecoveryTime) longest_pause = std::max(longest_pause, since_short);
    last_short = step.last_bad - from;
    since_short = 0s;
  }
  if (judged.falls_short() && since_short <= longest_pause) return std::nullopt;
  return last_short;
}

void RecoveryJudge::add_to(Report& report) const {
  for (std::size_t window = 0; window < windows_.size(); ++window) {
    judge_destinations(window, report);
    judge_lossy_pairs(window, report);
    judge_failed_links(window, report);
    report.windows[window].until_delivering = until_delivering(window);
  }
  for (std::size_t overload = 0; overload < overloads_.size(); ++overload) judge_overload(overload, report);
  const std::vector<QuietWindow>& windows = evidence_.timeline.windows();
  if (report[Promise::kRecovery].checked == 0 &&
      std::none_of(windows.begin(), windows.end(), is_long_enough)) {
    report.problems.emplace_back(
        "no quiet window was long enough to judge recovery; leave 2.5 s or more without a change");
  }
}

}  // namespace plantain
