// One claim, with its lineage.

import { api } from "./api.js";
import { html } from "./dom.js";
import { verdicts } from "./finding.js";
import { lineageSection } from "./lineage.js";
import { claimLink, evidenceList, quoted, section, statement, time } from "./parts.js";

/** @import { Child } from "./dom.js" */

const verbs = { observe: "Observed", relay: "Relayed", derive: "Derived" };

/** @param {Claim} c */
function fields(c) {
  /** @type {[string, Child][]} */
  const all = [
    ["Id", html("span", { class: "id" }, c.id)],
    [
      "Source",
      c.kind === "relay" && c.source && [claimLink(c.source), ` by ${c.asserted_by}, ${time(c.observed_at ?? c.at)}`],
    ],
    ["Verdict", c.verdict && statement(c)],
    ["Body", c.body && html("pre", {}, quoted(c.body))],
    ["Evidence", evidenceList(c.evidence)],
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
    c.missing?.map((id) => [claimLink(id), " "]),
  );

/** @type {(query: Record<string, string>) => Promise<Child>} */
export async function claimView({ id = "" }) {
  const c = await api.claim(id);
  return [
    html("p", { class: "eyebrow" }, `${verbs[c.kind]} by ${c.agent}${c.revoked ? " (revoked)" : ""}, ${time(c.at)}`),
    html("h1", {}, quoted(c.subject)),
    c.finding && section("Its finding", "With any rivals on the same subject.", verdicts(await api.explain(c.finding))),
    c.status === "pending" ? waiting(c) : await lineageSection(id, ""),
    section("Claim", "", fields(c)),
  ];
}
