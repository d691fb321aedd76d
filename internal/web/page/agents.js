// What each of the lab's agents has published.

import { session } from "./api.js";
import { html } from "./dom.js";
import { heading, mark, marks, number, plural, table } from "./parts.js";

/** @param {number} n */
function size(n) {
  const power = Math.floor(Math.log2(Math.max(n, 1)) / 10);
  return power === 0 ? `${n} B` : `${(n / 1024 ** power).toFixed(1)} ${" KMGTPE"[power]}iB`;
}

/** @type {import("./main.js").View} */
export async function agentsView(api) {
  const { agents, recent_seconds, more } = await api.agents({ limit: 100 });
  const rows = agents.map((a) => ({
    key: a.name,
    cells: [
      [a.name, marks(a), a.read_only && mark("read-only"), a.curator && mark("curator")],
      a.node,
      number(a.recent_claims),
      size(a.recent_bytes),
      number(a.claims),
      size(a.bytes),
    ],
  }));
  return [
    heading("Agents"),
    html(
      "p",
      { class: "muted" },
      `Busiest first. Recent is about the last ${plural(Math.ceil(recent_seconds / 60), "minute")}.`,
      more && " Less busy agents are left out.",
    ),
    session.catchingUp &&
      html(
        "p",
        { class: "notice", id: "unfinished" },
        "These figures are this node's own, and may be too low until it has caught up.",
      ),
    table(["Agent", "Node", "Recent claims", "Recent bytes", "Claims", "Bytes"], rows, "agents"),
  ];
}
