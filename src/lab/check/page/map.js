// The map: where routers are drawn, and the paths of the chosen pair.

function hopsFrom(neighbours, root) {
  const hops = new Map([[root, 0]]);
  for (const [router, distance] of hops) {
    for (const next of neighbours[router]) if (!hops.has(next)) hops.set(next, distance + 1);
  }
  return hops;
}

// For a topology with few coordinates or none: distances on the page are drawn towards hop counts.
function placeByHops({ routers, links }) {
  const neighbours = routers.map(() => []);
  for (const [a, b] of links) neighbours[a].push(b), neighbours[b].push(a);
  const springs = links.map(([a, b]) => [a, b, 1]);
  for (let pivot = 0; pivot < routers.length; pivot += Math.ceil(routers.length / 60)) {
    for (const [router, hops] of hopsFrom(neighbours, pivot)) if (hops > 1) springs.push([pivot, router, hops]);
  }
  const places = routers.map((_, i) => [Math.cos(i * 2.4) * Math.sqrt(i), Math.sin(i * 2.4) * Math.sqrt(i)]);
  for (let heat = 1000; heat > 0.05; heat *= 0.85) {
    for (const [a, b, hops] of springs) {
      const apart = [places[b][0] - places[a][0], places[b][1] - places[a][1]];
      const pull = (Math.min(1, heat / hops ** 2) * (1 - hops / (Math.hypot(...apart) || 1))) / 2;
      for (const axis of [0, 1]) (places[a][axis] += apart[axis] * pull), (places[b][axis] -= apart[axis] * pull);
    }
  }
  return places;
}

// Most maps leave a few routers without coordinates. Each settles between its neighbours.
function placeByCoordinates({ routers, links }) {
  const somewhere = routers.find((router) => router.at).at;
  const places = routers.map((router) => router.at ?? somewhere);
  const unplaced = new Map(routers.flatMap((router, i) => (router.at ? [] : [[i, []]])));
  for (const [a, b] of links) unplaced.get(a)?.push(b), unplaced.get(b)?.push(a);
  const mean = (ends, axis) => ends.reduce((sum, end) => sum + places[end][axis], 0) / ends.length;
  for (let round = 0; round < 100; round++) {
    for (const [router, ends] of unplaced) if (ends.length > 0) places[router] = [mean(ends, 0), mean(ends, 1)];
  }
  return places;
}

function scaledInto(places, width, height) {
  const spans = [0, 1].map((axis) => {
    const values = places.map((place) => place[axis]).sort((a, b) => a - b);
    return { middle: (values[0] + values.at(-1)) / 2, size: values.at(-1) - values[0] || 1 };
  });
  const factor = Math.min((width - 90) / spans[0].size, (height - 70) / spans[1].size);
  return places.map(([x, y]) => [width / 2 + (x - spans[0].middle) * factor, height / 2 - (y - spans[1].middle) * factor]);
}

// Routers that share a site stand in a ring round it.
function placeRouters(network, width, height) {
  const located = network.routers.filter((router) => router.at).length > network.routers.length / 2;
  const places = scaledInto(located ? placeByCoordinates(network) : placeByHops(network), width, height);
  const sites = new Map();
  for (const place of places) sites.set(`${place}`, [...(sites.get(`${place}`) ?? []), place]);
  const room = Math.min(12, Math.sqrt((width * height) / places.length) / 5);
  for (const site of [...sites.values()].filter((each) => each.length > 1)) {
    site.forEach((place, i) => {
      const angle = (2 * Math.PI * i) / site.length;
      place[0] += Math.cos(angle) * room * Math.sqrt(site.length);
      place[1] += Math.sin(angle) * room * Math.sqrt(site.length);
    });
  }
  return { places, radius: Math.max(1.2, room / 2.2) };
}

const ZOOM_STEP = 1.5;
const PAN_STEP = 80;

class NetworkMap {
  constructor(canvas, network) {
    this.network = network;
    this.canvas = canvas;
    this.view = { x: 0, y: 0, zoom: 1 };
    this.paths = [];
    this.wires = svg("path", { class: "link" });
    this.routes = svg("g");
    this.labels = svg("g");
    this.dots = network.routers.map((router, i) =>
      svg("circle", { class: `router ${router.upgraded ? "upgraded" : "legacy"}`, "data-router": i },
        svg("title", {}, router.name)));
    fill(this.canvas, { tabindex: 0 }, [this.wires, svg("g", {}, this.dots), this.routes, this.labels]);
    this.addControls();
    this.followPointer();
    this.fit();
    new ResizeObserver(() => this.fit() && this.draw()).observe(this.canvas.parentNode);
  }

  // A unit stays a pixel, so that names keep their size. Returns whether the map's size had changed.
  fit() {
    const { width, height } = this.canvas.getBoundingClientRect();
    if (width === 0 || (width === this.width && height === this.height)) return false;
    const [x, y] = [(this.view.x * width) / (this.width ?? width), (this.view.y * height) / (this.height ?? height)];
    Object.assign(this, placeRouters(this.network, width, height), { width, height, view: { ...this.view, x, y } });
    this.canvas.setAttribute("viewBox", `0 0 ${width} ${height}`);
    return true;
  }

  // The map's edges stay outside the frame.
  look(x, y, zoom) {
    const within = (shift, size) => Math.min(0, Math.max(size * (1 - zoom), shift));
    this.view = { x: within(x, this.width), y: within(y, this.height), zoom };
    this.draw();
  }

  pan(right, down) {
    this.look(this.view.x + right, this.view.y + down, this.view.zoom);
  }

  zoomBy(factor, at = { x: this.width / 2, y: this.height / 2 }) {
    const zoom = Math.min(60, Math.max(1, this.view.zoom * factor));
    const moved = (axis) => at[axis] - ((at[axis] - this.view[axis]) * zoom) / this.view.zoom;
    this.look(moved("x"), moved("y"), zoom);
  }

  addControls() {
    const keys = {
      "+": () => this.zoomBy(ZOOM_STEP), "=": () => this.zoomBy(ZOOM_STEP), "-": () => this.zoomBy(1 / ZOOM_STEP),
      0: () => this.look(0, 0, 1),
      ArrowLeft: () => this.pan(PAN_STEP, 0), ArrowRight: () => this.pan(-PAN_STEP, 0),
      ArrowUp: () => this.pan(0, PAN_STEP), ArrowDown: () => this.pan(0, -PAN_STEP),
    };
    const buttons = [["+", "+", "Zoom in"], ["-", "−", "Zoom out"], ["0", "Whole map", "Whole map"]].map(([key, text, name]) =>
      Object.assign(html("button", { "aria-label": name }, text), { onclick: keys[key] }));
    const frame = html("div", { class: "frame" });
    this.canvas.replaceWith(frame);
    frame.append(this.canvas, html("p", { class: "zoom" }, buttons));
    frame.addEventListener("keydown", (press) => {
      if (!keys[press.key] || press.ctrlKey || press.metaKey || press.altKey) return;
      press.preventDefault();
      keys[press.key]();
    });
  }

  followPointer() {
    this.canvas.addEventListener("pointermove", (pointer) => pointer.buttons === 1 && this.pan(pointer.movementX, pointer.movementY));
    this.canvas.addEventListener("wheel", (wheel) => {
      wheel.preventDefault();
      const at = new DOMPoint(wheel.clientX, wheel.clientY).matrixTransform(this.canvas.getScreenCTM().inverse());
      this.zoomBy(Math.exp(-wheel.deltaY / 400), at);
    });
  }

  at(router) {
    return [this.view.x + this.places[router][0] * this.view.zoom, this.view.y + this.places[router][1] * this.view.zoom];
  }

  // Paths that share a link are drawn side by side.
  drawPath(path, number, lanes) {
    const hops = path.routers.slice(1).map((to, i) => {
      const from = path.routers[i];
      const key = `${Math.min(from, to)} ${Math.max(from, to)}`;
      const lane = lanes.get(key) ?? 0;
      lanes.set(key, lane + 1);
      const [[x1, y1], [x2, y2]] = [this.at(from), this.at(to)];
      const shift = (Math.ceil(lane / 2) * (lane % 2 ? 3 : -3)) / (Math.hypot(x2 - x1, y2 - y1) || 1);
      const [dx, dy] = [(y1 - y2) * shift, (x2 - x1) * shift];
      const kind = this.network.routers[from].upgraded ? "upgraded" : "legacy";
      return svg("line", { class: `hop ${kind}`, x1: x1 + dx, y1: y1 + dy, x2: x2 + dx, y2: y2 + dy });
    });
    return svg("g", { stroke: COLOURS[number % COLOURS.length], "stroke-width": 2.5 }, hops);
  }

  draw() {
    const used = new Set(this.paths.flatMap((path) => path.routers));
    const radius = Math.min(6, this.radius * Math.sqrt(this.view.zoom));
    this.wires.setAttribute("d", this.network.links.map(([a, b]) => `M${this.at(a)}L${this.at(b)}`).join(""));
    this.dots.forEach((dot, i) => {
      fill(dot, { cx: this.at(i)[0], cy: this.at(i)[1], r: used.has(i) ? radius + 2 : radius }, []);
      dot.classList.toggle("used", used.has(i));
    });
    const lanes = new Map();
    this.routes.replaceChildren(...this.paths.map((path, number) => this.drawPath(path, number, lanes)));
    const route = this.paths[0]?.routers ?? [];
    const named = this.view.zoom > 3 ? [...used] : route.filter((_, i) => i === 0 || i === route.length - 1);
    this.labels.replaceChildren(...named.map((i) =>
      svg("text", { x: this.at(i)[0], y: this.at(i)[1] - 11, "text-anchor": "middle" }, this.network.routers[i].name)));
  }

  show(paths) {
    this.paths = paths;
    this.draw();
  }

  // With no number, none is singled out.
  singleOut(number) {
    [...this.routes.children].forEach((route, i) => route.classList.toggle("faded", number !== undefined && i !== number));
  }
}

function pathsOf(network, [source, , paths]) {
  const total = paths.reduce((sum, [packets]) => sum + packets, 0);
  return paths.map(([packets, links]) => {
    const routers = [source];
    for (const [a, b] of links.map((link) => network.links[link])) routers.push(a === routers.at(-1) ? b : a);
    return { routers, links, share: packets / total, delay: links.reduce((sum, link) => sum + network.links[link][2], 0) };
  });
}

function pathEntry(network, paths, number) {
  const path = paths[number];
  const chips = [];
  for (const router of path.routers.map((i) => network.routers[i])) {
    const chip = html("span", { class: `chip ${router.upgraded ? "upgraded" : "legacy"}` }, router.name);
    if (router.upgraded) chips.push(chip);
    else if (chips.at(-1)?.className === "stretch") chips.at(-1).append(chip);
    else chips.push(html("span", { class: "stretch" }, chip));
  }
  const disjoint = paths.findIndex((other) => !other.links.some((link) => path.links.includes(link)));
  const facts = [`${path.links.length} hops`, `${path.delay.toFixed(1)} ms`];
  if (disjoint >= 0) facts.push(`shares no link with path ${disjoint + 1}`);
  return html("li", { style: `--colour: ${COLOURS[number % COLOURS.length]}`, tabindex: 0 },
    html("p", {}, html("strong", {}, `Path ${number + 1}: ${percent(path.share, 0)} of packets `), html("span", { class: "quiet" }, facts.join(" · "))),
    chips);
}

// A pair with a few paths that lie far apart shows best what the map is for.
function firstPair(network, map) {
  const isEven = (paths) => paths.length > 1 && paths.length < 5 && paths.at(-1)[0] > Math.max(20, paths[0][0] / 5);
  const interest = ([source, destination, paths]) => {
    const [[x1, y1], [x2, y2]] = [map.at(source), map.at(destination)];
    const links = new Set(paths.flatMap(([, used]) => used)).size;
    return Math.hypot(x2 - x1, y2 - y1) * links * (isEven(paths) ? 100 : 1);
  };
  return network.pairs.reduce((best, pair) => (interest(pair) > interest(best) ? pair : best));
}

function drawExplorer(network) {
  const map = new NetworkMap(byId("map"), network);
  if (network.pairs.length === 0) return map.show([]), byId("picker").replaceChildren("No traced packet was delivered.");
  const [source, destination] = [byId("source"), byId("destination")];
  const option = (router, note = "") => html("option", { value: router }, network.routers[router].name + note);

  function choose(from, to) {
    const own = network.pairs.filter((pair) => pair[0] === from);
    if (own.length === 0) return;
    const pair = own.find((each) => each[1] === to) ?? own.reduce((a, b) => (b[2].length > a[2].length ? b : a));
    const paths = pathsOf(network, pair);
    destination.replaceChildren(...own.map((each) => option(each[1], each[2].length > 1 ? ` (${each[2].length})` : "")));
    [source.value, destination.value] = pair;
    byId("paths").replaceChildren(...paths.map((_, number) => {
      const entry = pathEntry(network, paths, number);
      entry.onpointerenter = entry.onfocus = () => map.singleOut(number);
      entry.onpointerleave = entry.onblur = () => map.singleOut();
      return entry;
    }));
    map.show(paths);
  }

  fill(source, {}, [...new Set(network.pairs.map(([from]) => from))].map((from) => option(from)));
  source.onchange = destination.onchange = () => choose(Number(source.value), Number(destination.value));
  let clickedSource = null;
  map.canvas.addEventListener("click", ({ target }) => {
    if (target.dataset.router === undefined) return;
    const router = Number(target.dataset.router);
    const completesPair = network.pairs.some(([from, to]) => from === clickedSource && to === router);
    choose(completesPair ? clickedSource : router, router);
    clickedSource = completesPair ? null : router;
  });
  choose(...firstPair(network, map));
}
