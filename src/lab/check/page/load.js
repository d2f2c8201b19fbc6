// The map of links' fullness: each direction in its worst second, or at a chosen time.
const FULLNESS_BANDS = [["idle", 0, "under 50%"], ["used", 50, "50 to 79%"], ["busy", 80, "80 to 94%"], ["full", 95, "95% or more"]];
const FULLEST_LISTED = 12;
const bandOf = (fullness) => FULLNESS_BANDS.findLast(([, least]) => fullness >= least)[0];

class LoadMap extends NetworkMap {
  constructor(canvas, network, directions) {
    super(canvas, network);
    this.directions = directions;
    this.canvas.insertBefore(this.routes, this.wires.nextSibling);
  }

  // As on a road, each direction keeps to its right. Parallel links lie further out.
  drawDirection({ from, to, lane, name, fullness }) {
    const [[x1, y1], [x2, y2]] = [this.at(from), this.at(to)];
    const shift = (2 + 4 * lane) / (Math.hypot(x2 - x1, y2 - y1) || 1);
    const [dx, dy] = [(y1 - y2) * shift, (x2 - x1) * shift];
    return svg("line", { class: `direction ${bandOf(fullness)}`, x1: x1 + dx, y1: y1 + dy, x2: x2 + dx, y2: y2 + dy,
      "stroke-width": 0.5 + fullness / 30 }, svg("title", {}, `${name}: ${fullness}%`));
  }

  draw() {
    this.paths = this.singled ? [{ routers: [this.singled.from, this.singled.to] }] : [];
    super.draw();
    const shown = this.singled ? [this.singled] : this.directions.filter((each) => each.fullness > 0).reverse();
    this.routes.replaceChildren(...shown.map((direction) => this.drawDirection(direction)));
  }
}

function directionsOf({ routers, links, fullness }) {
  const lanes = new Map();
  return fullness.directions.map(([link, side, steps]) => {
    const [from, to] = [links[link][side], links[link][1 - side]];
    const lane = lanes.get(`${from} ${to}`) ?? 0;
    lanes.set(`${from} ${to}`, lane + 1);
    return { from, to, lane, steps, name: `${routers[from].name} → ${routers[to].name}${lane ? ` (${lane + 1})` : ""}` };
  });
}

function fullnessStrip(steps, chosen) {
  const bars = steps.map((fullness, i) => svg("rect", { class: bandOf(fullness), x: i, width: 1, y: 100 - fullness, height: fullness }));
  if (chosen >= 0) bars.push(svg("rect", { x: chosen, width: 1, y: 0, height: 100, fill: "var(--ink)", opacity: 0.4 }));
  return html("td", { class: "history" }, svg("svg", { viewBox: `0 0 ${steps.length} 100`, preserveAspectRatio: "none" }, bars));
}

function drawLoad(network) {
  const directions = directionsOf(network);
  if (directions.length === 0) return;
  byId("load").hidden = false;
  const map = new LoadMap(byId("load-map"), network, directions);
  const slider = fill(byId("moment"), { max: directions[0].steps.length - 1 }, []);

  function entry(direction, step) {
    const line = row("td", [direction.name, fullnessStrip(direction.steps, step), `${direction.fullness}%`]);
    line.onpointerenter = line.onfocus = () => ((map.singled = direction), map.draw());
    line.onpointerleave = line.onblur = () => ((map.singled = null), map.draw());
    return fill(line, { tabindex: 0 }, []);
  }

  slider.oninput = () => {
    const step = Number(slider.value);
    const seconds = network.fullness.step_s;
    byId("when").textContent = step < 0 ? "Each link's worst second" : `From ${step * seconds} to ${(step + 1) * seconds} s`;
    for (const each of directions) each.fullness = step < 0 ? Math.max(...each.steps) : each.steps[step];
    directions.sort((a, b) => b.fullness - a.fullness);
    byId("bands").replaceChildren(...FULLNESS_BANDS.map(([band, , label]) =>
      html("span", { class: band }, `${label}: ${count(directions.filter((each) => bandOf(each.fullness) === band).length)}`)));
    byId("fullest").replaceChildren(row("th", ["fullest", "over the run", ""]), ...directions.slice(0, FULLEST_LISTED).map((each) => entry(each, step)));
    map.singled = null;
    map.draw();
  };
  slider.oninput();
}
