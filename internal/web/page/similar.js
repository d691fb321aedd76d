// The findings that are like one finding, or like some words.

import { html } from "./dom.js";
import { mark, number, quoted, resolvedMark, route, section, statement, table } from "./parts.js";
import { withholdable } from "./withholding.js";

/** @import { Reading } from "./api.js" */
/** @import { Child } from "./dom.js" */

const [sure, worthSuggesting] = [0.7, 0.4];

/** @type {(title: string, note: string, matches: Match[]) => Child} */
const list = (title, note, matches) =>
  matches.length > 0 &&
  section(
    "matches",
    title,
    note,
    table(
      ["Score", "Subject", "Says", "Why", "Count"],
      matches.map((m) => ({
        key: m.id,
        cells: [
          [(Math.floor(m.score * 100) / 100).toFixed(2), m.score >= sure && mark("sure")],
          html("a", { href: route("finding", { id: m.id }) }, quoted(m.subject, 160)),
          [statement(m), resolvedMark(m)],
          html("span", withholdable, quoted(m.why, 160)),
          number(m.joined_count),
        ],
      })),
      "matches",
    ),
  );

/** These add to a view, so a failure does not spoil it. @type {(api: Reading, query: Record<string, string>) => Promise<Match[]>} */
const ask = async (api, query) => (await api.similar(query).catch(() => undefined))?.matches ?? [];

/** @type {(api: Reading, id: string) => Promise<Child>} */
export const suggestions = async (api, id) =>
  list(
    "May be the same bug",
    "These count apart until somebody joins them.",
    (await ask(api, { id })).filter((m) => m.score >= worthSuggesting),
  );

/** @type {(api: Reading, text: string) => Promise<Child>} */
export const byWords = async (api, text) =>
  list("With some of these words", "In a subject, a stack or a body.", await ask(api, { text }));
