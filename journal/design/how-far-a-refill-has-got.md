# How far a refill has got

A refill or a rebuild of a large store takes many minutes, and looked the same as a hang. The reason in `status` also ended with
advice to retire each node that it "still lacks", which during a refill are the healthy peers that feed it.

## Where the total comes from

| Option | Verdict |
| --- | --- |
| The peer's `Head`, which a pull's first answer has | It counts the claims that have expired too, so under a policy it is far too high. |
| A new field with the number that the peer holds | It changes the wire, and a peer on 0.5.0 would not send it. |
| The counts in the reconciliation's open ranges | **Chosen.** They are there already, work with 0.5.0, and leave out what the node holds. |

The share is of what this process found lacking, so a node that restarts in mid-refill begins again at 0%. The time left goes by the mean rate so far.
A stalled refill therefore shows a time that grows. Claims that are published meanwhile come in a later pull, and add to the total then.

A rebuild goes by the log's bytes, as if nothing were packed. `/metrics` gave 503 throughout one, and now gives `echomem_ready` and the two figures.

## The advice

It moved from the reason, which knows only who is not yet level, to the warning that names the addresses that do not answer.

A first version of the test stalled the log after three appends, and saw 0% for ever: a pull counts claims only as their batch leaves the pipeline.
It now lets one append through at a time until there is progress to show.

Topic: Repair and readiness
