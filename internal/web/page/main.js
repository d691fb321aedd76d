// Signs in, follows the address, and keeps the view and the node's status current, each at its own pace.

import { agentsView } from "./agents.js";
import { Problem, Reading, readStatus, session } from "./api.js";
import { claimView } from "./claim.js";
import { byID, html, show } from "./dom.js";
import { findingView } from "./finding.js";
import { findingsView } from "./findings.js";
import { nodesView } from "./nodes.js";
import { heading, route, sentence, time } from "./parts.js";
import { forget, hasArrived, isRefining, move, present, refine } from "./place.js";
import { showHealth } from "./status.js";
import { visible } from "./text.js";
import { conceal } from "./withholding.js";

/** @import { Child } from "./dom.js" */
/** @typedef {(api: Reading, query: Record<string, string>) => Promise<Child>} View */

const views = new Map([
  ["#/finding", findingView],
  ["#/claim", claimView],
  ["#/agents", agentsView],
  ["#/nodes", nodesView],
]);

// Milliseconds: the pause between two readings, and how long one may take before the page says so.
const interval = 2000;

const main = byID("main");
const search = /** @type {HTMLInputElement} */ (byID("search").firstElementChild);
const signIn = /** @type {HTMLFormElement} */ (byID("sign-in"));

/** @type {import("./status.js").Health} */
let health = {};
/** The token with which all that is in the page was read. */
let shownTo = "";
let reading = new Reading();
const timers = { view: 0, status: 0 };

/** @param {import("./status.js").Health} news */
function report(news) {
  health = { ...health, ...news };
  showHealth(health);
}

/** @returns {[string, Record<string, string>]} */
function address() {
  const [path = "", ...query] = location.hash.split("?");
  return [path, Object.fromEntries(new URLSearchParams(query.join("?")))];
}

/** What the API's fields are to a reader, for when it refuses one. @type {Record<string, string>} */
const fieldAdvice = {
  id: "The id in this address is not whole. A claim's is 16 hex digits, a dash and 64 more, and a finding's is 64.",
  after: "This node cannot go on from that place in the list. Start again from its first page.",
  q: "That search is too long, or has too many words.",
  subject: "That subject is too long.",
  verdict: "That verdict is too long.",
};

/** @param {unknown} error */
function causeOf(error) {
  if (error instanceof Problem && error.status === 422 && error.field)
    return fieldAdvice[error.field] ?? "This address asks for something that the node does not understand.";
  return sentence(visible(error instanceof Error ? error.message : String(error)).replace(/^\w+: /, ""));
}

/** @param {unknown} error */
const statusOf = (error) => (error instanceof Problem ? error.status : 0);

/** @type {(title: string, text: string) => Child} */
const apology = (title, text) => [
  heading(title),
  html("p", { class: "card empty", id: "problem" }, text, " ", html("a", { href: "#/" }, "All findings")),
];

/** @type {Record<number, string>} */
const refusalTitles = { 404: "Not found", 409: "Not clear", 410: "Expired", 422: "Not understood" };

/** @param {unknown} error */
function showFailure(error) {
  const title = refusalTitles[statusOf(error)];
  const catchingUp = error instanceof Problem && error.type === "urn:echomem:catching-up";
  const horizon = health.status?.horizon;
  // A finding's id has no time in it, so the node cannot tell one that has expired from one that never was.
  if (horizon && statusOf(error) === 404 && error instanceof Problem && error.path.startsWith("findings/")) {
    present(
      apology(
        "Expired, or not found",
        `This node holds no such finding. One whose claims were all from before ${time(horizon)} may have expired.`,
      ),
    );
    return report({ viewFailure: "", readAt: undefined });
  }
  if (title || catchingUp) {
    present(
      title
        ? apology(title, causeOf(error))
        : apology("Catching up", "Counts are hidden until this node has caught up."),
    );
    return report({ viewFailure: "", readAt: undefined });
  }
  if (!hasArrived()) {
    present(apology("Waiting for the node", "This will appear once the node answers."));
    report({ readAt: undefined });
  }
  report({ viewFailure: causeOf(error) });
}

async function refreshView() {
  reading.abandon();
  clearTimeout(timers.view);
  if (!session.token) return;
  const mine = new Reading();
  reading = mine;
  timers.view = setTimeout(() => report({ slow: true }), interval);
  const [path, query] = address();
  const { hash } = location;
  // An answer can come after the address has changed, and before the event that tells of it.
  const outdated = () => mine.abandoned || location.hash !== hash;
  const startedAt = new Date().toISOString();
  let hopeless = false;
  try {
    const view = await (views.get(path) ?? findingsView)(mine, query);
    if (outdated()) return;
    present(view);
    report({ viewFailure: "", readAt: startedAt });
  } catch (error) {
    if (outdated()) return;
    showFailure(error);
    hopeless = statusOf(error) === 422;
  }
  clearTimeout(timers.view);
  main.ariaBusy = "false";
  report({ slow: false, covered: hopeless ? Infinity : mine.connected });
  if (!hopeless) timers.view = setTimeout(() => document.hidden || refreshView(), interval);
}

async function refreshStatus() {
  const { token } = session;
  if (!token) return;
  const status = await readStatus(token).catch((/** @type {Error} */ error) => error);
  if (token !== session.token) return;
  if ([401, 403].includes(statusOf(status))) return setToken("", causeOf(status));
  if (status instanceof Error) report({ statusFailure: causeOf(status) });
  else {
    const catchingUp = status.state === "catching_up";
    const changed = session.catchingUp !== catchingUp || (!health.status && status.horizon); // either alters the view
    session.catchingUp = catchingUp;
    session.stale &&= status.state !== "ready";
    session.clockAhead = Date.now() - Date.parse(status.lab_time);
    report({ status, statusFailure: "" });
    if (changed) refreshView();
  }
  clearTimeout(timers.status);
  timers.status = setTimeout(() => document.hidden || refreshStatus(), interval);
}

function follow() {
  search.defaultValue = address()[1].q ?? "";
  if (!isRefining()) search.value = search.defaultValue;
  if (!session.token) return;
  const place = move(health.readAt);
  if (place) {
    present(place.view);
    report({ readAt: place.readAt });
  }
  main.ariaBusy = "true";
  refreshView();
}

/** @type {(token: string, refusal?: string) => void} */
function setToken(token, refusal = "") {
  session.token = token;
  shownTo = token;
  session.stale = false;
  reading.abandon();
  clearTimeout(timers.view);
  health = {};
  showHealth(health);
  forget();
  show(byID("refusal"), refusal);
  signIn.reset();
  signIn.hidden = token !== "";
  for (const id of ["search", "nodes", "agents", "sign-out", "main"]) byID(id).hidden = !token;
  if (!token) signIn.querySelector("input")?.focus();
  refreshStatus();
  follow();
}

signIn.addEventListener("submit", (event) => {
  event.preventDefault();
  const token = String(new FormData(signIn).get("token")).trim();
  show(byID("refusal"), "Asking the node…");
  readStatus(token).then(
    () => setToken(token),
    (error) => setToken("", causeOf(error)),
  );
});

byID("search").addEventListener("submit", (event) => {
  event.preventDefault();
  const [path, query] = address();
  const filters = views.has(path) ? {} : query;
  location.hash = route("", { ...filters, q: search.value.trim(), subject: "", after: "" });
});

/** @param {Event} event */
function applyFilters(event) {
  event.preventDefault();
  const form = main.querySelector("form");
  const chosen = [...new FormData(form ?? undefined)].map(([name, value]) => [name, String(value).trim()]);
  refine(route("", { ...address()[1], q: search.value.trim(), ...Object.fromEntries(chosen), after: "" }));
}
main.addEventListener("change", applyFilters);
main.addEventListener("submit", applyFilters);

byID("notices").addEventListener("click", (event) => {
  if (event.target === byID("more-notices")) report({ unfolded: !health.unfolded });
  if (event.target !== byID("show-stale")) return;
  session.stale = true;
  main.querySelector("h1")?.focus(); // the button is about to go
  refreshView();
});

byID("sign-out").addEventListener("click", () => setToken(""));
// A hidden tab reads nothing, and neither does a page that the browser keeps for Back.
document.addEventListener("visibilitychange", () => {
  // Back can bring out an earlier visit to the page, which did not see the reader sign out.
  if (session.token !== shownTo) return setToken(session.token);
  conceal(main);
  if (!document.hidden) Promise.all([refreshStatus(), refreshView()]);
});
addEventListener("hashchange", follow);
setToken(session.token);
