// One finding: its rivals, its witnesses and its messages.

import { html } from "./dom.js";
import { grouping, joining } from "./joined.js";
import { lineageSection } from "./lineage.js";
import {
  account,
  asBug,
  claimLink,
  figure,
  folded,
  glossary,
  mark,
  marks,
  number,
  pager,
  plural,
  prose,
  quoted,
  resolvedMark,
  route,
  section,
  statement,
  subjectHeading,
  table,
  time,
} from "./parts.js";
import { suggestions } from "./similar.js";
import { regression, stillOpen, witnesses } from "./witnesses.js";

/** @import { Child } from "./dom.js" */

/** @type {(f: Finding, current: boolean, subject?: Child) => Child} */
function verdictCard(own, current, subject) {
  const f = asBug(own);
  return html(
    "a",
    { class: "card rival", href: route("finding", { id: f.id }), "aria-current": current && "true" },
    html("div", {}, subject, statement(f), resolvedMark(f)),
    html(
      "div",
      { class: "figures" },
      figure(f.count, f.group ? "joined count" : "count", true),
      figure(f.nodes, f.nodes === 1 ? "node" : "nodes"),
      f.methods > 0 && figure(f.methods, f.methods === 1 ? "method" : "methods"),
      figure(f.claims, f.claims === 1 ? "message" : "messages"),
      figure(f.cited, "cited"),
    ),
  );
}

const mostCards = 7;

/** A finding beside its rivals. @param {Explanation} e */
export function verdicts(e) {
  const all = [e.finding, ...e.rivals].sort((a, b) => b.joined_count - a.joined_count || a.id.localeCompare(b.id));
  const shown = all.filter((f, i) => i < mostCards || f === e.finding);
  return [
    html(
      "div",
      { class: "rivals" },
      shown.map((f) => verdictCard(f, f === e.finding)),
    ),
    shown.length < all.length &&
      html(
        "nav",
        { class: "pager" },
        html("a", { href: route("", { subject: e.finding.subject }) }, "More on this subject"),
      ),
    glossary(),
  ];
}

/** The other verdicts of a group that have no card yet, one for each. @param {Explanation} e */
function joinedRivals({ rivals, joined_rivals = [] }) {
  const shown = new Set(rivals.map((f) => f.group?.oldest));
  return joined_rivals.filter(({ group }) => !group || (!shown.has(group.oldest) && shown.add(group.oldest)));
}

/** Findings on other subjects. @type {(key: string, title: string, others?: Finding[], note?: string) => Child} */
const elsewhere = (key, title, others = [], note = "These count apart.") =>
  others.length > 0 &&
  section(
    key,
    title,
    note,
    folded(others, mostCards, "finding", (some) =>
      html(
        "div",
        { class: "rivals similar" },
        some.map((f) => verdictCard(f, false, html("div", {}, quoted(f.subject, 100)))),
      ),
    ),
  );

/**
 * A row for one claim, or for all the relays of one source. whole says that no other page has more.
 * @type {(key: string, group: Claim[], whole: boolean, fallen: Set<string>) => import("./parts.js").Row}
 */
function messageRow(key, group, whole, fallen) {
  const c = group.reduce((furthest, next) => ((next.hops ?? 0) >= (furthest.hops ?? 0) ? next : furthest));
  const agents = new Set(group.map((member) => member.agent)).size;
  const relays = whole ? plural(group.length, "relay") : `${plural(group.length, "relay")} on this page`;
  const counts = !["retract", "resolve"].includes(c.kind) && !c.withdrawn_by && !fallen.has(c.source ?? c.id);
  return {
    key,
    cells: [
      [
        html("span", { class: `kind ${c.kind}` }, group.length > 1 ? relays : c.kind),
        marks({ kind: c.kind, withdrawn_by: c.withdrawn_by, copied: c.reason === "copied" }),
        c.reason === "borrowed" && mark("borrowed"),
      ],
      agents > 1 ? plural(agents, "agent") : [c.agent, marks({ revoked: c.revoked })],
      c.kind === "relay" && `${c.asserted_by}, ${group.length > 1 ? "up to " : ""}${plural(c.hops ?? 1, "hop")} back`,
      time(c.at),
      counts && number(c.count ?? 0),
      claimLink(c.id),
    ],
  };
}

/** @type {(f: Finding, page: ClaimPage, query: Record<string, string>) => Child} */
function messages(f, page, query) {
  const whole = !page.next && !query.after;
  const groups = Map.groupBy(page.claims, (c) => (c.kind === "relay" ? `relays of ${c.source}` : c.id));
  const fallen = new Set(page.claims.filter((c) => c.reason && c.reason !== "borrowed").map((c) => c.id));
  const rows = [...groups].map(([key, group]) => messageRow(key, group, whole, fallen));
  return section(
    "messages",
    "Messages",
    [
      `${number(f.claims)} in all, with ${plural(f.relays, "relay")}. `,
      !whole && `This page has ${number(page.claims.length)} of them. `,
      "Open one to see its lineage.",
    ],
    table(["Kind", "By", "Heard from", "At", "Count", "Claim"], rows, "messages"),
    pager("finding", query, page.next),
  );
}

/** A joined finding goes by its group. @param {Explanation} e */
function resolution(e) {
  const { finding: f, resolve } = e;
  const { resolved_at, resolved_by, open_count } = asBug(f);
  const { since, before } = stillOpen(e);
  return (
    resolved_at &&
    html(
      "div",
      { class: open_count > 0 ? "notice" : "muted seen", id: "resolved" },
      `${f.group ? "The joined bug was resolved" : "Resolved"} by ${resolved_by}, ${time(resolved_at)}, `,
      since.count > 0 ? `but ${plural(since.count, "agent has", "agents have")} seen it since.` : "and not seen since.",
      before.count > 0 && ` That does not cover what ${plural(before.count, "agent")} saw before it.`,
      resolve && [" ", claimLink(resolve.id), resolve.body && html("div", {}, account(resolve.body))],
    )
  );
}

/** @param {Finding} f */
const sightings = ({ first_at, last_at }) =>
  first_at &&
  last_at &&
  html("p", { class: "muted seen" }, `First seen ${time(first_at)}, last seen ${time(last_at)}.`);

/** @param {Finding} f */
const copies = (f) =>
  f.copies > 0 &&
  html(
    "p",
    { class: "muted seen", id: "copies" },
    `${plural(f.copies, "agent has", "agents have")} only a copy of what another saw. Copies do not count.`,
  );

/** @param {Finding} f */
const grounds = (f) =>
  Boolean(f.cited_withdrawn || f.cited_unchecked) &&
  html(
    "p",
    { class: "notice", id: "grounds" },
    f.cited_withdrawn
      ? `Observers who have withdrawn what its derivations rest on: ${number(f.cited_withdrawn)} of the ${number(f.cited)} cited.`
      : "Too much lies beneath its derivations to tell here whether it still stands: open one of them.",
  );

/** @param {Explanation} e */
function eyebrow({ finding, rivals }) {
  if (finding.same_as) return "A link from";
  if (finding.group) return "A joined bug, here under";
  return rivals.length > 0 ? "Rival findings on" : "The only finding on";
}

/** @type {import("./main.js").View} */
export async function findingView(api, query) {
  const { id = "", after } = query;
  const e = await api.explain(id);
  const page = await api.claims({ finding: id, after, limit: 1000 });
  const f = e.finding;
  const widest = page.claims
    .filter((c) => c.kind === "derive")
    .sort((a, b) => (a.count ?? 0) - (b.count ?? 0))
    .at(-1);
  return [
    html("p", { class: "eyebrow" }, eyebrow(e)),
    subjectHeading(f.subject),
    sightings(asBug(f)),
    resolution(e),
    copies(asBug(f)),
    grounds(f),
    joining(e),
    verdicts(e),
    elsewhere("joined-rivals", "Other verdicts under joined subjects", joinedRivals(e)),
    elsewhere(
      "concerning",
      "Findings about it",
      e.concerning,
      e.concerning_partial || e.more ? "Such as tested patches. Some may be missing." : "Such as tested patches.",
    ),
    !f.verdict && f.body && html("div", { class: "card body" }, prose(f.body)),
    regression(e),
    witnesses(e),
    grouping(e),
    elsewhere("similar", "Other spellings", e.similar),
    !f.same_as && (await suggestions(f.id)),
    widest && (await lineageSection(api, widest.id, [claimLink(widest.id), " "])),
    messages(f, page, query),
  ];
}
