// The report's map, with links that show their state and load. `view` is the router's answer to `show links`.

const MOST_LABELS = 100;
const FEWEST_FOR_SITES = 50;
const LANE_WIDTH = 28;
const WIDEST_BUNDLE = 90;

function directionsOf(link) {
  return [["", link.a, link.b], ["_ba", link.b, link.a]].map(([way, from, to]) => ({
    from, to, full: link[`full${way}`], load: link[`load${way}_mbps`], capacity: link[`capacity${way}_mbps`],
  }));
}

function lookOf(link, { full, load, capacity }) {
  if (link.state !== "up") return link.state;
  if (full) return "full";
  if (link.standby && !load) return "drained";
  if (load === null) return "up";
  return load < 0.5 * capacity ? "light" : load < 0.8 * capacity ? "busy" : "crowded";
}

const nameLink = (link) => `${link.a}:${link.a_port} - ${link.b}:${link.b_port}`;

function describeLink(link) {
  const loads = directionsOf(link).filter((way) => way.load !== null)
    .map((way) => `${way.from} to ${way.to}: ${way.load} of ${way.capacity} Mbit/s`);
  return [`${nameLink(link)} is ${link.state}`, link.description, ...loads]
    .filter(Boolean).join("\n");
}

// What is amiss with it, each as its look and a sentence.
function remarksOn(router) {
  return [
    ...(router.reachable ? [] : [["unreachable", `${router.name} is unreachable`]]),
    ...(router.reachable && router.drained ? [["drained", `${router.name} is drained`]] : []),
    ...(router.reachable ? router.loose_ports ?? [] : []).map((port) => ["loose", `${router.name}:${port} has no neighbour`]),
  ];
}

// Pushes apart routers that are nearer than `gap`.
function spreadOut(places, gap) {
  for (let round = 0; round < 40; round++) {
    const inOrder = [...places].sort((a, b) => a[0] - b[0]);
    inOrder.forEach((a, i) => {
      for (let j = i + 1; j < inOrder.length && inOrder[j][0] - a[0] < gap; j++) {
        const b = inOrder[j];
        if (Math.abs(b[1] - a[1]) >= gap) continue;
        const apart = [b[0] - a[0] || 0.01, b[1] - a[1]];
        const push = Math.max(gap / Math.hypot(...apart) - 1, 0) / 2;
        for (const axis of [0, 1]) (a[axis] -= apart[axis] * push), (b[axis] += apart[axis] * push);
      }
    });
  }
  return places;
}

// A router is a spur if it hangs on one that has all its other neighbours too, as an access router does on its
// site's two core routers.
function isSpur(router, neighbours) {
  const own = [...neighbours[router]];
  return own.some((hub) => neighbours[hub].size > own.length && own.every((other) => other === hub || neighbours[hub].has(other)));
}

// Routers flood no coordinates. In a large network the core is laid out alone, and spurs gather round their hubs.
function placeBySites(routers, links, { width, height }) {
  const neighbours = routers.map(() => new Set());
  for (const [a, b] of links) neighbours[a].add(b), neighbours[b].add(a);
  const core = [...routers.keys()].filter((router) => routers.length < FEWEST_FOR_SITES || !isSpur(router, neighbours));
  const ranks = new Map(core.map((router, rank) => [router, rank]));
  const coreLinks = links.map((ends) => ends.map((end) => ranks.get(end))).filter((ends) => !ends.includes(undefined));
  const room = (count) => Math.min(200, Math.sqrt((width * height) / count));
  const sites = spreadOut(scaledInto(placeByHops({ routers: core, links: coreLinks }), width, height), room(core.length) / 2);
  const places = placeByCoordinates({ routers: routers.map((_, router) => ({ at: sites[ranks.get(router)] })), links });
  return spreadOut(places.map(([x, y], i) => [x + Math.cos(i * 2.4), y + Math.sin(i * 2.4)]), room(routers.length) / 4);
}

class LiveMap extends NetworkMap {
  constructor(canvas, view) {
    const places = new Map(view.routers.map((router, i) => [router.name, i]));
    const links = view.links.map((link) => [places.get(link.a), places.get(link.b)]);
    const sites = placeBySites(view.routers, links, canvas.getBoundingClientRect());
    super(canvas, { routers: view.routers.map(({ name }, i) => ({ name, at: sites[i] })), links });
    const bundles = new Map();
    this.strandsByPort = new Map();
    this.strands = links.map((ends, i) => {
      const bundle = bundles.get(`${ends}`) ?? bundles.set(`${ends}`, []).get(`${ends}`);
      const strand = { ends, bundle, lane: bundle.length, node: svg("g", { class: "wire" }, svg("line"), svg("line"), svg("title")) };
      bundle.push(strand);
      this.strandsByPort.set(`${ends[0]}:${view.links[i].a_port}`, strand).set(`${ends[1]}:${view.links[i].b_port}`, strand);
      return strand;
    });
    // Paths lie under the links, so that they hide no link's state.
    this.wires.replaceWith(this.routes, svg("g", {}, this.strands.map((strand) => strand.node)));
  }

  // `view` has the same routers and links as the first. Only what has changed is touched.
  follow(view) {
    view.links.forEach((link, i) => {
      const strand = this.strands[i];
      const looks = directionsOf(link).map((way) => lookOf(link, way));
      const text = describeLink(link);
      if (strand.shown === `${looks}${text}`) return;
      strand.shown = `${looks}${text}`;
      looks.forEach((look, half) => strand.node.children[half].setAttribute("class", look));
      strand.node.lastChild.textContent = text;
      if (looks.some((look) => look !== "up" && look !== "light")) strand.node.parentNode.append(strand.node);
    });
    view.routers.forEach((router, i) => {
      const upgraded = (this.network.routers[i].upgraded = router.mode !== "legacy");
      const remarks = remarksOn(router);
      const looks = { upgraded, legacy: !upgraded, unreachable: false, drained: false, loose: false };
      for (const [look] of remarks) looks[look] = true;
      for (const [look, isOn] of Object.entries(looks)) this.dots[i].classList.toggle(look, isOn);
      this.dots[i].firstChild.textContent = remarks.map(([, text]) => text).join("\n") || router.name;
    });
  }

  // Its ends and its middle. Parallel links bend apart.
  pointsOf({ ends, bundle, lane }) {
    const [a, b] = ends.map((end) => this.at(end));
    const length = Math.hypot(b[0] - a[0], b[1] - a[1]) || 1;
    const bend = ((lane - (bundle.length - 1) / 2) * Math.min(LANE_WIDTH, length / 2, WIDEST_BUNDLE / bundle.length)) / length;
    return [a, [(a[0] + b[0]) / 2 + (a[1] - b[1]) * bend, (a[1] + b[1]) / 2 + (b[0] - a[0]) * bend], b];
  }

  drawStrands() {
    for (const strand of this.strands) {
      const [a, [x2, y2], b] = this.pointsOf(strand);
      [a, b].forEach(([x1, y1], half) => fill(strand.node.children[half], { x1, y1, x2, y2 }, []));
    }
  }

  // A band along the very links that it takes, as wide as its share.
  drawPath({ routers, ports, share }) {
    const strands = ports.map((port, i) => this.strandsByPort.get(`${routers[i]}:${port}`)).filter(Boolean);
    return svg("g", { class: "band", "stroke-width": 9 + 7 * share },
      strands.map((strand) => svg("polyline", { class: "hop", points: this.pointsOf(strand).join(" ") })));
  }

  draw() {
    super.draw();
    const { width, height } = this;
    const frame = JSON.stringify([this.view, width, height]);
    if (this.drawnFor !== frame) this.drawStrands();
    this.drawnFor = frame;
    const inSight = this.network.routers.map((router, i) => [router.name, ...this.at(i)])
      .filter(([, x, y]) => x >= 0 && x <= width && y >= 0 && y <= height);
    if (inSight.length > MOST_LABELS) return;
    this.labels.replaceChildren(...inSight.map(([name, x, y]) => svg("text", { x, y: y - 11, "text-anchor": "middle" }, name)));
  }
}
