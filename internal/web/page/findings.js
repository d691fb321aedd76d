// The live list of findings, which is also the search's result.

import { Problem, session } from "./api.js";
import { claimView } from "./claim.js";
import { html, svg } from "./dom.js";
import { findingView } from "./finding.js";
import {
  asBug,
  glossary,
  heading,
  mark,
  number,
  pager,
  plural,
  quoted,
  resolvedMark,
  route,
  statement,
  table,
  time,
} from "./parts.js";
import { byWords } from "./similar.js";

/** @import { Reading } from "./api.js" */
/** @import { Child } from "./dom.js" */

const rows = 50;

/** A bar for the count over one for the messages, on one logarithmic scale. @type {(count: number, messages: number, most: number) => Child} */
function bars(count, messages, most) {
  const width = 96;
  /** @type {(n: number, kind: string) => Child} */
  const bar = (n, kind) =>
    svg("rect", { class: kind, height: 8, rx: 4, width: (width * Math.log1p(n)) / Math.log1p(most) });
  return svg(
    "svg",
    { class: "bars", width, height: 8, "aria-hidden": "true" },
    bar(messages, "all"),
    bar(count, "own"),
  );
}

/** It leads with the number that the list is sorted and filtered by. @type {(findings: Finding[], open: boolean, joined: boolean) => Child} */
function findingTable(own, open, joined) {
  const findings = joined ? own.map(asBug) : own;
  const by = open ? "open_count" : "count";
  const most = Math.max(8, ...findings.map((f) => f.claims));
  return table(
    [open ? "Open" : "Count", "Nodes", "Messages", "Log scale", "Subject", "Says", "Last seen", "Cited"],
    findings.map((f) => ({
      key: f.id,
      cells: [
        [
          html("b", { class: f.open_count > 1 ? "count corroborated" : "count" }, number(f[by])),
          f[by] < f.count && html("span", { class: "muted" }, ` of ${number(f.count)}`),
          f.copies > 0 && html("span", { class: "muted" }, ` (${plural(f.copies, "copy", "copies")})`),
        ],
        [number(f.nodes), f.methods > 0 && html("span", { class: "muted" }, ` (${plural(f.methods, "method")})`)],
        number(f.claims),
        bars(f[by], f.claims, most),
        html("a", { href: route("finding", { id: f.id }) }, quoted(f.subject, 160)),
        [
          statement(f),
          resolvedMark(f),
          f.group && mark(`${number(f.group.findings)} joined: count ${number(f.joined_count)}`),
        ],
        f.last_at && time(f.last_at),
        number(f.cited) + (f.cited_withdrawn ? ` (${number(f.cited_withdrawn)} withdrawn)` : ""),
      ],
    })),
    "findings",
  );
}

const atLeast = [["", "Any"], ...["1", "2", "3", "5", "10"].map((n) => [n, `${n}+`])];
const orders = [
  ["", "Highest count"],
  ["listed", "Newest"],
];
const states = [
  ["", "Shown"],
  ["true", "Left out"],
];
const duplicates = [
  ["", "Apart"],
  ["true", "Joined"],
];
const ages = [
  ["", "Any time"],
  ["1", "Past hour"],
  ["24", "Past day"],
  ["168", "Past week"],
];

/** @type {(label: string, name: string, options: string[][], query: Record<string, string>) => Child} */
function choice(label, name, options, query) {
  const chosen = query[name] ?? "";
  const all = options.some(([value]) => value === chosen) ? options : [...options, [chosen, chosen]];
  return html(
    "label",
    {},
    label,
    html(
      "select",
      { name },
      all.map(([value, text]) => html("option", { value, selected: value === chosen && "" }, text)),
    ),
  );
}

/** @param {Record<string, string>} query */
const filters = (query) =>
  html(
    "form",
    { class: "filters", "aria-label": "Filters" },
    choice("Order", "order", orders, query),
    choice(query.open ? "Open" : "Count", "min", atLeast, query),
    choice("Nodes", "nodes", atLeast, query),
    choice("Methods", "methods", atLeast, query),
    choice("Last seen", "hours", ages, query),
    choice("Resolved", "open", states, query),
    choice("Duplicates", "joined", duplicates, query),
    html(
      "label",
      {},
      "Verdict",
      html("input", { name: "verdict", value: query.verdict ?? "", placeholder: "Any", autocomplete: "off" }),
    ),
  );

/** @type {(text: string | undefined, what: string) => number} */
function whole(text = "", what) {
  if (!/^\d{0,6}$/.test(text))
    throw new Problem(422, `${what} in this address must be a whole number under a million.`);
  return Number(text);
}

/**
 * With duplicates apart, the node goes by a finding's own resolves. But no more of it is open than of its group.
 * @type {(f: Finding, least: number) => Finding[]}
 */
function ifOpen(f, least) {
  if (!f.group?.resolved_by) return [f];
  if (f.joined_open_count < Math.max(least, 1)) return [];
  return [{ ...f, open_count: Math.min(f.open_count, f.joined_open_count) }];
}

const mostCalls = 20;

/**
 * The node ends a page early when a filter has passed over many findings, so this asks for the rest.
 * @type {(api: Reading, query: import("./api.js").Query) => Promise<FindingPage>}
 */
async function fullPage(api, query) {
  /** @param {import("./api.js").Query} part */
  const read = async (part) => {
    const page = await api.findings({ ...query, ...part });
    return query.open
      ? { ...page, findings: page.findings.flatMap((f) => ifOpen(f, Number(query.min_count ?? 0))) }
      : page;
  };
  let page = await read({ limit: rows });
  for (let calls = 1; calls < mostCalls && page.next && page.findings.length < rows; calls++) {
    const rest = await read({ after: page.next, limit: rows - page.findings.length });
    page = { ...rest, findings: [...page.findings, ...rest.findings] };
  }
  if (query.open && query.sort && !query.joined) page.findings.sort((a, b) => b.open_count - a.open_count);
  return page;
}

/** Takes off what is pasted along with a search: any punctuation round an id, and quotes round words. @param {string} text */
const bare = (text) =>
  /^[^\p{L}\p{N}]*([0-9a-f]{16}-[0-9a-f]{1,64}|[0-9a-f]{64})[^\p{L}\p{N}]*$/iu.exec(text)?.[1] ??
  text.replace(/^[\s"'`“”‘’]+|[\s"'`“”‘’….,]+$/g, "");

/** Writes microseconds as RFC 3339. @param {bigint} clock */
const timeOf = (clock) =>
  new Date(Number(clock / 1000n)).toISOString().replace("Z", `${String(clock % 1000n).padStart(3, "0")}Z`);

/** A node that is catching up lists no ids, but has a peer list claims. @type {(api: Reading, hex: string) => Promise<string[]>} */
async function idsAtClock(api, hex) {
  const clock = BigInt(`0x${hex}`);
  const page = await api.claims({ since: timeOf(clock), until: timeOf(clock + 1n), limit: 1000 });
  if (page.next) throw new Problem(409, "Until this node has caught up, it needs the whole of that id.");
  return page.claims.map((c) => c.id);
}

/** Finds the one claim whose id starts with text. @type {(api: Reading, text: string) => Promise<string | undefined>} */
async function claimNamed(api, text) {
  const length = 81;
  if (!/^[0-9a-f]{16}-[0-9a-f]{0,64}$/.test(text)) return undefined;
  if (text.length === length) return text;
  const ids = await api.ids({ after: text.padEnd(length, "0"), limit: 2 }).then(
    (page) => page.ids,
    (/** @type {Problem} */ error) =>
      error.status === 503 ? idsAtClock(api, text.slice(0, 16)) : Promise.reject(error),
  );
  const matches = ids.filter((id) => id.startsWith(text));
  if (matches.length > 1) throw new Problem(409, "Several claims have an id that starts like that. Give more of it.");
  // The node refuses any id with this clock as expired, if it is from before the horizon.
  if (matches.length === 0)
    await api.claim(text.padEnd(length, "0")).catch((/** @type {Problem} */ error) => {
      if (error.status === 410) throw new Problem(410, "That claim is older than what this node keeps.");
    });
  return matches[0];
}

/** @type {import("./main.js").View} */
export async function findingsView(api, query) {
  const { subject, verdict, order, after } = query;
  const q = bare(query.q ?? "");
  const claim = await claimNamed(api, q.toLowerCase());
  if (claim) return claimView(api, { id: claim });
  const hours = whole(query.hours, "The number of hours");
  const narrowed = {
    subject,
    verdict,
    min_count: whole(query.min, "The least count"),
    min_nodes: whole(query.nodes, "The least number of nodes"),
    min_methods: whole(query.methods, "The least number of methods"),
    since: hours > 0 && new Date(Math.max(Date.now() - session.clockAhead - hours * 3_600_000, 0)).toISOString(),
    open: query.open && "true",
    joined: query.joined && "true",
    after,
  };
  const page = await fullPage(api, { q, ...narrowed, sort: !order && "count" });
  const filtered = Object.values(narrowed).some(Boolean);
  if (/^[0-9a-f]{64}$/i.test(q)) {
    // A subject may be a file's hash, which looks like a finding's id, so subjects are tried first.
    const { findings } = filtered ? await fullPage(api, { q }) : page;
    if (findings.every((f) => f.id === q.toLowerCase())) return findingView(api, { id: q.toLowerCase() });
  }
  const nothing = page.next ? "Nothing matches so far." : "No finding on this node matches.";
  return [
    html(
      "div",
      { class: "title" },
      heading("Findings", (subject || q) && [subject ? " on “" : " with “", quoted(subject || q, 60), "”"]),
      filters(query),
    ),
    glossary(Boolean(query.open)),
    page.findings.length > 0
      ? findingTable(page.findings, Boolean(query.open), Boolean(query.joined))
      : html("p", { class: "card empty" }, q || filtered || page.next ? nothing : "This node holds no findings yet."),
    q && page.findings.length === 0 && !filtered && (await byWords(q)),
    pager("", query, page.next),
  ];
}
