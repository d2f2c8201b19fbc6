#include "lab/check/journey_judge.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "lab/check/wording.hpp"

namespace plantain {
namespace {

// A restart is noted just before the old process is killed, and that process may be in another mode.
constexpr Duration kTimeToKill = 100ms;

constexpr std::string_view kRecordsLost = "trace records were lost, as in this journey:\n";
constexpr std::string_view kTooManyMixtures =
    "too many costs had changed to judge the route of this downgraded packet:\n";

}  // namespace

JourneyJudge::JourneyJudge(const Evidence& evidence, const PossibleViews& views)
    : evidence_(evidence),
      default_routes_(evidence, views),
      last_visitor_(evidence.topology.routers().size()) {}

void JourneyJudge::see(const Packet& packet) {
  const bool revisited = !packet.journey.hops.empty() && judge_revisits(packet);
  if (packet.duplicated && !revisited) count_second_delivery(packet);
  const Journey& journey = packet.journey;
  if (journey.stamped_at < journey.joined && journey.hops[journey.stamped_at].visit.stamps())
    judge_path(packet);
  if (!revisited && !broken_journey_ && lacks_records(packet)) broken_journey_ = packet.plan.id;
}

bool JourneyJudge::judge_revisits(const Packet& packet) {
  const std::uint64_t visitor = ++no_revisit_.checked;
  for (const Hop& hop : packet.journey.hops) {
    if (std::exchange(last_visitor_[hop.router], visitor) != visitor) continue;
    add_violation(no_revisit_, evidence_.options, [&] {
      return fmt::format("{} accepted a packet twice\n{}", router_text(evidence_.topology, hop.router),
                         journey_text(evidence_, packet));
    });
    return true;
  }
  return false;
}

// Sinks note every arrival, so this shows even in a packet that no router traced.
void JourneyJudge::count_second_delivery(const Packet& packet) {
  no_revisit_.checked += packet.journey.hops.empty();
  add_violation(no_revisit_, evidence_.options,
                [&] { return "a packet was delivered twice\n" + journey_text(evidence_, packet); });
}

bool JourneyJudge::was_upgraded(const Hop& hop) const {
  return evidence_.timeline.router_at(hop.router, hop.time + kClockDoubt).mode == Mode::kMultipath &&
         evidence_.timeline.router_at(hop.router, hop.time - kTimeToKill).mode == Mode::kMultipath;
}

bool JourneyJudge::keeps_to(const Hop& hop, ByteView path_id, std::size_t number) {
  return hop.visit.out == stamped_ports_[number] ||
         (names_a_bundle(path_id, number) && !was_upgraded(hop) &&
          default_routes_.takes_bundle(hop, stamped_ports_[number]));
}

// The completed bit is not consulted: it excuses nothing.
void JourneyJudge::judge_path(const Packet& packet) {
  ++exact_path_.checked;
  const Journey& journey = packet.journey;
  const auto blame = [&](const Hop& hop, std::string_view deed) {
    add_violation(exact_path_, evidence_.options, [&] {
      return fmt::format("{} {}\n{}", router_text(evidence_.topology, hop.router), deed,
                         journey_text(evidence_, packet));
    });
  };
  read_stamped_ports(journey.path_id, stamped_ports_);
  const bool is_open = !stamped_ports_.empty() && is_open_id(journey.path_id);
  const auto hops = std::span(journey.hops).first(journey.joined).subspan(journey.stamped_at);
  bool left_path = false;
  for (std::size_t number = 0; number < hops.size(); ++number) {
    const Hop& hop = hops[number];
    if (number > 0 && hop.visit.stamps()) return blame(hop, "stamped a packet that had been stamped before");
    if (hop.visit.drop != 0) return;
    if (hop.visit.marked_out && hop.forwards() && !evidence_.run.scenario.fast_reroute) {
      const std::optional<bool> is_allowed = default_routes_.allows(hop, packet.plan.destination);
      if (is_allowed == false)
        return blame(hop, "sent a downgraded packet by no default route, present or recent");
      if (!is_allowed) undecided_journey_ = packet.plan.id;
    }
    left_path = left_path || (number < stamped_ports_.size() ? !keeps_to(hop, journey.path_id, number)
                                                             : hop.forwards() && !is_open);
    if (!left_path || hop.visit.marked_out) continue;

    // A legacy router cannot know, and older traces do not show the mark that it passes on.
    const auto is_marked = [](const Hop& earlier) { return earlier.visit.marked_out; };
    if (!was_upgraded(hop) && (hop.forwards() || std::ranges::any_of(hops.first(number), is_marked)))
      continue;
    return blame(hop, hop.forwards() ? "sent on a packet that had left its stamped path, unmarked"
                                     : "delivered a packet that had left its stamped path, unmarked");
  }
}

// A journey may break off only where it enters a router whose host is lost.
bool JourneyJudge::lacks_records(const Packet& packet) const {
  const Journey& journey = packet.journey;
  const bool arrived = packet.outcome == Outcome::kDelivered;
  if (!packet.plan.traced || (arrived ? journey.ends_in_delivery() : journey.is_unbroken())) return false;
  RouterIndex silent = packet.plan.source;
  if (journey.joined > 0) {
    const Hop& last = journey.hops[journey.joined - 1];
    if (!last.forwards()) return true;
    silent = evidence_.topology.links()[last.link].other(last.router);
  }
  return evidence_.observes(silent, packet.sent - kLongestTransit) &&
         evidence_.observes(silent, packet.sent + kLongestTransit);
}

void JourneyJudge::add_to(Report& report) const {
  add_result(report[Promise::kNoRevisit], no_revisit_, evidence_.options);
  add_result(report[Promise::kExactPath], exact_path_, evidence_.options);
  const auto show_once = [&](std::string_view problem, std::optional<std::uint64_t> packet) {
    const auto says_so = [&](const std::string& known) { return known.starts_with(problem); };
    if (packet && std::ranges::none_of(report.problems, says_so))
      report.problems.push_back(std::string(problem) + journey_text(evidence_, *packet));
  };
  report.doubts.records |= broken_journey_.has_value();
  show_once(kRecordsLost, broken_journey_);
  show_once(kTooManyMixtures, undecided_journey_);
}

}  // namespace plantain
