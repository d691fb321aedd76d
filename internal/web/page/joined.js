// What a finding is joined with, who joined them, and what it might be joined with.

import { html } from "./dom.js";
import { claimLink, mark, number, plural, quoted, resolvedMark, route, section, table, time } from "./parts.js";

/** @import { Child } from "./dom.js" */

/** @type {(findings: Finding[], kind: string) => Child} */
const subjects = (findings, kind) =>
  table(
    ["Count", "Subject", "Last seen"],
    findings.map((f) => ({
      key: f.id,
      cells: [
        number(f.count),
        [html("a", { href: route("finding", { id: f.id }) }, quoted(f.subject, 160)), resolvedMark(f)],
        f.last_at && time(f.last_at),
      ],
    })),
    kind,
  );

/** @param {Link[]} links */
const linkTable = (links) =>
  table(
    ["Link", "Subject", "Same as", "Said by"],
    links.map((link) => ({
      key: link.id,
      cells: [
        html("a", { href: route("finding", { id: link.id }) }, link.holds ? "holds" : "does not hold"),
        quoted(link.subject, 160),
        quoted(link.same_as ?? "", 160),
        link.by.map((by) => html("div", {}, by.origin, by.curator && mark("curator"), " ", claimLink(by.id))),
      ],
    })),
    "links",
  );

const whenLinksHold = "A link holds while agents on two nodes, or one curator, stand by it.";

/** @param {Explanation} e */
export function joining({ finding: f, group_too_large }) {
  if (f.same_as)
    return html(
      "p",
      { class: "notice", id: "link" },
      f.holds ? "This link holds." : "This link does not hold.",
      " ",
      whenLinksHold,
    );
  if (group_too_large)
    return html("p", { class: "notice", id: "joining" }, "It is not joined: links connect more than 256 subjects.");
  return (
    f.group &&
    html(
      "p",
      { class: "notice", id: "joining" },
      `${plural(f.group.findings, "finding")} are one bug, with a joined count of ${number(f.joined_count)}.`,
    )
  );
}

/** @param {Explanation} e */
export const grouping = (e) => [
  e.members && section("members", "Joined as one bug", "Oldest first.", subjects(e.members, "members")),
  e.links && section("links", "Links", whenLinksHold, linkTable(e.links)),
  e.alike &&
    section("alike", "Alike, but not joined", "These differ only in a line or a caller.", subjects(e.alike, "alike")),
];
