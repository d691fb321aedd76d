// Draws a claim's lineage, with the claim at the top and its observations at the bottom.

import { boxLines, fold, isCounted, linkLabel, repeatRuns, restLabel } from "./boxes.js";
import { Graph, layout } from "./dagre/dagre.esm.js";
import { byID, html, svg } from "./dom.js";
import { outline } from "./outline.js";
import { number, plural, route, section, time } from "./parts.js";
import { clip, oneLine, visible } from "./text.js";
import { withholdable } from "./withholding.js";

/** @import { Child } from "./dom.js" */
/** @import { Reading } from "./api.js" */
/** @typedef {{x: number, y: number}} Point */

const box = { width: 216, height: 82 };
const leastScale = 0.8; // a drawing that would have to shrink further to fit is given as a list
const restID = "rest"; // the node that stands for all that was cut off
const neutral = "#8a94a3";

/**
 * Gives each counted origin a colour of its own. Two observations by one origin
 * are not independent, so they share it.
 * @param {LineageNode[]} nodes
 */
function originColours(nodes) {
  const origins = new Set(nodes.filter(isCounted).map((n) => n.agent));
  const goldenAngle = 137.508;
  return new Map(
    [...origins]
      .sort()
      .map((origin, i) => [origin, `oklch(${i % 2 ? 68 : 58}% 0.17 ${(255 + i * goldenAngle) % 360})`]),
  );
}

/**
 * Finds the colours of the drawn origins at or beneath each node.
 * @type {(lineage: Lineage, colours: Map<string, string>) => Map<string, string[]>}
 */
function coloursBeneath(lineage, colours) {
  /** @type {Map<string, string[]>} */
  const beneath = new Map();
  for (const n of [...lineage.nodes, ...lineage.beyond].toReversed()) {
    const inherited = lineage.links.filter((l) => l.to === n.id).flatMap((l) => beneath.get(l.from) ?? []);
    beneath.set(n.id, isCounted(n) ? [colours.get(n.agent) ?? neutral] : [...new Set(inherited)]);
  }
  return beneath;
}

/** @param {Lineage} lineage */
function arrange(lineage) {
  const graph = new Graph().setGraph({ nodesep: 20, ranksep: 64, marginx: 16, marginy: 20 });
  for (const n of [...lineage.nodes, ...lineage.beyond]) graph.setNode(n.id, { ...box });
  for (const l of lineage.links) {
    const label = linkLabel(l);
    graph.setEdge(l.to, l.from, label ? { width: 20 + 6.6 * label.length, height: 22, labelpos: "c" } : {});
  }
  if (lineage.cut) graph.setNode(restID, { width: box.width, height: 36 });
  for (const n of lineage.nodes) if (n.cut) graph.setEdge(n.id, restID, {});
  for (const n of lineage.beyond) graph.setEdge(restID, n.id, {});
  layout(graph);
  return graph;
}

/**
 * A curve from the foot of one box, by dagre's inner points, to the head of another.
 * @type {(graph: Graph, upper: string, lower: string) => string}
 */
function curve(graph, upper, lower) {
  const [top, bottom] = [graph.node(upper), graph.node(lower)];
  /** @type {Point[]} */
  const points = [...graph.edge(upper, lower).points.slice(1, -1), { x: bottom.x, y: bottom.y - bottom.height / 2 }];
  let from = { x: top.x, y: top.y + top.height / 2 };
  let path = `M${from.x} ${from.y}`;
  for (const to of points) {
    const middle = (from.y + to.y) / 2;
    path += `C${from.x} ${middle} ${to.x} ${middle} ${to.x} ${to.y}`;
    from = to;
  }
  return path;
}

/** @type {(at: Point & {width: number, height: number}, attributes: import("./dom.js").Attributes, label: string) => Child} */
const pill = ({ x, y, width, height }, attributes, label) =>
  svg(
    "g",
    { class: "pill", transform: `translate(${x} ${y})` },
    svg("rect", { x: -width / 2, y: -height / 2, width, height, rx: height / 2, ...attributes }),
    svg("text", { y: 4 }, label),
  );

/** @type {(graph: Graph, link: LineageLink, colours: string[]) => {line: Child, label: Child}} */
function drawLink(graph, link, colours) {
  const stroke = colours.length === 1 ? colours[0] : neutral;
  const label = linkLabel(link);
  return {
    line: svg("path", { d: curve(graph, link.to, link.from), stroke, "stroke-width": 2 + 1.2 * Math.log2(link.paths) }),
    label: label && pill(graph.edge(link.to, link.from), { stroke }, label),
  };
}

/** @type {(graph: Graph, n: LineageNode, colours: string[]) => Child} */
function drawNode(graph, n, colours) {
  const { x, y } = graph.node(n.id);
  const colour = isCounted(n) ? colours[0] : undefined;
  const lines = boxLines(n);
  const dots = colour ? [] : colours.slice(0, 8);
  return svg(
    "a",
    {
      class: `node ${n.kind}`,
      href: route("claim", { id: n.id }),
      transform: `translate(${x - box.width / 2} ${y - box.height / 2})`,
    },
    svg(
      "title",
      withholdable,
      [`${n.kind} by ${n.agent}, ${time(n.at)}`, n.subject, oneLine(n.summary)].map(visible).join("\n"),
    ),
    svg("rect", { ...box, rx: 8, class: "ground" }),
    svg("rect", { ...box, rx: 8, class: colour ? "root" : "frame", stroke: colour, fill: colour }),
    svg(
      "svg",
      { x: 12, width: box.width - 22, height: box.height },
      svg("text", { y: 18, class: "small" }, lines.kind),
      svg("text", { x: box.width - 24, y: 18, class: "small end" }, lines.count),
      svg("text", { y: 37, class: "agent" }, clip(n.agent, 22)),
      svg("text", { y: 55, class: "subject" }, clip(lines.subject, 28)),
      svg("text", { y: 72, class: "summary", ...withholdable }, clip(lines.summary, 28)),
    ),
    dots.map((fill, i) => svg("circle", { cx: box.width - 14 - 10 * i, cy: box.height, r: 4.5, fill })),
  );
}

/** @type {(graph: Graph, lineage: Lineage) => Child} */
const drawRest = (graph, lineage) => [
  graph
    .edges()
    .filter(({ v, w }) => v === restID || w === restID)
    .map(({ v, w }) => svg("path", { class: "unseen", d: curve(graph, v, w), stroke: neutral })),
  lineage.cut && pill(graph.node(restID), { class: "unseen", stroke: neutral }, restLabel),
];

/**
 * Returns false if the drawing cannot be read at the width that there is.
 * @type {(lineage: Lineage, beneath: Map<string, string[]>, room: number) => Child}
 */
function draw(lineage, beneath, room) {
  const graph = arrange(lineage);
  const { width, height } = graph.graph();
  if (width * leastScale > room) return false;
  const links = lineage.links.map((link) => drawLink(graph, link, beneath.get(link.from) ?? []));
  return svg(
    "svg",
    { width, height, viewBox: `0 0 ${width} ${height}`, role: "group", "aria-label": "Lineage" },
    drawRest(graph, lineage),
    links.map((link) => link.line),
    links.map((link) => link.label),
    [...lineage.nodes, ...lineage.beyond].map((n) => drawNode(graph, n, beneath.get(n.id) ?? [])),
  );
}

/** @param {Map<string, string>} colours */
const legend = (colours) =>
  html(
    "ul",
    { class: "legend" },
    [...colours].map(([origin, fill]) =>
      html("li", {}, svg("svg", { width: 10, height: 10 }, svg("circle", { cx: 5, cy: 5, r: 5, fill })), origin),
    ),
  );

/** @type {(api: Reading, id: string, which: Child) => Promise<Child>} */
export async function lineageSection(api, id, which) {
  const whole = await api.lineage(id);
  const [lineage, nodes] = [fold(whole), [...whole.nodes, ...whole.beyond]];
  const copies = repeatRuns(nodes);
  // Once a run's first report is withdrawn, its copy is no longer called one.
  const unsure = lineage.cut || nodes.some((n) => n.run && n.withdrawn_by);
  const colours = originColours(nodes);
  const picture =
    draw(lineage, coloursBeneath(lineage, colours), byID("main").clientWidth) || outline(lineage, colours);
  return section(
    "lineage",
    "Lineage",
    [
      which,
      `This claim rests on ${plural(lineage.count, copies || unsure ? "origin" : "independent origin")}.`,
      copies &&
        (lineage.count === 1
          ? " That has only a copy of what somebody else saw, which does not count in a finding."
          : " Some of them reported the same run as another agent, or have only a copy, which does not count in a finding."),
      lineage.standing < lineage.count &&
        ` ${number(lineage.count - lineage.standing)} of them withdrew what it rests on.`,
    ],
    lineage.cut &&
      html(
        "p",
        { class: "notice cut" },
        `Too large to draw whole: these are its newest claims, and ${number(colours.size)} of its origins. `,
        "The count covers all of it. Open a claim to go deeper.",
      ),
    html("div", { class: "card" }, legend(colours), html("div", { class: "lineage" }, picture)),
  );
}
