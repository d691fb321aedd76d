# K6. An export succeeds without claims that only two lost disks held

> Superseded by [An export says what it vouches for](../design/what-an-export-vouches-for.md).

It was a known limit, from the project's own journal. With two disks of three wiped, an export to a pipe or a new name had what the third held, and exited 0.

**Cause.** A wiped node knew that it had lost claims, but not which. Any sound peer cleared that.

We first held that no program could tell, since a [bookmark](../design/lost-or-expired.md) is lost with its claims. But the manifest beside `data/` outlasts a wipe.

**Fix.** A node notes there the last claim that it calls stored. After a loss it tells that id to its peers, and each that lacks the claim remembers it and tells it on. An export fails on such a node until the claim comes back, the horizon passes it, or the operator gives it up.

| Other way | Why not |
| --- | --- |
| Compare the numbers of claims | 0.3.0 did, which [bred six bugs](../design/founding-a-lab.md). |
| Note the log's last claim with each flush, at no cost | Nobody may have been told of it, so one wipe under load would be an alarm. |
| Stop reads and backups too | The rest of the lab is sound, and needs its backups more than ever. A run into an existing folder has its own check. |

**Cost.** Each publish that gets a 201 has one more look-up, and one write of a sector that waits for no flush.

**Test.** `TestAnExportFailsWhileAClaimThatWasCalledStoredIsMissing`.

## A retry of an old claim

That replaced the note with a claim which had long spread. Now the note only moves forward in the node's log, across restarts too. It costs no further look-up, but in a batch of nothing but retries, which has one for each.
The test is `TestALostClaimIsNoticedThoughAnOlderOneWasSentAgainAfterIt`.
With the fix undone at cd7f4c3e, it failed. It passed with only the part for restarts undone, where `TestALostClaimIsNoticedThoughAnOlderOneWasSentAgainAfterARestart` fails.

## A later claim that survives

Claims spread in no fixed order. So the last one could reach a third disk while an earlier one was lost, and exports then succeeded.
Now a node also lists its last 4,096 stored claims, in a file beside the manifest. After a loss it looks for them all each second, and tells its peers of those that stay missing, eight at a time.

At 100 claims a minute on a node, that is 40 minutes of them. The file takes 240 KiB. Each stored claim costs a look-up, and each request a write that waits for no flush.
Noting one claim for each second holder would be cheaper, but two claims with the same holders can part as well.

The tests are `TestALostClaimIsNoticedThoughALaterOneSurvives` and `TestTheListOfStoredClaimsKeepsTheLatestThroughRestartsAndDamage`.

## What is left (K6b)

Take two histories. In one, two machines that are cut off give a 201, and then both lose their whole folders. In the other they give none, and lose them too. Every byte that is left is the same, so an export that failed in the first would fail after any two machines were installed again.

A loss is also missed if the last 4,096 claims of its node all survive.

Topic: Backups and exports
