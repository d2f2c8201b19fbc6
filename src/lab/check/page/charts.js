// Small helpers, and the two charts. Text from the run only ever becomes text nodes.
const byId = (id) => document.getElementById(id);
const count = (value) => value.toLocaleString("en-US");
const counted = (value, noun) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;
const percent = (share, digits) => `${(share * 100).toFixed(digits)}%`;
const COLOURS = ["#0b6fc2", "#e0620d", "#17946a", "#b8479b", "#a88a00", "#6c55d1", "#0e9bb0", "#c73a3a"];

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  for (const child of children.flat()) node.append(child);
  return node;
}
const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
const row = (tag, cells) => html("tr", {}, cells.map((cell) => (cell instanceof Node ? cell : html(tag, {}, cell))));

// Round values from 0 up to at least `limit`, about `wanted` of them.
function ticks(limit, wanted) {
  const rough = limit / wanted;
  const unit = 10 ** Math.floor(Math.log10(rough));
  const step = unit * [1, 2, 5, 10].find((factor) => factor * unit >= rough * 0.999);
  return Array.from({ length: Math.ceil(limit / step - 1e-9) + 1 }, (_, i) => Number((i * step).toPrecision(6)));
}

const kindsOf = (report) => [...new Set(report.events.map((event) => event.do))].sort();
const colourOf = (report, kind) => COLOURS[kindsOf(report).indexOf(kind) % COLOURS.length];
const eventText = (event) =>
  `${event.do} ${event.subject}` + (event.outage_ms === null ? "" : ` (lost or late ${event.disruption_ms.toFixed(1)} ms, lost ${event.outage_ms.toFixed(1)} ms)`);

function deliveryBins({ bin_ms, sent, delivered, unreachable }) {
  return sent.map((total, i) => {
    const possible = total - unreachable[i];
    const lost = possible - delivered[i];
    return { from: (i * bin_ms) / 1000, to: ((i + 1) * bin_ms) / 1000, possible, lost, loss: possible ? lost / possible : 0 };
  });
}

function eventRows(report, x, top, rowHeight) {
  return kindsOf(report).flatMap((kind, i) => {
    const y = top + i * rowHeight;
    const marks = report.events.filter((event) => event.do === kind).map((event) => `M${x(event.at)} ${y}v${rowHeight - 3}`);
    return [
      svg("text", { x: x(0) - 8, y: y + rowHeight - 4, "text-anchor": "end" }, kind),
      svg("path", { class: "events", d: marks.join(""), stroke: colourOf(report, kind), "stroke-width": 1.5 }),
    ];
  });
}

// A unit is a pixel, so that the labels can be read at any width.
function drawDelivery(report) {
  const width = byId("delivery").getBoundingClientRect().width;
  const [left, top, bottom, rowHeight] = [70, 10, 160, 13];
  const height = bottom + 26 + kindsOf(report).length * rowHeight;
  const bins = deliveryBins(report.delivery);
  const losses = ticks(Math.max(0.002, ...bins.map((bin) => bin.loss)), 4);
  const x = (seconds) => left + (Math.min(seconds, report.duration_s) / report.duration_s) * (width - left - 14);
  const y = (loss) => top + (loss / losses.at(-1)) * (bottom - top);
  const steps = bins.map((bin) => `V${y(bin.loss)}H${x(bin.to)}`).join("");
  const cursor = svg("line", { y1: top, y2: height, stroke: "var(--quiet)", visibility: "hidden" });

  byId("delivery").replaceChildren();
  const chart = fill(byId("delivery"), { viewBox: `0 0 ${width} ${height}` }, [
    report.windows.map(({ from, to }) =>
      svg("rect", { x: x(from + 2), width: x(to) - x(from + 2), y: top, height: bottom - top, fill: "var(--shade)" })),
    losses.flatMap((loss) => [
      svg("line", { class: "grid", x1: left, x2: x(Infinity), y1: y(loss), y2: y(loss) }),
      svg("text", { x: left - 8, y: y(loss) + 4, "text-anchor": "end" }, `${Number((100 - loss * 100).toFixed(2))}%`),
    ]),
    ticks(report.duration_s, Math.max(2, width / 76)).filter((at) => at <= report.duration_s).map((at) =>
      svg("text", { x: x(at), y: bottom + 16, "text-anchor": "middle" }, `${at} s`)),
    svg("path", { d: `M${left} ${top}${steps}V${top}Z`, fill: "var(--bad)", opacity: 0.25 }),
    svg("path", { id: "delivered", d: `M${left} ${top}${steps}`, fill: "none", stroke: "var(--ink)" }),
    eventRows(report, x, bottom + 24, rowHeight),
    cursor,
  ]);
  chart.onpointermove = (pointer) => {
    const at = new DOMPoint(pointer.clientX, pointer.clientY).matrixTransform(chart.getScreenCTM().inverse()).x;
    const bin = bins.find((each) => x(each.to) >= at) ?? bins.at(-1);
    const near = report.events.filter((event) => Math.abs(x(event.at) - at) < 3).slice(0, 3).map(eventText);
    fill(cursor, { x1: x(bin.from), x2: x(bin.from), visibility: "visible" }, []);
    byId("readout").textContent =
      [`${bin.from.toFixed(2)} s: ${count(bin.lost)} of ${count(bin.possible)} packets lost`, ...near].join(" · ");
  };
}

// `key` names a time that both the report and each event have. `more` gives further columns, by heading.
function drawTimes(report, table, key, more = {}) {
  const kinds = Object.entries(report[key]);
  if (kinds.length === 0) return table.append(row("td", ["No event touched a watched pair whose packets were all traced."]));
  const scale = ticks(Math.max(1, ...kinds.map(([, times]) => times.max)), 3);
  const x = (ms) => `${4 + (ms / scale.at(-1)) * 88}%`;
  const strip = (tag, marks) => html(tag, { class: "strip" }, svg("svg", {}, marks));
  const axis = scale.map((ms) => svg("text", { x: x(ms), y: 13, "text-anchor": "middle" }, `${ms}`));
  const columns = { p50: "p50", p99: "p99", max: "max", ...more };
  table.append(row("th", ["event", "count", strip("th", axis), ...Object.keys(columns)]));
  for (const [kind, times] of kinds) {
    const grid = scale.map((ms) => svg("line", { class: "grid", x1: x(ms), x2: x(ms), y1: -6, y2: 24 }));
    const dots = report.events.filter((event) => event.do === kind && event[key] !== null).map((event) =>
      svg("circle", { cx: x(event[key]), cy: 9, r: 4, fill: colourOf(report, kind), opacity: 0.5 },
        svg("title", {}, `${event.at.toFixed(3)} s: ${eventText(event)}`)));
    if (kind === "sham") dots.push(svg("line", { class: "noise", x1: x(0), x2: x(times.p99), y1: 9, y2: 9 }));
    const figures = Object.values(columns).map((column) => times[column].toFixed(1));
    table.append(row("td", [kind, count(times.events), strip("td", [...grid, ...dots]), ...figures]));
  }
}

const drawDisruptions = (report) => drawTimes(report, byId("disruptions"), "disruption_ms");
const drawOutages = (report) => drawTimes(report, byId("outages"), "outage_ms", { "mean lost": "lost_mean" });
