// Lists a lineage that is too wide to draw, each claim above those that it rests on.

import { boxLines, isCounted, linkLabel, restLabel } from "./boxes.js";
import { html, svg } from "./dom.js";
import { quoted, route } from "./parts.js";
import { withholdable } from "./withholding.js";

/** @import { Child } from "./dom.js" */

/** @type {(n: LineageNode, colour: string | undefined, note: string) => Child} */
function box(n, colour, note) {
  const lines = boxLines(n);
  return html(
    "a",
    { class: `node ${n.kind}`, href: route("claim", { id: n.id }) },
    colour &&
      svg(
        "svg",
        { class: "edge" },
        svg("rect", { class: "root", width: "100%", height: "100%", stroke: colour, fill: colour }),
      ),
    note && html("span", { class: "pill" }, note),
    html("small", {}, [lines.kind, lines.count].filter(Boolean).join(" · ")),
    html("b", {}, n.agent),
    quoted(lines.subject, 80),
    html("span", { class: "summary", ...withholdable }, quoted(lines.summary, 80)),
  );
}

/** @type {(lineage: Lineage, colours: Map<string, string>) => Child} */
export function outline(lineage, colours) {
  const nodes = new Map(lineage.nodes.map((n) => [n.id, n]));
  const below = Map.groupBy(lineage.links, (l) => l.to);
  const listed = new Set();
  /** @type {(n: LineageNode | undefined, label?: string) => Child} */
  function item(n, label = "") {
    if (!n) return false;
    const again = listed.has(n.id);
    listed.add(n.id);
    const note = [label, again && "also above"].filter(Boolean).join(", ");
    const parents = again ? [] : (below.get(n.id) ?? []).map((l) => item(nodes.get(l.from), linkLabel(l)));
    if (n.cut && !again) parents.push(html("li", {}, html("span", { class: "pill unseen" }, restLabel)));
    const own = box(n, isCounted(n) ? colours.get(n.agent) : undefined, note);
    return html("li", { class: parents.length > 0 && "branch" }, own, parents.length > 0 && html("ul", {}, parents));
  }
  return html(
    "ul",
    { class: "outline", "aria-label": "Lineage" },
    item(lineage.nodes[0]),
    lineage.beyond.map((n) => item(n, "beneath what is not drawn")),
  );
}
