// One finding: its rivals, its witnesses and its messages.

import { api } from "./api.js";
import { html } from "./dom.js";
import { lineageSection } from "./lineage.js";
import {
  claimLink,
  evidenceList,
  figure,
  number,
  pager,
  plural,
  quoted,
  route,
  section,
  statement,
  table,
  time,
} from "./parts.js";

/** @import { Child } from "./dom.js" */

/** @type {(f: Finding, current: boolean) => Child} */
const verdictCard = (f, current) =>
  html(
    "a",
    { class: "card rival", href: route("finding", { id: f.id }), "aria-current": current && "true" },
    html("div", {}, statement(f)),
    html(
      "div",
      { class: "figures" },
      figure(f.count, "count", "Agents that observed this very statement", true),
      figure(f.claims, f.claims === 1 ? "message" : "messages", "Times it was said, echoes included"),
      figure(f.cited, "cited", "Origins at or beneath any of its claims"),
    ),
  );

/** @param {Explanation} e */
function verdicts(e) {
  const all = [e.finding, ...e.rivals].sort((a, b) => b.count - a.count || a.id.localeCompare(b.id));
  const shown = all.filter((f, i) => i < 7 || f === e.finding);
  return [
    html(
      "div",
      { class: "rivals" },
      shown.map((f) => verdictCard(f, f === e.finding)),
    ),
    shown.length < all.length &&
      html("nav", { class: "pager" }, html("a", { href: route("", { q: e.finding.subject }) }, "More on this subject")),
  ];
}

/** @param {Explanation} e */
function witnesses(e) {
  const { count, claims } = e.finding;
  const note = `${number(e.echoes)} of ${plural(claims, "message")} added no origin.`;
  const rows = e.witnesses.map((w) => [
    w.origin,
    time(w.at),
    [quoted(w.body, 300), evidenceList(w.evidence)],
    claimLink(w.id),
  ]);
  return section(
    `Why the count is ${number(count)}`,
    rows.length < count ? `${note} These are ${number(rows.length)} of the witnesses.` : note,
    e.shared_evidence
      .slice(0, 5)
      .map((shared) =>
        html(
          "div",
          { class: "notice shared" },
          `${plural(shared.origins.length, "witness", "witnesses")} gave the same evidence, so they may not be independent: `,
          quoted(shared.origins.join(", "), 200),
          evidenceList([shared]),
        ),
      ),
    rows.length > 0
      ? table(["Witness", "Observed", "Account and evidence", "Claim"], rows, "witnesses")
      : html("p", { class: "card empty" }, "No unrevoked agent has observed this statement for itself."),
  );
}

/** @param {Claim} c */
const messageRow = (c) => [
  html("span", { class: `kind ${c.kind}` }, c.kind),
  [c.agent, c.revoked && " (revoked)"],
  c.kind === "relay" && `${c.asserted_by}, ${plural(c.hops ?? 1, "hop")} back`,
  time(c.at),
  number(c.count ?? 0),
  claimLink(c.id),
];

/** @type {(query: Record<string, string>) => Promise<Child>} */
export async function findingView(query) {
  const { id = "", after } = query;
  const [e, page] = await Promise.all([api.explain(id), api.claims({ finding: id, after, limit: 25 })]);
  const widest = page.claims.toSorted((a, b) => (a.count ?? 0) - (b.count ?? 0)).at(-1);
  return [
    html("p", { class: "eyebrow" }, e.rivals.length > 0 ? "Rival findings on" : "The only finding on"),
    html("h1", {}, quoted(e.finding.subject)),
    verdicts(e),
    !e.finding.verdict && html("pre", { class: "card" }, quoted(e.finding.body)),
    witnesses(e),
    widest && widest.kind !== "observe" && (await lineageSection(widest.id, ["Of claim ", claimLink(widest.id), ". "])),
    section(
      "Messages",
      "Open one to see its lineage.",
      table(["Kind", "Agent", "Heard from", "At", "Count", "Claim"], page.claims.map(messageRow), "messages"),
      pager("finding", query, page.next),
    ),
  ];
}
