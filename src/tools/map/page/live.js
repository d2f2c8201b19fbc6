// Polls the network, and keeps the page up to date. Text from routers only ever becomes text nodes.

const POLL_MS = 1000;
const GRACE_MS = 500;
const PATIENCE_MS = 8000;
const MOST_TROUBLES_LISTED = 100;
const ALARMING = /^link_(down|suspect|lossy|full|shrunk)$|^unreachable$|^dropped$|withdrawn|withheld|undone|circuit_down/;

let view;
let takenAt;  // When the router gave the view, by performance.now().
let failure;  // Why the last poll failed, if it did.
let map;
let nextEnd = "from";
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

// Each kind has its noun, its state, and a sentence for each case. A drain is meant, and so is no fault.
function troublesOf({ routers, links }) {
  const remarks = routers.flatMap(remarksOn);
  const ofRouters = (wanted) => remarks.filter(([look]) => look === wanted).map(([, text]) => text);
  const ofLinks = (state, test = (link) => link.state === state) =>
    ["link", state, links.filter(test).map((link) => `${nameLink(link)} is ${state}`)];
  const drained = new Set(routers.filter((router) => router.drained).map((router) => router.name));
  return [
    ["router", "unreachable", ofRouters("unreachable")],
    ofLinks("down", (link) => link.state === "down" || link.state === "suspect"),
    ["port", "without a neighbour", ofRouters("loose")],
    ofLinks("lossy"),
    ofLinks("full", (link) => link.full || link.full_ba),
    ["router", "drained", ofRouters("drained")],
    ofLinks("drained", (link) => link.state === "drained" && !drained.has(link.a) && !drained.has(link.b)),
  ].filter(([, , cases]) => cases.length > 0);
}

// It runs by the clock, since a router that stands still gives neither an answer nor an error.
function showVerdict() {
  if (!view && !failure) return;
  const age = performance.now() - takenAt;
  const isOld = Boolean(failure) || age > view.rest_ms + POLL_MS + GRACE_MS;
  const verdict = isOld
    ? ["not_judged", `Out of date: ${failure ?? "the router has not answered"}${view ? ` (this view is ${Math.floor(age / 1000)} s old)` : ""}`]
    : [view.troubles.length === 0 ? "held" : view.troubles[0][1] === "drained" ? "not_judged" : "broken",
      view.troubles.map(([noun, state, cases]) => `${counted(cases.length, noun)} ${state}`).join(", ") || "All is well"];
  ifChanged("verdict", verdict, ([className, textContent]) => Object.assign(byId("verdict"), { className, textContent }));
  document.body.classList.toggle("old", isOld);
}

const showList = (id, texts) => ifChanged(id, texts, () => byId(id).replaceChildren(...texts.map((text) => html("li", {}, text))));

function showSummary() {
  document.title = byId("title").textContent = `The network, as ${view.seen_from} sees it`;
  const upgraded = view.routers.filter((router) => router.mode !== "legacy").length;
  byId("summary").textContent =
    `${counted(view.routers.length, "router")}, ${count(upgraded)} of them upgraded, and ${counted(view.links.length, "link")}`;
  const cases = view.troubles.flatMap(([, , each]) => each);
  const more = cases.length - MOST_TROUBLES_LISTED;
  showList("troubles", more > 0 ? [...cases.slice(0, MOST_TROUBLES_LISTED), `and ${count(more)} more`] : cases);
  byId("amiss").hidden = cases.length === 0;
}

function makeMap() {
  const canvas = svg("svg", { id: "map", class: "map", role: "img", "aria-label": "The routers and their links" });
  const hadFocus = byId("stage").contains(document.activeElement);
  byId("stage").replaceChildren(canvas);
  const zoomed = map?.view;
  map = new LiveMap(canvas, view);
  map.view = zoomed ?? map.view;
  map.show([]);
  if (hadFocus) canvas.focus();
  listPaths([], "");
  byId("names").replaceChildren(...view.routers.map((router) => html("option", { value: router.name })));
}

function showEvents(events) {
  byId("recent").replaceChildren(...events.map(([time, kind, what, why]) =>
    html("li", { class: ALARMING.test(kind) ? "alarming" : "" },
      html("time", { class: "quiet", title: time }, time.slice(11)),
      html("span", {}, html("b", {}, what), html("span", { class: "quiet" }, why && `: ${why}`)))).reverse());
}

function describeService(row) {
  const loss = row.latest_loss_ratio === null ? "loss unknown" : `${percent(row.latest_loss_ratio, 2)} lost`;
  const delay = row.delay_ms === null ? "delay unknown" : `${row.delay_ms.toFixed(1)} ms`;
  const lost = row.lost === null ? `at least ${count(row.lost_at_least)}` : count(row.lost);
  return `${row.class.replace("_", " ")}: lately ${loss}, ${delay}; in all ${lost} of ${counted(row.sent, "packet")} lost`;
}

function serviceOf({ service }, from) {
  if (service === null) return [`${from.name} does not tell its customers' loss and delay.`];
  if (!service) return [`Only ${from.name} knows its customers' loss and delay.`];
  return service.length > 0 ? service.map(describeService) : ["No customer's packet has been counted between them."];
}

function listPaths(paths, note, service = []) {
  showList("service", service);
  ifChanged("paths", paths, () => {
    map.show(paths);
    byId("shares").replaceChildren(...paths.map((path, number) => {
      const item = html("li", { tabindex: 0 }, html("b", {}, percent(path.share, 1)), html("span", {}, path.text));
      item.onpointerenter = item.onfocus = () => map.singleOut(number);
      item.onpointerleave = item.onblur = () => map.singleOut();
      return item;
    }));
  });
  byId("paths-note").textContent = note;
}

// Spaces round a name and its case count only where they tell two routers apart.
function findRouter(typed) {
  const readings = [(name) => name, (name) => name.trim(), (name) => name.trim().toLowerCase()];
  return readings.map((read) => view.routers.filter((router) => read(router.name) === read(typed)))
    .find((found) => found.length === 1)?.[0];
}

const chosenPair = () => ["from", "to"].map((end) => findRouter(byId(end).value));
const pathsAddress = () => `paths/${chosenPair().map((end) => end?.id).join("/")}`;
const awaited = new Set();

function showAnswer(answer, [from, to]) {
  const places = new Map(view.routers.map((router, i) => [router.id, i]));
  if (answer.paths.some((path) => path.hops.some(([id]) => !places.has(id)))) return listPaths([], "Asking the router.");
  const paths = answer.paths.map(({ share, hops }) => ({
    share,
    routers: [...hops, [to.id]].map(([id]) => places.get(id)),
    ports: hops.map(([, port]) => port),
    text: [...hops.map(([id, port]) => `${view.routers[places.get(id)].name}:${port}`), to.name].join(" "),
  }));
  listPaths(paths, paths.length === 0 ? "No route joins them."
    : answer.in_use ? "Shares of flows, as they are now. Point at a path to single it out."
    : `As ${from.name} would plan them afresh. Only it knows how load has moved their shares.`, serviceOf(answer, from));
}

async function showPaths() {
  const [from, to] = chosenPair();
  const address = pathsAddress();
  ifChanged("pair", address, () => listPaths([], "Asking the router."));
  const unknown = ["from", "to"].map((end) => byId(end).value).find((typed) => typed.trim() && !findRouter(typed));
  if (!from || !to || from === to) return listPaths([], unknown ? `No router is named ${unknown}.` : "Choose two routers.");
  if (awaited.has(address)) return;
  awaited.add(address);
  try {
    const answer = await ask(address);
    if (address === pathsAddress()) showAnswer(answer, chosenPair());
  } catch (error) {
    if (address === pathsAddress()) listPaths([], `Not known: ${error.message}`);
  } finally {
    awaited.delete(address);
  }
}

function showChoice() {
  const [from] = chosenPair();
  byId("own-title").textContent = from ? `Links of ${from.name}` : "Links of the first router";
  showList("own-links", view.links.filter((link) => [link.a, link.b].includes(from?.name)).map(describeLink));
  showPaths();
}

async function refresh() {
  const answer = await ask("network");
  [view, takenAt, failure] = [{ ...answer, troubles: troublesOf(answer) }, performance.now() - answer.age_ms, undefined];
  if (!map) byId("from").value ||= view.seen_from;
  showSummary();
  ifChanged("shape", [view.routers.map((router) => router.name), view.links.map(nameLink)], makeMap);
  map.follow(view);
  ifChanged("events", view.events.map(({ time, kind, what, why }) => [time.slice(0, 19), kind, what, why]), showEvents);
  showChoice();
}

function poll() {
  refresh().catch((error) => (failure = error.message.trim())).finally(() => (showVerdict(), setTimeout(poll, POLL_MS)));
}

byId("stage").addEventListener("click", ({ target }) => {
  if (!target.dataset.router) return;
  byId("to").value = "";
  byId(nextEnd).value = view.routers[target.dataset.router].name;
  nextEnd = nextEnd === "from" ? "to" : "from";
  showChoice();
});
byId("ends").addEventListener("input", () => {
  nextEnd = "from";
  if (view) showChoice();
});
setInterval(showVerdict, 200);
poll();
