# 730. A late retry on a node that was refilling made a second claim

Found by a model that checked recorded histories, and within the same minutes by the first run of `TestProceduresUnderLoad`.

## How it showed

An agent observed, and its node was drained and wiped. During the refill the agent observed again and retracted. A late attempt of the first request then got a new id after the retraction, and the count was 1 for good.
The other way round, a late retraction withdrew a newer observation. In the histories it took no step by the agent: the first attempt had followed a retraction that had yet to come back.

## Cause

[320](320-retry-of-a-moved-claim.md) knows a retry by looking for its earlier attempt in the node's own store. It did so even when that store was known to be empty or old.

## Fix

Until the mesh trusts its disk, a node gives 503 to a statement or retraction whose `default_at` is older than the process, unless it holds that claim. Only its peers have the right answer then. The process's age is taken from
the monotonic clock, so a wall clock that steps back does not make new requests look old.

A model that read this found that a retraction whose parent had yet to come back slipped past, since it is in no finding. That is refused too now, as is a resolve by `finding`, whose parent the node chooses.

| Option | Why not |
| --- | --- |
| Refuse only where the claim would be moved | It stops the wrong counts. But a request that was moved the first time still gets a second id, as the histories showed. |
| Refuse every publish during a refill | A full node takes hours. New requests have no earlier attempt. |

## Tests

Without the fix, `TestALateRetryWaitsForARefill` got 202 and another id. Both forms of the first case now give the same id.

## Cost

A request that was first made before its node started waits for the refill, or after a reboot for a majority and one more. An `import` that began before then waits for it too ([751](751-import-stops-in-a-refill.md)). Other publishes read two clocks more.

Seen only by reading: an old image of a whole machine that resumes unnoticed ([309](../../README.md#known-issues)) does not know that it should refuse.

Topic: Counting
