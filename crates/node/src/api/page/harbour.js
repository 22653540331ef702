// A card for each instance, with a square for each of its slots. A slot that has moved sails across.

import { count, roughly } from "./words.js";

// A real move is over in milliseconds, so the crossing is staged: slots leave over one span, and each takes another.
const DEPARTURES_MS = 1400;
const CROSSING_MS = 900;
const GLOW_MS = 2500;
// The squares grow again only once nothing has moved for this long.
const RESIZE_AFTER_MS = 30_000;
const MANY_INSTANCES = 16;

const list = document.querySelector("#instances");
const canvas = document.querySelector("#harbour canvas");
const calm = matchMedia("(prefers-reduced-motion: reduce)");

// By instance: its card, and its slots in the order in which they are drawn.
const berths = new Map();
// By slot, for those that have lately arrived: where from, and when they left.
const voyages = new Map();
let owners = [];
let inOpenMoves = new Set();
let room = { seats: 1, neededAt: 0 };
let frame = 0;

export function showHarbour({ status, owners: latest, max_flows_per_instance }) {
  showCards(status, max_flows_per_instance);
  reseat(latest, performance.now());
  inOpenMoves = new Set(status.moves.flatMap((move) => move.slots));
  frame ||= requestAnimationFrame(draw);
}

// The page may be stale, and then no overview comes to have the slots drawn again.
new ResizeObserver(() => (frame ||= requestAnimationFrame(draw))).observe(list);

function showCards({ instances, autoscale }, max_flows) {
  if (instances.map(({ id }) => id).join() !== [...berths.keys()].join()) {
    const old = new Map(berths);
    const card = () => document.querySelector("#instance").content.firstElementChild.cloneNode(true);
    berths.clear();
    instances.forEach(({ id }) => berths.set(id, old.get(id) ?? { card: card(), slots: [] }));
    list.replaceChildren(...[...berths.values()].map(({ card }) => card));
    list.className = instances.length > MANY_INSTANCES ? "many" : "";
  }
  const most = (field) => Math.max(1, ...instances.map((instance) => instance[field]));
  const [flows, packets] = [most("flows"), most("packets_per_s")];
  for (const instance of instances) {
    const { card } = berths.get(instance.id);
    card.className = !instance.reachable || instance.cut_off ? "unreachable" : instance.slots > 0 ? "serving" : "spare";
    card.title = `${instance.address}, incarnation ${instance.incarnation}`;
    card.querySelector("h3").textContent = `${list.className ? "#" : "Instance "}${instance.id}`;
    const role = instance.cut_off ? "cut off" : card.className === "spare" && instance.cordoned && autoscale ? "cordoned" : card.className;
    card.querySelector(".role").textContent = role === "serving" ? `${count(instance.slots)} slots` : role;
    // Nobody knows what it carries.
    const known = (value) => (instance.reachable ? value : null);
    gauge(card.querySelector(".flows"), known(instance.flows), flows, " flows", instance.flows > 0.85 * max_flows);
    gauge(card.querySelector(".packets"), known(instance.packets_per_s), packets, " pkt/s", false);
    gauge(card.querySelector(".load"), known(Math.round(100 * instance.busy)), 100, "% busy", instance.busy > 0.9);
  }
}

function gauge({ children: [bar, label] }, value, most, unit, nearlyFull) {
  bar.classList.toggle("bad", nearlyFull);
  bar.firstChild.style.width = `${(100 * value) / most}%`;
  label.textContent = (value === null ? "–" : roughly(value)) + unit;
}

// Slots look alike, so those that leave are taken from the end of their berth, and join the end of the next.
function reseat(latest, now) {
  const departures = new Map();
  for (const [id, berth] of berths) {
    const leaving = berth.slots.filter((slot) => latest[slot] !== id);
    berth.slots = berth.slots.filter((slot) => latest[slot] === id);
    leaving.forEach((slot, n) => {
      const leftAt = now + DEPARTURES_MS * (1 - n / leaving.length);
      departures.set(slot, { from: id, seat: berth.slots.length + n, leftAt });
    });
  }
  const arrivals = [...latest.keys()].filter((slot) => latest[slot] !== owners[slot] && berths.has(latest[slot]));
  for (const slot of owners.length > 0 ? arrivals : []) {
    // An inherited slot comes from nowhere: its flows died with their owner.
    voyages.set(slot, (!calm.matches && departures.get(slot)) || { leftAt: now - CROSSING_MS });
  }
  arrivals.sort((a, b) => voyages.get(a)?.leftAt - voyages.get(b)?.leftAt);
  arrivals.forEach((slot) => berths.get(latest[slot]).slots.push(slot));
  owners = latest;

  const seats = Math.max(1, ...[...berths.values()].map(({ slots }) => slots.length));
  if (seats >= room.seats || now - room.neededAt > RESIZE_AFTER_MS) room = { seats, neededAt: now };
  if (arrivals.length > 0) room.neededAt = now;
}

// The size of a square, and where each berth and each of its seats is on the canvas.
function chart() {
  const origin = canvas.getBoundingClientRect();
  const boxes = new Map([...berths].map(([id, { card }]) => [id, card.querySelector(".berth").getBoundingClientRect()]));
  const [{ width, height } = origin] = boxes.values();
  let pitch = 16;
  while (pitch > 0.25 && Math.floor(width / pitch) * Math.floor(height / pitch) < room.seats) pitch -= pitch > 2 ? 1 : 0.25;
  const rows = Math.max(1, Math.floor(height / pitch));
  const seat = (id, n) => {
    const { left, top } = boxes.get(id);
    return [Math.round(left - origin.left) + Math.floor(n / rows) * pitch, Math.round(top - origin.top) + (n % rows) * pitch];
  };
  const middle = (id) => [boxes.get(id).left - origin.left + width / 2, boxes.get(id).top - origin.top + height / 2];
  return { size: pitch > 2 ? pitch - Math.ceil(pitch / 8) : pitch, seat, middle };
}

function draw(now) {
  const style = getComputedStyle(canvas);
  const [rest, moving, arrived] = ["--rest", "--moving", "--arrived"].map((name) => style.getPropertyValue(name));
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  const { size, seat, middle } = chart();
  const square = ([x, y], fillStyle, globalAlpha = 1, side = size) => Object.assign(pen, { fillStyle, globalAlpha }).fillRect(x, y, side, side);

  const atSea = [];
  for (const [id, { slots }] of berths) {
    slots.forEach((slot, n) => {
      const [voyage, to] = [voyages.get(slot), seat(id, n)];
      const age = voyage ? now - voyage.leftAt : Infinity;
      if (age < CROSSING_MS && berths.has(voyage.from)) {
        atSea.push(sail([seat(voyage.from, voyage.seat), to], [middle(voyage.from), middle(id)], Math.max(0, age / CROSSING_MS)));
        return;
      }
      square(to, inOpenMoves.has(slot) ? moving : rest);
      if (age < CROSSING_MS + GLOW_MS) square(to, arrived, 1 - (age - CROSSING_MS) / GLOW_MS);
    });
  }
  atSea.forEach(({ place, offshore }) => square(place, moving, 1, Math.max(size * (1 - offshore / 2), Math.min(size, 2))));
  voyages.forEach(({ leftAt }, slot) => now - leftAt > CROSSING_MS + GLOW_MS && voyages.delete(slot));
  canvas.dataset.atSea = atSea.length;
  frame = voyages.size > 0 ? requestAnimationFrame(draw) : 0;
}

const mix = ([x0, y0], [x1, y1], share) => [x0 + (x1 - x0) * share, y0 + (y1 - y0) * share];

// Offshore, all that go between two berths keep to one lane, so that the eye can follow it.
function sail(seats, berths, time) {
  const way = time * time * (3 - 2 * time);
  const offshore = Math.min(1, 1.5 * Math.sin(Math.PI * time));
  const [x, y] = mix(mix(...seats, way), mix(...berths, way), 0.9 * offshore);
  const arch = Math.min(50, Math.abs(berths[1][0] - berths[0][0]) / 10);
  return { place: [x, y - arch * Math.sin(Math.PI * way)], offshore };
}
