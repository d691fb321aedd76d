// The findings that are like one finding, or like some words.

import { queryString, Reading, session } from "./api.js";
import { html } from "./dom.js";
import { mark, number, quoted, resolvedMark, route, section, statement, table } from "./parts.js";
import { withholdable } from "./withholding.js";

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

/** @typedef {Match[] | "slow" | "failed"} Answer */

/** Milliseconds for which a view waits for an answer. A later one is shown when the view is next read. */
const patience = 500;

/** The view's question, which outlives one reading of it. @type {{key: string, answer: Answer, asking?: Promise<void>, reading: Reading} | undefined} */
let question;

/** An answer quotes bodies, so none is kept for a reader who comes back. */
function forget() {
  question?.reading.abandon();
  question = undefined;
}
addEventListener("hashchange", forget);
document.addEventListener("visibilitychange", forget);

/** These only add to a view, so it does not wait long for them. @type {(query: Record<string, string>) => Promise<Answer>} */
async function ask(query) {
  const key = session.token + queryString(query);
  if (question?.key !== key) forget();
  question ??= { key, answer: "slow", reading: new Reading() };
  const mine = question;
  mine.asking ??= (async () => {
    const reply = await mine.reading.similar(query).catch(() => undefined);
    mine.answer = reply?.matches ?? "failed";
    delete mine.asking;
  })();
  await Promise.race([mine.asking, new Promise((done) => setTimeout(done, patience))]);
  return mine.answer;
}

const excuses = { slow: "Still looking…", failed: "The node could not look just now. Trying again." };

/** @type {(title: string, note: string, answer: Answer, least: number) => Child} */
function shown(title, note, answer, least) {
  if (typeof answer === "string") return section("matches", title, excuses[answer]);
  const matches = answer.filter((m) => m.score >= least);
  return list(title, note, matches);
}

/** @type {(id: string) => Promise<Child>} */
export const suggestions = async (id) =>
  shown("May be the same bug", "These count apart until somebody joins them.", await ask({ id }), worthSuggesting);

/** @type {(text: string) => Promise<Child>} */
export const byWords = async (text) =>
  shown("With some of these words", "In a subject, a stack or a body.", await ask({ text }), 0);
