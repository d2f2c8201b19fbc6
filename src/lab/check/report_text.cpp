#include <fmt/format.h>

#include "common/input/text_table.hpp"
#include "lab/check/report.hpp"

namespace plantain {
namespace {

std::string count_text(std::uint64_t count) { return fmt::to_string(fmt::group_digits(count)); }
std::string ms_text(Duration time) { return fmt::format("{:.1f}", time / 1.0ms); }

std::string traffic_text(const Report& report) {
  const PacketCounts& packets = report.packets;
  const std::uint64_t lost = packets.sent - packets.delivered - packets.unreachable;
  std::string text =
      fmt::format("{} routers ({} upgraded), {} flows, {} changes in {:g} s\n", count_text(report.routers),
                  count_text(report.upgraded), count_text(report.flows), count_text(report.changes),
                  report.duration / 1.0s);
  text += fmt::format("{} packets sent: {} delivered, {} lost", count_text(packets.sent),
                      count_text(packets.delivered), count_text(lost));
  for (const auto& [count, what] :
       {std::pair(packets.unreachable, "to unreachable routers"), std::pair(packets.damaged, "damaged"),
        std::pair(packets.duplicated, "duplicated"), std::pair(packets.misdelivered, "misdelivered")}) {
    if (count > 0) text += fmt::format(", {} {}", count_text(count), what);
  }
  return text + fmt::format("; {} stamped, {} downgraded\n", count_text(packets.stamped),
                            count_text(packets.downgraded));
}

std::string promises_text(const Report& report) {
  constexpr std::array kUnits = {"journeys", "stamped packets", "destinations and failed links", "pairs",
                                 "advertisements"};
  TextTable table;
  for (const Promise promise : kPromises) {
    const PromiseResult& result = report[promise];
    const char* verdict = result.violations > 0 ? "BROKEN" : result.checked > 0 ? "held" : "not tested";
    std::string detail;
    const std::uint64_t hops = promise == Promise::kExactPath ? report.hops_off_default_routes : 0;
    if (result.violations > hops) detail = count_text(result.violations - hops) + " of ";
    if (result.violations + result.checked > 0)
      detail += count_text(result.checked) + " " + kUnits.at(raw(promise));
    if (hops > 0) detail += fmt::format("; {} hops off default routes", count_text(hops));
    if (promise == Promise::kSpreading && result.checked > 0)
      detail += fmt::format(" ({} uncarriable)", count_text(report.uncarriable));
    if (promise == Promise::kSpreading && report.sharing_risk > 0)
      detail += fmt::format("; {} must share a risk group", count_text(report.sharing_risk));
    table.add_row({std::string(to_string(promise)), verdict, detail});
  }
  return table.to_string();
}

std::string outages_text(const Report& report) {
  const OutagesByKind outages = report.outages();
  if (outages.empty()) return "";
  TextTable table({"ms per event", "events", "lost or late: p50", "p99", "max", "lost: p50", "p99", "max",
                   "packets lost, mean"});
  for (const auto& [kind, disruption] : report.disruptions()) {
    std::vector<std::string> row{kind, std::to_string(disruption.events), ms_text(disruption.p50),
                                 ms_text(disruption.p99), ms_text(disruption.max)};
    if (kind == kShamKind) {
      row.insert(row.end(), 4, "-");
    } else {
      const Percentiles& outage = outages.at(kind);
      row.insert(row.end(), {ms_text(outage.p50), ms_text(outage.p99), ms_text(outage.max),
                             fmt::format("{:.1f}", outage.lost_mean)});
    }
    table.add_row(std::move(row));
  }
  return table.to_string() + '\n';
}

std::string figures_text(const Report& report) {
  std::string text;
  if (const auto delivering = report.until_delivering(); delivering || report.never_delivering() > 0) {
    text = delivering ? fmt::format("After the last change: 99.9% delivery in {} ms", ms_text(*delivering))
                      : "After the last change: 99.9% delivery never";
    if (const auto spreading = report.until_spreading())
      text += fmt::format(", spreading in {} ms", ms_text(*spreading));
    if (report.never_spread() > 0)
      text += fmt::format(", time to spread unknown ({} watched pairs never did)",
                          count_text(report.never_spread()));
    text += '\n';
  }
  if (report.losses_without_event + report.late_without_event > 0) {
    text += fmt::format("Watched packets that no event explains: {} lost, {} late\n",
                        count_text(report.losses_without_event), count_text(report.late_without_event));
  }
  if (const auto delivered = report.capacity.delivered_share(); delivered && report.capacity.fullest_link) {
    text += fmt::format(
        "Capacity: {:.2f}% of packets delivered; the fullest link at {:.1f}% in its worst second\n",
        *delivered * 100, *report.capacity.fullest_link * 100);
  }
  for (std::size_t number = 0; const TransferOutcome& each : report.transfers) {
    text += fmt::format("Transfer {}: {} of {} packets delivered, {} marked; Mbit/s each second: {:.1f}\n",
                        ++number, count_text(each.delivered), count_text(each.sent), count_text(each.marked),
                        fmt::join(each.mbps_by_second, " "));
  }
  text += fmt::format("Packets reordered: {:.4f}%\n", report.reordered_share * 100);
  text += fmt::format("Healthy links withdrawn: {}, costed out: {}\n", report.false_link_downs,
                      report.false_cost_outs);
  if (report.router_pss_mb_max > 0) {
    const CpuPerChange& cpu = report.control_cpu;
    text += fmt::format(
        "Control CPU per change: {}; largest router: {:.1f} MiB; mean path ID: {:.1f} bytes\n",
        cpu.why_unknown.empty() ? fmt::format("{:.0f} ms, give or take {:.0f}", cpu.ms, cpu.doubt_ms)
                                : fmt::format("unknown ({})", cpu.why_unknown),
        report.router_pss_mb_max, report.path_id_bytes_mean);
  }
  return text;
}

std::string untested_text(const Report& report) {
  std::vector<std::string_view> untested;
  for (const Promise promise : kPromises) {
    if (report[promise].checked + report[promise].violations == 0) untested.push_back(to_string(promise));
  }
  return untested.empty() ? "" : fmt::format(" Not tested: {}.", fmt::join(untested, ", "));
}

std::string verdict_text(const Report& report) {
  std::string text;
  for (const std::string& note : report.notes) text += "Note: " + note + '\n';
  for (const std::string& problem : report.problems) text += "Problem: " + problem + '\n';
  for (const std::string& death : report.deaths) text += "Died: " + death + '\n';
  constexpr std::array kVerdicts = {"PASSED: no promise was broken.", "FAILED: a promise was broken.",
                                    "NOT JUDGED: the run cannot be trusted."};
  if (!report.deaths.empty()) {
    text += "FAILED: a router died.";
  } else {
    text +=
        report.has_defects ? "FAILED: the simulator found a defect." : kVerdicts.at(raw(report.verdict()));
  }
  if (const std::uint64_t apart = report.packets.starved_ends + report.packets.starved_ways; apart > 0) {
    text += fmt::format(" Left out for starved routers: {} packets, {} of them lost.", count_text(apart),
                        count_text(report.packets.starved_ends_lost + report.packets.starved_ways_lost));
  }
  return text + untested_text(report) + '\n';
}

}  // namespace

std::string summary_text(const Report& report) {
  return traffic_text(report) + '\n' + promises_text(report) + '\n' + outages_text(report) +
         figures_text(report) + verdict_text(report);
}

std::string offences_text(const Report& report) {
  std::string text;
  for (const Promise promise : kPromises) {
    const PromiseResult& result = report[promise];
    for (const std::string& offence : result.offences)
      text += fmt::format("{}: {}\n\n", to_string(promise), offence);
    if (result.violations > result.offences.size()) {
      text += fmt::format("{}: {} more\n\n", to_string(promise),
                          count_text(result.violations - result.offences.size()));
    }
  }
  return text;
}

}  // namespace plantain
