// Polls the network, and keeps the page up to date. Text from routers only ever becomes text nodes.

const POLL_MS = 1000;
const PATIENCE_MS = 8000;
const ALARMING = /^link_(down|suspect|lossy|full|shrunk)$|^unreachable$|^dropped$|withdrawn|withheld|undone|circuit_down/;

let view;
let map;
const shown = new Map();

async function ask(path) {
  const reply = await fetch(path, { cache: "no-store", signal: AbortSignal.timeout(PATIENCE_MS) });
  if (!reply.ok) throw new Error(await reply.text());
  return reply.json();
}

// Leaving the rest alone keeps what a reader has selected or scrolled to.
function ifChanged(part, value, redraw) {
  const text = JSON.stringify(value);
  if (shown.get(part) !== text) redraw(value);
  shown.set(part, text);
}

function showVerdict(state, text) {
  Object.assign(byId("verdict"), { className: state, textContent: text });
}

function showSummary() {
  document.title = byId("title").textContent = `The network, as ${view.seen_from} sees it`;
  const upgraded = view.routers.filter((router) => router.mode !== "legacy").length;
  byId("summary").textContent =
    `${count(view.routers.length)} routers, ${count(upgraded)} of them upgraded, and ${count(view.links.length)} links`;
  const troubles = [
    [view.routers.filter((router) => !router.reachable), "router", "unreachable"],
    [view.links.filter((link) => link.state === "down" || link.state === "suspect"), "link", "down"],
    [view.routers.flatMap((router) => router.loose_ports ?? []), "port", "without a neighbour"],
    [view.links.filter((link) => link.state === "lossy"), "link", "lossy"],
    [view.links.filter((link) => link.full || link.full_ba), "link", "full"],
  ].filter(([found]) => found.length > 0)
    .map(([found, noun, state]) => `${count(found.length)} ${noun}${found.length > 1 ? "s" : ""} ${state}`);
  showVerdict(troubles.length > 0 ? "broken" : "held", troubles.join(", ") || "All is well");
}

function makeMap() {
  const canvas = svg("svg", { id: "map", class: "map", role: "img", "aria-label": "The routers and their links" });
  byId("stage").replaceChildren(canvas);
  const zoomed = map?.view;
  map = new LiveMap(canvas, view);
  map.view = zoomed ?? map.view;
  map.show([]);
  shown.delete("paths");
  byId("names").replaceChildren(...view.routers.map((router) => html("option", { value: router.name })));
}

function showEvents(events) {
  byId("recent").replaceChildren(...events.map(([time, kind, what, why]) =>
    html("li", { class: ALARMING.test(kind) ? "alarming" : "" },
      html("time", { class: "quiet", title: time }, time.slice(11)),
      html("span", {}, html("b", {}, what), html("span", { class: "quiet" }, why && `: ${why}`)))).reverse());
}

function listPaths({ paths, note }) {
  map.show(paths);
  byId("shares").replaceChildren(...paths.map((path, number) => {
    const item = html("li", {}, html("b", { style: `color: ${COLOURS[number % COLOURS.length]}` }, percent(path.share, 1)),
      html("span", {}, path.text));
    item.addEventListener("pointerenter", () => map.singleOut(number));
    item.addEventListener("pointerleave", () => map.singleOut());
    return item;
  }));
  byId("paths-note").textContent = note;
}

const chosenPair = () => ["from", "to"].map((end) => view.routers.find((router) => router.name === byId(end).value));

async function showPaths() {
  const [from, to] = chosenPair();
  if (!from || !to || from === to) return ifChanged("paths", { paths: [], note: "Choose two routers." }, listPaths);
  const answer = await ask(`paths/${from.id}/${to.id}`);
  const places = new Map(view.routers.map((router, i) => [router.id, i]));
  const isOutdated = `${chosenPair().map((end) => end?.id)}` !== `${[from.id, to.id]}` ||
    answer.paths.some((path) => path.hops.some(([id]) => !places.has(id)));
  if (isOutdated) return;
  const paths = answer.paths.map(({ share, hops }) => ({
    share,
    routers: [...hops, [to.id]].map(([id]) => places.get(id)),
    text: [...hops.map(([id, port]) => `${view.routers[places.get(id)].name}:${port}`), to.name].join(" "),
  }));
  const note = paths.length === 0 ? "No route joins them."
    : answer.in_use ? "Shares of flows, as they are now. Dashed hops leave legacy routers."
    : `As ${from.name} would plan them afresh. Only it knows how load has moved their shares.`;
  ifChanged("paths", { paths, note }, listPaths);
}

const showFailure = (error) => showVerdict("not_judged", `Out of date: ${error.message}`);

async function refresh() {
  view = await ask("network");
  if (!map) byId("from").value ||= view.seen_from;
  showSummary();
  ifChanged("shape", [view.routers.map((router) => router.name), view.links.map((link) => [link.a, link.b])], makeMap);
  map.follow(view);
  ifChanged("events", view.events.map(({ time, kind, what, why }) => [time.slice(0, 19), kind, what, why]), showEvents);
  await showPaths();
}

function poll() {
  refresh().catch(showFailure).finally(() => setTimeout(poll, POLL_MS));
}

byId("stage").addEventListener("click", ({ target }) => {
  if (!target.dataset.router) return;
  const end = byId("from").value && !byId("to").value ? "to" : "from";
  byId("to").value = "";
  byId(end).value = view.routers[target.dataset.router].name;
  showPaths().catch(showFailure);
});
byId("ends").addEventListener("input", () => view && showPaths().catch(showFailure));
poll();
