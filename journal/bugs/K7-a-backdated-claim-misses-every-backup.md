# K7. A backdated claim can expire between two backups

It was a known limit, from the project's own journal. A claim that is published just after the horizon is old at once, and the next drop may come within seconds.

A cut is sealed before it is marked for, so it is enough that one run comes between the seal and the drop. Nodes know from [bookmarks](../design/lost-or-expired.md) when the lab was last backed up. If that is within the grace, a drop waits the whole grace, as it does for a dead machine. The test is `TestARunOfABackupComesBetweenEachSealAndItsDrop`.

So such a lab drops a grace later.

## Backups that are further apart

To have each cut wait for a daily run would cost a day's claims on every disk. So only the claims at risk wait. As it marks, a node looks for doomed claims that it has signed since the last run ended.
It names their steps of the policy among the spans that all nodes spare, and proposes another round once a run has come. That lapses `--at-least` after the last run, so a forgotten job holds up nothing, and `retain --now` ends it.

| Other way | Why not |
| --- | --- |
| Name each claim | Up to 4,096 spans would travel in each heartbeat for a whole cut. |
| Let any node name what it has received since the run | A node that returns or refills would name everything. |

Claims that such spans keep no longer count towards a total, or an import would push confirmed findings out.

**Test.** `TestABackdatedClaimStaysForTheNextBackup`.

## A node that is away

Only the claim's node knew of it, and [the run's](4653-a-backup-during-a-split-ends-the-wait.md) until it restarted. Now [every node saves its place](../design/waiting-for-a-backup.md) as it hears of a run.
The tests are `TestABackdatedClaimStaysForEachFolderWhileAnyNodeHeardOfItsRun` and `TestEveryNodeSavesItsHeadFromWhenARunOfABackupBegan`.

**What is left (K7b).** The claim is missed if every node has its disk replaced between the claim and the next cut.

## An attempt at that

We built word of a run that also carries up to eight spans: the dates of the claims that were published after it, and dated before it. Nodes merge them, save them, and spare them at a cut. The case then held.
But a heartbeat must be bounded, and an import's dates are scattered. Three nodes took 50 backdated claims, ten minutes apart, between 50 that the backup had. Each disk was then replaced.

| Beyond eight spans | Unsaved claims lost | Saved claims that did not expire |
| --- | --- | --- |
| No spans, as now | 50 | 0 |
| The oldest are kept | 42 | 0 |
| The nearest are joined | 0 | 42 |

The first does not fix it. The second lets a few scattered claims hold up nearly all expiry until the next run, which with daily runs is a day's claims on every disk. Both add work to each publish. Neither was kept.

## Ended (K7b)

[A drop now waits for a run from after its seal](../design/a-drop-waits-for-a-run.md). Test: `TestABackdatedClaimStaysForTheNextBackup`, in which every disk is replaced.

Topic: Backups and exports
