// A dot for each recent move, in order, at the height of its pause. The scale is logarithmic.

import { count, goal, span } from "./words.js";

const [LEAST_US, MOST_US] = [30, 100_000];
const [LEFT, TOP, BOTTOM] = [48, 8, 20];
const LABEL_WIDTH = 60;

const chart = document.querySelector("#pauses");
let shown = "";

function mark(tag, attributes, text = "") {
  const made = document.createElementNS(chart.namespaceURI, tag);
  Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
  made.textContent = text;
  return chart.appendChild(made);
}

export function showPauses({ moves, operations }, promise_us) {
  const { width, height } = chart.getBoundingClientRect();
  const key = [width, moves.length, moves.at(-1)?.epoch].join();
  if (key === shown) return;
  shown = key;
  chart.replaceChildren();

  const floor = height - BOTTOM;
  const x = (n) => LEFT + ((width - LEFT) * n) / moves.length;
  const y = (us) => floor - ((floor - TOP) * Math.log(Math.min(Math.max(us, LEAST_US), MOST_US) / LEAST_US)) / Math.log(MOST_US / LEAST_US);
  for (const us of [100, 1000, 10_000, promise_us]) {
    const tone = us === promise_us ? "bad" : "";
    mark("line", { x1: LEFT, x2: width, y1: y(us), y2: y(us), class: tone });
    mark("text", { x: LEFT - 6, y: y(us) + 4, "text-anchor": "end", class: tone }, `${us / 1000} ms`);
  }

  // Later operations have first call on the room for labels.
  let free = Infinity;
  for (const operation of operations.toReversed()) {
    const first = moves.findIndex((move) => move.closed_unix_us >= operation.began_unix_us);
    if (first < 0 || x(first) + LABEL_WIDTH > free || operation.slots_moved + operation.aborted_moves === 0) continue;
    free = x(first);
    mark("line", { x1: free, x2: free, y1: TOP, y2: height - 2 });
    mark("text", { x: free + 4, y: height - 4 }, goal(operation.goal));
  }

  moves.forEach((move, n) => {
    const what = move.aborted ? `aborted: ${move.aborted}, ${span(move.held_us)}` : `${count(move.flows)} flows, ${span(move.held_us)}`;
    const dot = move.aborted
      ? mark("text", { x: x(n + 0.5), y: y(move.held_us), "text-anchor": "middle", class: "bad" }, "×")
      : move.held_us > 0 && mark("circle", { cx: x(n + 0.5), cy: y(move.held_us), r: 2.5 });
    if (dot) dot.append(mark("title", {}, `instance ${move.from} to ${move.to}, ${what}`));
  });

  const held = moves.map((move) => move.held_us).filter((us) => us > 0).sort((a, b) => a - b);
  const aborted = moves.filter((move) => move.aborted).length;
  const figures = held.length > 0 ? [`median ${span(held[held.length >> 1])}`, `longest ${span(held.at(-1))}`] : [];
  const parts = [`last ${moves.length} moves`, ...figures, ...(aborted > 0 ? [`${aborted} aborted (×)`] : [])];
  document.querySelector("#pauses-note").textContent = moves.length > 0 ? parts.join(" · ") : "no moves yet";
}
