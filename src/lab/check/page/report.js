// Fills the page from the run's data.
const PROMISES = {
  no_revisit: ["No router twice", "journeys"],
  exact_path: ["Exact or marked", "stamped packets"],
  recovery: ["Recovery in 2 s", "destinations and failed links"],
  spreading: ["Spreading in 5 s", "pairs"],
  restart: ["Safe restart", "advertisements"],
};
const MOST_EVENTS_LISTED = 2000;
const VERDICTS = { held: "No promise was broken", broken: "A promise was broken", not_judged: "The run could not be judged" };

function drawVerdicts(report) {
  document.title = byId("title").textContent = `Plantain: ${report.topology || "report"}`;
  byId("subtitle").textContent = [
    `${counted(report.routers, "router")}, ${count(report.upgraded)} upgraded`, counted(report.flows, "flow"),
    counted(report.packets.sent, "packet"), `${counted(report.changes, "change")} in ${report.duration_s} s`].join(" · ");
  fill(byId("verdict"), { class: report.verdict }, [report.deaths.length ? "A router died" : VERDICTS[report.verdict]]);
  for (const [key, [name, unit]] of Object.entries(PROMISES)) {
    const { checked, violations, uncarriable } = report.promises[key];
    const [state, word] = violations ? ["broken", "broken"] : checked ? ["held", "held"] : ["untested", "not tested"];
    const detail = `${violations ? `${count(violations)} of ` : ""}${count(checked)} ${unit}` +
      (uncarriable ? `, ${count(uncarriable)} uncarriable` : "");
    byId("promises").append(html("li", { id: key, class: state }, html("strong", {}, word), html("h2", {}, name), html("p", { class: "quiet" }, detail)));
  }
}

function drawFindings(report) {
  const groups = [["Routers that died", report.deaths], ["Why the run could not be judged", report.problems],
    ...Object.entries(report.offences).map(([key, texts]) => [`${PROMISES[key][0]}: examples`, texts]),
    ["Healthy links given up", report.false_alarms], ["Notes", report.notes]];
  for (const [heading, texts] of groups.filter(([, each]) => each.length > 0)) {
    const state = texts === report.problems || texts === report.deaths ? { open: "" } : {};
    byId("findings").append(html("details", state, html("summary", {}, heading), texts.map((text) => html("pre", {}, text))));
    byId("findings").hidden = false;
  }
}

function drawEvents({ events }) {
  const listed = [...events].sort((a, b) => (b.disruption_ms ?? -1) - (a.disruption_ms ?? -1))
    .slice(0, MOST_EVENTS_LISTED).sort((a, b) => a.at - b.at);
  const ms = (value) => value?.toFixed(1) ?? "-";
  fill(byId("events"), {}, [
    html("thead", {}, row("th", ["event", "at, s", "watched pairs", "lost or late, ms", "lost, ms", "packets lost"])),
    html("tbody", {}, listed.map((event) => row("td", [`${event.do} ${event.subject}`, event.at.toFixed(3),
      count(event.pairs_touched), ms(event.disruption_ms), ms(event.outage_ms), count(event.lost)])))]);
  if (listed.length < events.length) byId("events-note").textContent = `The ${count(listed.length)} costliest of ${count(events.length)}.`;
  byId("event-list").hidden = events.length === 0;
}

function drawFigures(report) {
  const ms = (value) => (value === null ? "not measured" : `${value.toFixed(1)} ms`);
  const share = (value) => (value === null ? "not measured" : percent(value, 2));
  const { sent, delivered, unreachable, stamped, downgraded } = report.packets;
  const figures = [
    ["Packets lost", count(sent - delivered - unreachable)],
    ["Packets to unreachable routers", count(unreachable)],
    ["Packets stamped, and of those downgraded", `${count(stamped)}, ${count(downgraded)}`],
    ["Last change to 99.9% delivery", report.never_delivering ? "never" : ms(report.until_delivering_ms)],
    ["Last change to all watched pairs spreading",
      report.never_spread ? `unknown: ${count(report.never_spread)} never did` : ms(report.until_spreading_ms)],
    ["Watched packets that no event explains: lost, late", `${count(report.losses_without_event)}, ${count(report.late_without_event)}`],
    ["Packets delivered, once capacities had settled", share(report.capacity.delivered_share)],
    ["Fullest link, in its worst second", share(report.capacity.fullest_link)],
    ["Packets reordered", percent(report.reordered_share, 4)],
    ["Flows that moved, per change", percent(report.flows_moved_per_change, 2)],
    ["Healthy links withdrawn, and costed out", `${count(report.false_link_downs)}, ${count(report.false_cost_outs)}`],
    ["Control CPU per change, whole network", ms(report.control_cpu_ms_per_change)],
    ["Largest router's memory", report.router_pss_mb_max ? `${report.router_pss_mb_max.toFixed(1)} MiB` : "not measured"],
    ["Mean path ID", `${report.path_id_bytes_mean.toFixed(1)} bytes`],
  ];
  fill(byId("figures"), {}, figures.map((cells) => row("td", cells)));
  const reasons = (what, counts) => Object.entries(counts).map(([reason, { total, stable }]) =>
    row("td", [`${what}: ${reason.replaceAll("_", " ")}`, count(total), count(stable)]));
  fill(byId("reasons"), {}, [row("th", ["reason", "packets", "when stable"]), reasons("lost", report.drops), reasons("downgraded", report.downgrades)]);
}

const data = JSON.parse(byId("data").textContent);
for (const draw of [drawVerdicts, drawFindings, drawDelivery, drawDisruptions, drawOutages, drawEvents, drawFigures]) draw(data.report);
addEventListener("resize", () => drawDelivery(data.report));
addEventListener("beforeprint", () => document.querySelectorAll("details").forEach((each) => (each.open = true)));
drawExplorer(data.network);
drawLoad(data.network);
