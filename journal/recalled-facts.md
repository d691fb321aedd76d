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

## What it cannot do

It lives in one process's memory, and forgets at a restart; the model's own memory may not. Keeping it on disk was left out because
the server has no folder, and several conversations of one agent would then refuse each other's work. An invented URI
passes, and so does a bare path quoted in a body. [first-days.md](first-days.md) has two ways around it that were found and closed. It is a guard against a mistake, and the threat model does not lean on it.
