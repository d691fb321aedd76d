// Says how far the view can be trusted: in the header, in banners that stay in sight, and in the footer.

import { session } from "./api.js";
import { byID, html, show } from "./dom.js";
import { number, plural, sentence, time } from "./parts.js";
import { visible } from "./text.js";

/**
 * @typedef {object} Health
 * @property {Status} [status] The latest that was read.
 * @property {string} [statusFailure] Why the last attempt to read it failed.
 * @property {string} [viewFailure] Likewise for the view.
 * @property {boolean} [slow] The view is overdue.
 * @property {string} [readAt] When the view in sight was read.
 * @property {number} [covered] The nodes that it covered.
 * @property {boolean} [unfolded] The reader of a small screen has asked for every banner.
 */

/** @type {(id: string, lead: string, ...rest: import("./dom.js").Child[]) => HTMLElement} */
const notice = (id, lead, ...rest) => html("p", { class: "notice", id, "data-key": id }, html("b", {}, lead), rest);

/** @param {Health} health */
function notices({ status, statusFailure, viewFailure, slow, readAt, covered = Infinity }) {
  const old = readAt ? ` Anything below is old: it was read at ${time(readAt)}.` : "";
  if (statusFailure) return [notice("unreachable", statusFailure, old, " Trying again.")];
  const connected = Math.min(status?.connected ?? 0, covered);
  return [
    viewFailure
      ? notice("unreachable", viewFailure, old, " Trying again.")
      : slow && notice("slow", "The node is slow to answer.", old),
    status?.state === "catching_up" &&
      notice(
        "catching-up",
        "This node is catching up",
        status.reason && `: ${status.reason}`,
        status.stand_in
          ? `. Meanwhile ${status.stand_in} answers for it.`
          : ". Its counts may be too high or too low. ",
        !session.stale && !status.stand_in && html("button", { type: "button", id: "show-stale" }, "Show them anyway"),
      ),
    status &&
      connected < status.roster &&
      notice(
        "partial",
        `This node sees only part of the lab: ${number(connected)} of ${plural(status.roster, "node")}.`,
        status.state === "ready" && " Counts may be too high or too low.",
        " ",
        html("a", { href: "#/nodes" }, "See which"),
      ),
    status?.warnings?.map((text, i) => notice(`warning-${i}`, "Warning: ", sentence(visible(text)))),
  ];
}

/** A small screen shows the first banner, which is the gravest, and this for the rest. @type {(more: number, unfolded?: boolean) => HTMLElement} */
const foldButton = (more, unfolded = false) =>
  html(
    "button",
    { type: "button", id: "more-notices", "aria-expanded": String(unfolded) },
    unfolded ? "Show fewer" : plural(more, "more warning"),
  );

/** @param {Status} s */
const about = (s) => [
  `Signed in as ${s.agent}`,
  s.read_only ? ", read-only. " : ", whose token can also publish: ask for a read-only one. ",
  s.synced_at && `Up to date with ${plural(s.connected, "node")} as of ${time(s.synced_at)}. `,
  s.horizon && html("span", { id: "horizon" }, `Claims from before ${time(s.horizon)} may have expired.`),
];

/** @param {Health} health Empty when nobody is signed in. */
export function showHealth(health) {
  const banners = byID("notices");
  const all = notices(health).flat().filter(Boolean);
  show(banners, all, all.length > 1 && foldButton(all.length - 1, health.unfolded));
  const s = health.statusFailure ? undefined : health.status;
  show(
    byID("node"),
    health.statusFailure && html("b", { class: "partial" }, "no answer"),
    s && [
      html("b", { class: banners.hasChildNodes() ? "partial" : "whole" }, s.node),
      ` ${number(s.connected)} of ${plural(s.roster, "node")}`,
      s.catch_up?.task !== "rebuild" && ` · ${plural(s.claims, "claim")}`,
      s.pending > 0 && ` · ${number(s.pending)} pending`,
    ],
  );
  show(byID("footer"), s && about(s));
  // What takes the focus is scrolled clear of the banners.
  document.documentElement.style.scrollPaddingTop = `${banners.offsetHeight + 8}px`;
}
