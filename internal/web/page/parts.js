// Small pieces that several views show.

import { queryString } from "./api.js";
import { html } from "./dom.js";

/** @import { Child } from "./dom.js" */

/** @type {(view: "" | "finding" | "claim", query: import("./api.js").Query) => string} */
export const route = (view, query) => `#/${view}${queryString(query)}`;

/** @param {number} n */
export const number = (n) => n.toLocaleString("en");

/** @type {(n: number, one: string, many?: string) => string} */
export const plural = (n, one, many = `${one}s`) => `${number(n)} ${n === 1 ? one : many}`;

/** @param {string} at RFC 3339. */
export const time = (at) => `${new Date(at).toISOString().slice(0, 19).replace("T", " ")} UTC`;

/**
 * Spells out the controls with which an agent's text could hide or reorder itself.
 * @param {string} text
 */
export const visible = (text) =>
  text.replace(
    /(?![\t\n\r])[\p{Cc}\p{Bidi_Control}\u200b\ufeff]/gu,
    (c) => `\\u${c.charCodeAt(0).toString(16).padStart(4, "0")}`,
  );

/** @type {(text: string, limit: number) => string} */
export function clip(text, limit) {
  const letters = [...visible(text.slice(0, 4 * limit))];
  return letters.length > limit ? `${letters.slice(0, limit - 1).join("")}…` : letters.join("");
}

/** An agent's text, isolated from the direction of what is around it. @type {(text: string, limit?: number) => Child} */
export const quoted = (text, limit) => html("bdi", {}, limit ? clip(text, limit) : visible(text));

/** What a finding or claim says of its subject. @param {{verdict: string, body: string}} s */
export const statement = (s) =>
  s.verdict
    ? html("span", { class: "verdict" }, quoted(s.verdict))
    : html("span", { class: "says" }, quoted(s.body, 140));

/** @type {(id: string) => Child} */
export const claimLink = (id) => html("a", { class: "id", href: route("claim", { id }), title: id }, id.slice(17, 27));

/** Evidence is never a link: it may well point at malware. @param {Evidence[]} evidence */
export const evidenceList = (evidence) =>
  evidence.length > 0 &&
  html(
    "ul",
    { class: "evidence" },
    evidence.map((e) => html("li", {}, e.uri && quoted(e.uri), e.sha256 && ` sha256:${e.sha256}`)),
  );

/** @type {(value: number, label: string, meaning: string, main?: boolean) => Child} */
export const figure = (value, label, meaning, main = false) =>
  html(
    "div",
    { class: main ? "figure main" : "figure", title: meaning },
    html("b", {}, number(value)),
    html("span", {}, label),
  );

/** @type {(headings: Child[], rows: Child[][], kind: string) => Child} */
export const table = (headings, rows, kind) =>
  html(
    "div",
    { class: "card scroll" },
    html(
      "table",
      { class: kind },
      html(
        "thead",
        {},
        html(
          "tr",
          {},
          headings.map((heading) => html("th", { scope: "col" }, heading)),
        ),
      ),
      html(
        "tbody",
        {},
        rows.map((row) =>
          html(
            "tr",
            {},
            row.map((cell) => html("td", {}, cell)),
          ),
        ),
      ),
    ),
  );

/** @type {(title: string, note: Child, ...content: Child[]) => Child} */
export const section = (title, note, ...content) =>
  html("section", {}, html("h2", {}, title, html("small", {}, note)), content);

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
    next && html("a", { href: route(view, { ...query, after: next }) }, "Next page"),
  );
