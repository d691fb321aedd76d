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

/** A finding beside its rivals. @param {Explanation} e */
export function verdicts(e) {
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

/** A row for one claim, or for all the relays of one source. @param {Claim[]} group */
function messageRow(group) {
  const c = group.reduce((furthest, next) => ((next.hops ?? 0) >= (furthest.hops ?? 0) ? next : furthest));
  const agents = new Set(group.map((member) => member.agent)).size;
  return [
    html("span", { class: `kind ${c.kind}` }, group.length > 1 ? plural(group.length, "relay") : c.kind),
    agents > 1 ? plural(agents, "agent") : [c.agent, c.revoked && " (revoked)"],
    c.kind === "relay" && `${c.asserted_by}, ${group.length > 1 ? "up to " : ""}${plural(c.hops ?? 1, "hop")} back`,
    time(c.at),
    number(c.count ?? 0),
    claimLink(c.id),
  ];
}

/** @param {Claim[]} claims */
function messageTable(claims) {
  const groups = Map.groupBy(claims, (c) => (c.kind === "relay" ? `relays of ${c.source}` : c.id));
  return table(["Kind", "By", "Heard from", "At", "Count", "Claim"], [...groups.values()].map(messageRow), "messages");
}

/** @type {(query: Record<string, string>) => Promise<Child>} */
export async function findingView(query) {
  const { id = "", after } = query;
  const [e, page] = await Promise.all([api.explain(id), api.claims({ finding: id, after, limit: 1000 })]);
  const widest = page.claims
    .filter((c) => c.kind === "derive")
    .sort((a, b) => (a.count ?? 0) - (b.count ?? 0))
    .at(-1);
  return [
    html("p", { class: "eyebrow" }, e.rivals.length > 0 ? "Rival findings on" : "The only finding on"),
    html("h1", {}, quoted(e.finding.subject)),
    verdicts(e),
    !e.finding.verdict && html("pre", { class: "card" }, quoted(e.finding.body)),
    witnesses(e),
    widest && (await lineageSection(widest.id, [claimLink(widest.id), " "])),
    section(
      "Messages",
      [
        page.next || after ? `${number(page.claims.length)} of ${number(e.finding.claims)}. ` : "",
        "Open one to see its lineage.",
      ],
      messageTable(page.claims),
      pager("finding", query, page.next),
    ),
  ];
}
