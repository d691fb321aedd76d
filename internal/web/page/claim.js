// One claim, with its lineage.

import { html } from "./dom.js";
import { verdicts } from "./finding.js";
import { lineageSection } from "./lineage.js";
import {
  claimLink,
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

const verbs = { observe: "Observed", relay: "Relayed", derive: "Derived", retract: "Retracted" };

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
    ["Verdict", c.verdict && statement(c)],
    ["Body", c.withheld ? withheld() : c.body && prose(c.body)],
    ["Evidence", evidenceList(c.evidence)],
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

/** @type {import("./main.js").View} */
export async function claimView(api, { id = "" }) {
  const c = await api.claim(id);
  const [finding, lineage] = await Promise.all([
    c.finding && api.explain(c.finding),
    c.status === "pending" ? waiting(c) : c.kind !== "retract" && lineageSection(api, id, ""),
  ]);
  return [
    html("p", { class: "eyebrow" }, `${verbs[c.kind]} by ${c.agent}, ${time(c.at)}`, marks(c)),
    subjectHeading(c.subject || "A claim"),
    c.retracted && html("p", { class: "notice", id: "retracted" }, "What this claim says has been withdrawn."),
    finding && section("finding", "Its finding", "With any rivals on the same subject.", verdicts(finding)),
    lineage,
    section("claim", "Claim", "", fields(c)),
  ];
}
