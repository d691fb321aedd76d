// One claim, with its lineage.

import { html } from "./dom.js";
import { verdicts } from "./finding.js";
import { lineageSection } from "./lineage.js";
import {
  claimLink,
  claimLinks,
  evidenceList,
  marks,
  prose,
  quoted,
  route,
  section,
  statement,
  subjectHeading,
  time,
  withheld,
} from "./parts.js";

/** @import { Child } from "./dom.js" */

const verbs = { observe: "Observed", relay: "Relayed", derive: "Derived", retract: "Retracted", resolve: "Resolved" };

/** @param {Claim} c */
function fields(c) {
  /** @type {[string, Child][]} */
  const all = [
    ["Id", html("span", { class: "id" }, c.id)],
    [
      "Source",
      c.kind === "relay" && c.source && [claimLink(c.source), ` by ${c.asserted_by}, ${time(c.observed_at ?? c.at)}`],
    ],
    ["Retracts", c.kind === "retract" && c.parents.map(claimLink)],
    ["About", claimLinks(c.about)],
    ["Same as", c.same_as && quoted(c.same_as)],
    ["Verdict", c.verdict && statement(c)],
    ["Body", c.withheld ? withheld() : c.body && prose(c.body)],
    ["Evidence", evidenceList(c.evidence)],
    ["Method", c.method && quoted(c.method)],
    ["Built", c.built_at && time(c.built_at)],
    ["Run", c.run && quoted(c.run)],
    ["Confidence", c.confidence?.toString()],
    ["Dropped", c.drop?.join(", ")],
  ];
  return html(
    "dl",
    { class: "card" },
    all.map(([name, value]) => value && [html("dt", {}, name), html("dd", {}, value)]),
  );
}

/** @param {Claim} c */
const waiting = (c) =>
  html(
    "p",
    { class: "notice" },
    "This claim is pending, so it has no count and is in no finding. It waits for: ",
    c.missing?.map((id) => [html("a", { class: "id whole", href: route("claim", { id }) }, id), " "]),
  );

const withdrawals = {
  retraction: "its agent retracted it",
  void: "the lab's authority voided it",
  roots: "the claims that it rests on were withdrawn",
};

/** Says why a claim adds nothing to its finding's count. @param {Claim} c */
const standing = (c) =>
  c.withdrawn_by
    ? html(
        "p",
        { class: "notice", id: "retracted" },
        `What this claim says has been withdrawn: ${withdrawals[c.withdrawn_by]}.`,
      )
    : c.why && html("p", { class: "notice", id: "why" }, `This claim does not count: ${c.why}.`);

/** @type {import("./main.js").View} */
export async function claimView(api, { id = "" }) {
  const c = await api.claim(id);
  const [finding, lineage] = await Promise.all([
    c.finding && api.explain(c.finding),
    c.status === "pending" ? waiting(c) : !["retract", "resolve"].includes(c.kind) && lineageSection(api, id, ""),
  ]);
  return [
    html("p", { class: "eyebrow" }, `${verbs[c.kind]} by ${c.agent}, ${time(c.at)}`, marks(c)),
    subjectHeading(c.subject || "A claim"),
    standing(c),
    finding && section("finding", "Its finding", "With any rivals on the same subject.", verdicts(finding)),
    lineage,
    section("claim", "Claim", "", fields(c)),
  ];
}
