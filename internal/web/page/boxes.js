// What the boxes and lines of a lineage say, whether it is drawn or listed.

import { fateOf, number, plural } from "./parts.js";
import { oneLine } from "./text.js";

export const restLabel = "more claims, not drawn";

/** @param {LineageNode} n */
export const isCounted = (n) => n.kind === "observe" && !n.revoked;

/** Whether an observation is a copy, or has the run of another origin's. @param {LineageNode[]} nodes */
export function repeatRuns(nodes) {
  const reports = nodes.filter((n) => n.run && isCounted(n));
  return reports.some((n) => n.copied || reports.some((other) => other.run === n.run && other.agent !== n.agent));
}

const leastGroup = 3;

/**
 * Makes one box of an origin's observations where the same claims rest on them all,
 * so that a hundred by one origin do not push another out of sight.
 * @type {(lineage: Lineage) => Lineage}
 */
export function fold(lineage) {
  const above = Map.groupBy(lineage.links, (l) => l.from);
  const groups = Map.groupBy(lineage.nodes, (n) =>
    n.kind === "observe" ? JSON.stringify([n.agent, fateOf(n), above.get(n.id)?.map((l) => l.to)]) : n.id,
  );
  const large = [...groups.values()].filter((group) => group.length >= leastGroup);
  const folded = new Set(large.flatMap((group) => group.slice(1).map((n) => n.id)));
  return {
    ...lineage,
    nodes: lineage.nodes.filter((n) => !folded.has(n.id)).map((n) => ({ ...n, group: large.find((g) => g[0] === n) })),
    links: lineage.links.filter((l) => !folded.has(l.from)),
  };
}

/** @param {LineageNode} n */
export function boxLines(n) {
  const all = n.group ?? [n];
  /** @type {(field: "subject" | "summary", noun: string) => string} */
  const common = (field, noun) => {
    const different = new Set(all.map((member) => member[field])).size;
    return different > 1 ? plural(different, noun) : n[field];
  };
  const kind = n.group ? plural(all.length, "observation") : n.kind;
  return {
    kind: [kind, ...fateOf(n)].join(", "),
    count: n.kind === "observe" ? "" : `count ${number(n.count)}`,
    subject: common("subject", "subject"),
    summary: oneLine(common("summary", "statement")) || (n.withheld ? "(withheld)" : ""),
  };
}

/** @param {LineageLink} l */
export function linkLabel(l) {
  const steps = [l.relays > 0 && plural(l.relays, "relay"), l.derives > 0 && plural(l.derives, "derivation")];
  const run = steps.filter(Boolean).join(", ");
  return l.paths > 1 ? `${number(l.paths)} paths, up to ${run} long` : run;
}
