// How each of the lab's nodes is, the unwell first.

import { html } from "./dom.js";
import { heading, mark, number, plural, sentence, table, time } from "./parts.js";
import { visible } from "./text.js";

/** @type {import("./main.js").View} */
export async function nodesView(api) {
  const roster = await api.roster();
  const nodes = roster.nodes.filter((n) => !n.ephemeral || n.health !== "silent");
  const empty = roster.nodes.length - nodes.length;
  const unwell = nodes.filter((n) => n.health !== "ok").length;
  const warned = nodes.filter((n) => n.warnings?.length).length;
  const rows = nodes.map((n) => ({
    key: n.name,
    cells: [
      n.ephemeral ? `${n.name} (ephemeral)` : n.name,
      n.health === "ok" ? "ok" : mark(n.health.replace("_", " ") + (n.why ? `: ${visible(n.why)}` : "")),
      n.health === "silent" ? (n.seen_at ? time(n.seen_at) : "not lately") : "",
      n.host,
      visible(n.version ?? ""),
      n.warnings?.map((text) => html("div", {}, sentence(visible(text)))),
    ],
  }));
  return [
    heading("Nodes"),
    html(
      "p",
      { class: "muted", id: "unwell" },
      unwell > 0 && `Unwell: ${number(unwell)} of ${plural(nodes.length, "node")}. `,
      warned > 0 && `With warnings: ${plural(warned, "node")}. `,
      unwell + warned === 0 && html("span", { class: "all-well" }, "Every node is well. "),
      empty > 0 && `Empty: ${plural(empty, "ephemeral slot")}. `,
      "This is as this node heard it, and can be 10 seconds behind.",
    ),
    table(["Node", "Health", "Last heard", "Host", "Version", "Warnings"], rows, "nodes"),
  ];
}
