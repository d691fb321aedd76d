// Signs in, follows the address, and keeps the view and the node's state current.

import { api, Problem, session } from "./api.js";
import { claimView } from "./claim.js";
import { byID, html, show } from "./dom.js";
import { findingView } from "./finding.js";
import { findingsView } from "./findings.js";
import { centreLineage } from "./lineage.js";
import { number, plural, route, time, visible } from "./parts.js";

/** @import { Child } from "./dom.js" */

const views = new Map([
  ["#/finding", findingView],
  ["#/claim", claimView],
]);

// A view is read again after this many milliseconds; one that is slow to read, less often.
const interval = 2000;

const main = byID("main");
const search = /** @type {HTMLInputElement} */ (byID("search").firstElementChild);
const signIn = /** @type {HTMLFormElement} */ (byID("sign-in"));

let latest = 0; // numbers the refreshes, so that one overtaken by another shows nothing
let timer = 0;
let shown = ""; // the address whose view is in main

/** @param {Status} s */
function notices(s) {
  const level = s.synced_at ? ` Last level with its part: ${time(s.synced_at)}.` : "";
  return [
    s.state === "catching_up" &&
      html(
        "p",
        { class: "notice", id: "catching-up" },
        html("b", {}, "This node is catching up."),
        " What it holds may be old, so its counts may be wrong. ",
        !session.stale && html("button", { type: "button", id: "show-stale" }, "Show them anyway"),
      ),
    s.connected < s.roster &&
      html(
        "p",
        { class: "notice", id: "partial" },
        html("b", {}, `This node sees only part of the lab: ${number(s.connected)} of ${plural(s.roster, "node")}.`),
        ` Counts miss what only the rest knows.${level}`,
      ),
  ];
}

/** @param {Status} s */
function showStatus(s) {
  const pending = s.pending > 0 ? ` · ${number(s.pending)} pending` : "";
  const whole = s.state === "ready" && s.connected >= s.roster;
  show(
    byID("node"),
    html("b", { class: whole ? "whole" : "partial" }, s.node),
    ` ${number(s.connected)} of ${plural(s.roster, "node")} · ${plural(s.claims, "claim")}${pending}`,
  );
  show(byID("notices"), notices(s));
}

/** @param {string} refusal Why the last token was refused, if it was. */
function signOut(refusal) {
  session.token = shown = "";
  for (const part of [main, byID("node"), byID("notices")]) show(part);
  show(byID("refusal"), refusal);
  refresh();
}

/** @type {(address: string) => [string, Record<string, string>]} */
function parse(address) {
  const [path = "", ...query] = address.split("?");
  return [path, Object.fromEntries(new URLSearchParams(query.join("?")))];
}

/** @type {(address: string, view: Child) => void} */
function showView(address, view) {
  if (address === shown) return show(main, view);
  main.replaceChildren();
  show(main, view);
  shown = main.dataset.address = address;
  scrollTo(0, 0);
  centreLineage(main);
}

/** @type {(address: string, error: unknown) => void} */
function showFailure(address, error) {
  const status = error instanceof Problem ? error.status : 0;
  const cause = visible(error instanceof Error ? error.message : String(error));
  if (status === 401 || status === 403) return signOut(cause);
  if (status >= 400 && status < 500) return showView(address, html("p", { class: "card empty", id: "problem" }, cause));
  if (address !== shown) showView(address, false);
  show(byID("node"), html("b", { class: "partial" }, "no answer"));
  show(
    byID("notices"),
    html("p", { class: "notice", id: "unreachable" }, html("b", {}, cause), " Anything below is old. Trying again."),
  );
}

async function refresh() {
  const turn = ++latest;
  clearTimeout(timer);
  signIn.hidden = session.token !== "";
  byID("search").hidden = byID("sign-out").hidden = !signIn.hidden;
  if (!signIn.hidden) return;
  const started = performance.now();
  const address = location.hash || "#/";
  const [path, query] = parse(address);
  main.ariaBusy = String(address !== shown);
  try {
    const status = await api.status();
    if (turn !== latest) return;
    session.stale &&= status.state !== "ready";
    showStatus(status);
    const view = (status.state === "ready" || session.stale) && (await (views.get(path) ?? findingsView)(query));
    if (turn === latest) showView(address, view);
  } catch (error) {
    if (turn === latest) showFailure(address, error);
  }
  if (turn !== latest) return;
  main.ariaBusy = "false";
  const wait = Math.min(Math.max(interval, 10 * (performance.now() - started)), 15 * interval);
  timer = setTimeout(() => document.hidden || refresh(), wait);
}

function follow() {
  search.value = parse(location.hash)[1].q ?? "";
  refresh();
}

signIn.addEventListener("submit", (event) => {
  event.preventDefault();
  session.token = String(new FormData(signIn).get("token")).trim();
  signIn.reset();
  refresh();
});

byID("search").addEventListener("submit", (event) => {
  event.preventDefault();
  const q = search.value.trim();
  location.hash = /^[0-9a-f]{16}-[0-9a-f]{64}$/i.test(q) ? route("claim", { id: q.toLowerCase() }) : route("", { q });
});

byID("notices").addEventListener("click", (event) => {
  if (event.target !== byID("show-stale")) return;
  session.stale = true;
  refresh();
});

byID("sign-out").addEventListener("click", () => signOut(""));
document.addEventListener("visibilitychange", () => document.hidden || refresh());
addEventListener("hashchange", follow);
follow();
