// The live list of findings, which is also the search's result.

import { api } from "./api.js";
import { html, svg } from "./dom.js";
import { findingView } from "./finding.js";
import { number, pager, quoted, route, statement, table } from "./parts.js";

/** @import { Child } from "./dom.js" */

const rows = 50;
const unfinished = "There were too many to look through, so higher counts may be missing here. Narrow the search.";

/**
 * Finds the findings with the highest counts. The API filters by count but does
 * not sort by it, so this looks for a threshold at which one page holds all that
 * could still change the list: it doubles until a page is whole, then bisects.
 * @type {(prefix: string, least: number) => Promise<{findings: Finding[], note: string}>}
 */
async function highest(prefix, least) {
  /** @type {Map<string, Finding>} */
  const seen = new Map();
  let needed = least; // no unseen finding with a lower count can change the list
  let whole = Infinity; // every finding from this count up has been seen
  for (let threshold = least; ; threshold = Math.min(2 * needed, Math.floor((needed + whole) / 2))) {
    const page = await api.findings({ prefix, min_count: threshold, limit: 2 * rows });
    for (const finding of page.findings) seen.set(finding.id, finding);
    const findings = [...seen.values()].sort((a, b) => b.count - a.count).slice(0, rows);
    if (!page.next) whole = threshold;
    else if (page.findings.length < rows) return { findings, note: unfinished };
    if (findings.length === rows) needed = (findings.at(-1)?.count ?? 0) + 1;
    if (whole <= needed) return { findings, note: seen.size > rows ? `These are the ${rows} highest.` : "" };
  }
}

/** A bar for the count over one for the messages, on one logarithmic scale. @type {(f: Finding, most: number) => Child} */
function bars(f, most) {
  /** @type {(n: number, kind: string) => Child} */
  const bar = (n, kind) =>
    svg("rect", { class: kind, height: 8, rx: 4, width: (160 * Math.log1p(n)) / Math.log1p(most) });
  return svg(
    "svg",
    { class: "bars", width: 160, height: 8, "aria-hidden": "true" },
    bar(f.claims, "all"),
    bar(f.count, "own"),
  );
}

/** @param {Finding[]} findings */
function findingTable(findings) {
  const most = Math.max(8, ...findings.map((f) => f.claims));
  return table(
    ["Count", "Messages", "Log scale", "Subject", "Says", "Cited"],
    findings.map((f) => [
      html("b", { class: f.count > 1 ? "count corroborated" : "count" }, number(f.count)),
      number(f.claims),
      bars(f, most),
      html("a", { href: route("finding", { id: f.id }) }, quoted(f.subject, 160)),
      statement(f),
      number(f.cited),
    ]),
    "findings",
  );
}

/** @type {(label: string, query: Record<string, string>, name: string, options: string[][]) => Child} */
const choice = (label, query, name, options) =>
  html(
    "nav",
    { class: "choice", "aria-label": label },
    html("span", {}, label),
    options.map(([value, text]) =>
      html(
        "a",
        {
          href: route("", { ...query, [name]: value, after: "" }),
          "aria-current": (query[name] ?? "") === value && "true",
        },
        text,
      ),
    ),
  );

/** The API lists the newest first or, in a search, by subject. @param {string} q */
const orders = (q) => [
  ["", "Highest count"],
  ["listed", q ? "Subject" : "Newest"],
];
const thresholds = [["", "Any"], ...["2", "3", "5", "10"].map((n) => [n, `${n}+`])];

/** @type {(query: Record<string, string>) => Promise<Child>} */
export async function findingsView(query) {
  const { q = "", min, order, after } = query;
  /** @type {FindingPage & {note?: string}} */
  const page = order
    ? await api.findings({ prefix: q, min_count: min, after, limit: rows })
    : await highest(q, Number(min ?? 0));
  // A subject may be a file's hash, which looks like a finding's id, so subjects are tried first.
  if (page.findings.length === 0 && !min && /^[0-9a-f]{64}$/i.test(q)) return findingView({ id: q.toLowerCase() });
  const advice = q ? " A search matches the start of a subject, and case matters." : "";
  const nothing = page.next || page.note ? "Nothing matches so far." : `No finding on this node matches.${advice}`;
  return [
    html(
      "div",
      { class: "title" },
      html("h1", {}, "Findings", q && [" on “", quoted(q, 60), "…”"]),
      choice("Order", query, "order", orders(q)),
      choice("Count", query, "min", thresholds),
    ),
    html(
      "p",
      { class: "muted" },
      html("b", {}, "Count"),
      " is how many agents observed it for themselves: escalate on that. ",
      html("b", {}, "Messages"),
      " is how often it was said, echoes included.",
    ),
    page.findings.length > 0
      ? findingTable(page.findings)
      : html("p", { class: "card empty" }, q || min || after ? nothing : "This node holds no findings yet."),
    page.note && html("p", { class: "muted" }, page.note, " The other order pages through all."),
    pager("", query, page.next),
  ];
}
