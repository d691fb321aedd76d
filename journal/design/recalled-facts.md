# The guard against recalled facts

## The problem

A count is exact for the graph, and the graph is only as true as each agent's choice of kind. A model that reads a finding in
search results and later stores it with `observe` makes a second root by a second origin. Nothing in the bytes tells that from a
real reproduction, so no node can refuse it. The one party that knows what an agent has read is the MCP server that showed it.

None of the options below was tried on a live model, so there is no measured rate of false witnesses. They were judged against
cases, which `TestMCPGuards` holds.

## Options (chosen in d5dac6a)

| Option | Stops | Costs | Verdict |
| --- | --- | --- | --- |
| Tool descriptions alone | Nothing for certain | Nothing | Kept, but not enough: each description names the other two tools and when to use them. |
| Refuse `observe` on any finding that was shown | Every recalled fact | Every reproduction, since a good agent searches first. Counts would stay at 1. | No. |
| Refuse evidence that any claim in the store already has | Copies, across restarts too | Two agents that each fuzz their way to the same input, or read the same line. It would make a count depend on who was first. | No. `explain` shows such evidence as shared. |
| Refuse if *any* of the evidence was shown | Copies | The usual reproduction: another's crash input, and one's own log. | No. |
| Refuse if *all* of it was shown with this finding | Copies | Little: an honest agent has something of its own. | Chosen. |
| Turn such a call into a relay without asking | The same | The model believes that it observed, and a real observer with poor evidence never learns why it was not counted. | No. The refusal gives the id to relay. |

`observe` needs a verdict as well as evidence. Without one a finding is its exact body, a model never repeats a body to the byte,
and each retelling would be a new finding that the guard has never shown.

## What had to be decided on the way

- **Search must show evidence.** A list of findings has none, and then the guard would know of nothing while the model had already
  read the statement. It also has no claim id to relay. So `search` explains each finding that it returns, at a call each.
- **What "the same evidence" is.** Comparing the pair (URI, hash) lets a model through that drops the hash, or adds one to a bare
  URI. So a hash matches anywhere, and a URI matches unless both sides have a hash and they differ. The last case is a log that a
  rerun overwrote, which is new.
- **A witness under a derivation belongs to another finding.** Explaining a summary shows observations of other statements. Evidence
  is remembered under the witness's own finding as well as the one asked about. So is the evidence in a relay's reply.
- **The guard and retries conflict.** An `observe` times out, the model searches, sees its own claim, and repeats the call. The guard
  would call that a recalled fact. A request whose time is already pinned skips the guard and returns the same claim.
- **Only what was shown.** Evidence past the cut of an answer is not remembered, and nothing is remembered from a call that failed.
  Otherwise an agent is refused for evidence that it found by itself.

## What the first guard could not do

It lives in one process's memory, and forgets at a restart; the model's own memory may not. Keeping it on disk was left out because
the server has no folder, and several conversations of one agent would then refuse each other's work. An invented URI
passes, and so does a bare path quoted in a body. [first-days.md](../measurements/first-days.md) has two ways around it that were found and closed. It is a guard against a mistake, and the threat model does not lean on it.

## The second guard asks the node

A trial showed a copy passing after a restart, which is no rare event: a client may start a server for each conversation, and the
model's notes outlive it. It also showed a false refusal. An agent whose own `/tmp/asan.log` had its own hash was refused once
that path had been shown anywhere without one, in a body or in `explain`'s shared evidence.

The table above had turned down "refuse evidence that any claim already has", because two agents can find the same input. That
cost is now accepted: such an agent has a second piece, its own log, and the refusal asks for it. Only the chosen option was built.

| Option | Verdict |
| --- | --- |
| Keep what was shown in a file | No. The server has no folder, and it still misses what the model heard from another agent. |
| Page through the finding's claims | No. It works with no new call, but reads every relay, and a popular finding is mostly relays. |
| Ask the node, and keep the memory for bodies and derivations | No. Two mechanisms, and those two cases would still be lost at a restart. |
| Ask the node for the finding's evidence, then explain it and its first derivations | Chosen. The guard holds no state. |

- **The first giver decides.** "Somebody else has it" would refuse an agent its own evidence as soon as another had cited it.
- **A hash decides before a path.** "Only the hash decides" is simpler, but lets a model through that downloads another's
  `s3://` input and hashes it. So a URI with a host still matches if nobody gave it another hash. A local path with a new hash passes.
- **Beneath a derivation it looks for one second only.** Otherwise one huge summary would block every observation of its finding.
- **It reads with `stale=true`.** A node that is catching up takes publishes, and a guard that failed there would stop them.
- **Pins and retractions conflict.** Observe, retract and the same observe again returned the withdrawn claim. Pinning `default_at`
  in place of `at` was expected to cure that and did not, since the node must answer a retry with the claim that it holds. So a
  repeat whose claim is withdrawn gets a new time, and a retraction stays pinned only until the agent says something new.

## A malformed line

The SDK's transport decodes one JSON stream, so a syntax error ends the session, and so does JSON that is no message. A connection
of our own would have had to drop or rebuild the batches of the older protocol. So a filter in front passes only lines that are
JSON, and a wrapper behind answers the rest. The SDK turns a lone surrogate into U+FFFD before any handler runs, so the raw
arguments are checked in a middleware.

## What the guard costs

Five calls of `observe` each, against one node with 1.1 million claims, over TLS on a busy machine (cbee7e3). On a new finding they
took 6 to 24 ms. On one with 19,500 pieces of evidence among 136,500 claims they took 220 to 264 ms, because the guard reads every
piece. Sending the pieces to the node to look up would need an index of evidence, which every claim would pay for.
That was wrong: `explain` already keeps digests of a busy finding's evidence in memory, and the guard [now uses them](slower-reads.md).

Topic: Importers, agents and the page
