// Small pieces that several views show.

import { queryString } from "./api.js";
import { html } from "./dom.js";
import { clip, oneLine, visible } from "./text.js";
import { withholdable } from "./withholding.js";

/** @import { Child } from "./dom.js" */

/** @type {(view: "" | "finding" | "claim", query: import("./api.js").Query) => string} */
export const route = (view, query) => `#/${view}${queryString(query)}`;

export const number = new Intl.NumberFormat("en").format;

/** @type {(n: number, one: string, many?: string) => string} */
export const plural = (n, one, many = `${one}s`) => `${number(n)} ${n === 1 ? one : many}`;

/** @param {string} at RFC 3339. */
export const time = (at) => `${new Date(at).toISOString().slice(0, 19).replace("T", " ")} UTC`;

/** An agent's text on one line, isolated from the direction of what is around it. @type {(text: string, limit?: number) => Child} */
export const quoted = (text, limit) => html("bdi", {}, limit ? clip(text, limit) : visible(text));

/** An agent's text of any number of lines. @type {(text: string) => Child} */
export const prose = (text) =>
  html(
    "pre",
    withholdable,
    html(
      "bdi",
      {},
      text.split(/(\r?\n|\t)/).map((part, i) => (i % 2 ? part : visible(part))),
    ),
  );

/** The start of a body, as one paragraph. @type {(text: string, limit: number) => Child} */
const excerpt = (text, limit) => html("bdi", withholdable, clip(oneLine(text), limit));

const shortAccount = 300;

/** A whole body: any line of a stack trace may be the one that matters. @type {(text: string) => Child} */
export const account = (text) =>
  text.includes("\n") || text.length > shortAccount ? prose(text) : excerpt(text, Infinity);

/** A view's heading, which takes the focus and names the tab. @type {(...content: Child[]) => Child} */
export const heading = (...content) => html("h1", { tabindex: -1 }, content);

const longSubject = 100;

/** @type {(subject: string) => Child} */
export const subjectHeading = (subject) => [
  heading(quoted(subject, longSubject)),
  clip(subject, longSubject) !== visible(subject) &&
    html("details", {}, html("summary", {}, "The whole subject"), html("pre", { class: "card" }, quoted(subject))),
];

export const withheld = () => html("i", { class: "withheld" }, "Withheld by the lab's authority");

/** @type {(label: string) => Child} */
export const mark = (label) => [" ", html("span", { class: "mark" }, label)];

const withdrawals = { retraction: "retracted", void: "voided", roots: "roots withdrawn" };

/** @typedef {{kind?: Kind, revoked?: boolean | undefined, withdrawn_by?: Withdrawal | undefined, copied?: boolean | undefined}} Fate */

/** What keeps a claim from counting, in a word or two each. @type {(c: Fate) => string[]} */
export const fateOf = (c) =>
  [
    c.revoked && "revoked",
    c.withdrawn_by && (c.kind === "relay" ? "source " : "") + withdrawals[c.withdrawn_by],
    c.copied && "copy",
  ].filter((word) => typeof word === "string");

/** @param {Fate} c */
export const marks = (c) => fateOf(c).map(mark);

/** A finding with its group's numbers, if it has one. @type {(f: Finding) => Finding} */
export const asBug = (f) => ({
  ...f,
  ...f.group,
  count: f.joined_count,
  open_count: f.joined_open_count,
  copies: (f.group ?? f).copies ?? 0,
});

/** A sighting from before a resolve is open if that does not cover it, as in a finding that was joined later. @type {(at: string | undefined, f: Finding) => boolean} */
export const precedesResolve = (at, f) => Date.parse(at ?? "") < Date.parse(asBug(f).resolved_at ?? "");

/** A joined finding goes by its group. @param {Finding} f */
export function resolvedMark(f) {
  const { resolved_by, open_count, last_at } = asBug(f);
  if (!resolved_by) return false;
  if (open_count === 0) return [" ", html("span", { class: "mark resolved" }, "resolved")];
  const open = `${number(open_count)} open`;
  return mark(precedesResolve(last_at, f) ? `${open} from before its resolve` : `back: ${open}`);
}

/** @type {(text: string) => string} */
export const sentence = (text) => text.charAt(0).toUpperCase() + text.slice(1) + (text.endsWith(".") ? "" : ".");

/** What a finding or claim says of its subject. @param {{verdict: string, body: string, withheld?: boolean, same_as?: string}} s */
export function statement(s) {
  if (s.verdict) return html("span", { class: "verdict" }, quoted(s.verdict, 60));
  if (s.same_as) return html("span", { class: "says" }, "same as ", quoted(s.same_as, 140));
  return html("span", { class: "says" }, s.withheld ? withheld() : excerpt(s.body, 140));
}

/** It shows the start of the id, which is enough for the search box. @type {(id: string) => Child} */
export const claimLink = (id) => html("a", { class: "id", href: route("claim", { id }), title: id }, id.slice(0, 21));

/** @type {(id: string) => Child} */
const findingLink = (id) => html("a", { class: "id", href: route("finding", { id }), title: id }, id.slice(0, 21));

/** Links to claims, or to the findings that one is about. @type {(ids?: string[]) => Child} */
export const claimLinks = (ids) => ids?.map((id) => [id.includes("-") ? claimLink(id) : findingLink(id), " "]);

/** An attached file is shown by its name and size, with none of its bytes. @type {(uri: string) => Child} */
function place(uri) {
  const attached = /^(?:artifact:|data:application\/octet-stream;name=)(.*?);(?:size=(\d+)$|base64,([^=]*))/s.exec(uri);
  if (!attached) return quoted(uri);
  const [, name = "", size, bytes = ""] = attached;
  return ["attached: ", quoted(name), `, ${plural(Number(size ?? Math.floor((bytes.length * 3) / 4)), "byte")}`];
}

/** Evidence is never a link: it may well point at malware. @param {Evidence[]} evidence */
export const evidenceList = (evidence) =>
  evidence.length > 0 &&
  html(
    "ul",
    { class: "evidence", ...withholdable },
    evidence.map((e) =>
      html("li", {}, e.uri && place(e.uri), e.sha256 && ` sha256:${e.sha256}`, e.withheld && withheld()),
    ),
  );

/** @type {(value: number, label: string, main?: boolean) => Child} */
export const figure = (value, label, main = false) =>
  html("div", { class: main ? "figure main" : "figure" }, html("b", {}, number(value)), html("span", {}, label));

const terms = [
  ["Count", "is how many agents observed it for themselves and stand by it: escalate on that."],
  ["Nodes", "is on how many machines."],
  ["Messages", "is how often it was said, echoes included."],
  ["Cited", "is how many observers its claims rest on, whatever those observed."],
];

const openTerm = ["Open", "is the count, less those who have not seen it since it was resolved."];

export const glossary = (open = false) =>
  html(
    "p",
    { class: "muted glossary" },
    (open ? [openTerm, ...terms] : terms).map(([term, meaning]) => [html("b", {}, term), ` ${meaning} `]),
  );

/** Shows the first items, and folds the rest behind their number. @type {<T>(items: T[], n: number, noun: string, draw: (items: T[]) => Child) => Child} */
export const folded = (items, n, noun, draw) => [
  draw(items.slice(0, n)),
  items.length > n &&
    html("details", {}, html("summary", {}, plural(items.length - n, `more ${noun}`)), draw(items.slice(n))),
];

/** @typedef {{key: string, cells: Child[]}} Row A key names what the row is about, wherever it moves. */

/** @type {(headings: string[], rows: Row[], kind: string) => Child} */
export const table = (headings, rows, kind) =>
  html(
    "div",
    { class: "card", "data-key": kind },
    html(
      "table",
      { class: kind },
      html(
        "thead",
        {},
        html(
          "tr",
          {},
          headings.map((name) => html("th", { scope: "col" }, name)),
        ),
      ),
      html(
        "tbody",
        {},
        rows.map(({ key, cells }) =>
          html(
            "tr",
            { "data-key": key },
            cells.map((cell, i) => html("td", { "data-label": headings[i] }, cell)),
          ),
        ),
      ),
    ),
  );

/** @type {(key: string, title: string, note: Child, ...content: Child[]) => Child} */
export const section = (key, title, note, ...content) =>
  html("section", { "data-key": key }, html("h2", {}, title, " ", html("small", {}, note)), content);

/**
 * Links to the first and next pages of a list.
 * @param {"" | "finding"} view
 * @param {import("./api.js").Query} query
 * @param {string | undefined} next
 */
export const pager = (view, query, next) =>
  html(
    "nav",
    { class: "pager" },
    Boolean(query.after) && html("a", { href: route(view, { ...query, after: "" }) }, "First page"),
    next && html("a", { href: route(view, { ...query, after: next }), "data-key": "next" }, "Next page"),
  );
