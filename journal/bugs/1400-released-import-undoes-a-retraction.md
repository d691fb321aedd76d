# 1400. The last release's import undoes a retraction

Found by a model that imported one log twice in 384 ways: with either program, before and after `upgrade finalize`, with and without `--run`, and with a retraction, a void, a resolve or nothing between.
Four went wrong, all alike. This version imports the log of a process that goes on after an error, at level 3 and with no `--run`. The claim is retracted or voided. The same agent imports the log with 1a5a7f9, and the count is 1 again.
Either program alone keeps it at 0, and so does the other order.

**Cause.** Since [1200](1200-excerpts-of-a-recovering-process.md) such a claim has the process as its run. 1a5a7f9 looks for a withdrawn claim with the report's own run, finds none, and sends no key by which the node could know the repeat.

It needs an old command after the upgrade's last step, as in a job whose image was not rebuilt. A second retraction ends it.

**Fix.** The node takes an observation with no key for a repeat if its run is the report of a withdrawn claim of its origin. It signs nothing, and answers with that claim.
Only this release makes reports, so no history of 1a5a7f9 alone changes. The old command still prints that it published.

We first meant it only for a claim whose key is its report. `TestTheLastReleasesImportUndoesNoRetraction` then showed a fifth way: `--run` on the first import, and none on the second.

A rule of the count would hold across a split too, but the old import reads only its own node, so it has never had that.

**Still open** where the node lacks the retraction, as on an empty disk in a split: see its case in `test/open`. To that node the request is any observation with a run, which it must take while it catches up.
We built a node that, while its disk may lack claims, refuses a `reported` observation with a run and no key. The case held. But an agent's new crash, sent so through the API in that split, got 503 too, and a node that catches up must take publishes. It was not kept.
Left to try: the rule of the count above, at a new feature level. It was not built, since it would serve only the command of 0.3.0.

What was left of it needed a release or a lab below feature level 4, and ended with [the floor](../design/the-floor.md).

Topic: Importing
