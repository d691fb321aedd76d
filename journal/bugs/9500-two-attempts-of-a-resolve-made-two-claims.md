# Two attempts of a resolve made two claims

`TestExpiryThroughCrashes` failed once in CI: two claims had one agent and one date, and every node held both. The finding showed 60 claims where the checker's walk gave 59.

## Cause

The claim was dated 3 s into an 11 s pause of one node. Only a resolve has a part that its node fills in from the store, [its list](../design/a-resolve-lists-what-it-closes.md), and a retry took the list of the *accepted* resolve that otherwise had its id.
The run's history was not kept, so that this claim was a resolve is inferred. Two histories then gave two ids in unit tests:

- **Attempts that overlap.** A paused node wakes with the first attempt and its retries all waiting, and catches up while it seals them. Neither is stored when the other looks.
- **An attempt that is pending.** It lists only its parent and is in no finding, so a retry that knew the parent's finding did not see it.

The second claim could list a sighting that came after the first, and so close a regression.

## Fix

An `after` had the first problem, and a table of requests under way to solve it. Resolves now use the same table, under the id that they have before the list is added.
A failed attempt no longer decides for the others. For the second, the list of a pending resolve follows from the request alone, so a retry first asks whether that claim is held.

A lock for each agent would also do for the first, but would be held from sealing to storing, which for a batch includes the wait for room.

## What is left

A batch can hold a derivation that will be pending, and a resolve that names it, if the caller works out the id. The first attempt lists the finding's sightings, and a retry only the parent. That is a second claim, which closes nothing more. [Since fixed](11311-a-resolve-in-a-batch-closes-the-wrong-sightings.md).

## Review

A model that had not written it paused one node of three 24 times, for 0.2 or 6 s more than it took to queue ten attempts of a resolve while peers added 300 sightings. Forty more attempts came as it woke.
They were single and in batches, by parent and by finding, with `at`, and with a parent that had yet to arrive. Each time all had one id, and one claim was stored.

Topic: Counting
