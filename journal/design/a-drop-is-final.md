# A drop is final

Closes [872](../bugs/872-a-right-policy-stops-a-tight-lab.md), [903](../bugs/903-a-restart-refuses-a-drain-for-an-empty-drop.md),
[905](../bugs/905-a-tight-policy-frees-nothing-after-a-longer-grace.md), 918 and 919.

## The problem

One full node made the whole lab drop within a policy's grace. So that a typo could still be taken back, the other nodes hid what they
dropped, and revived it for a looser policy. That undo had 16 fields, four setters and 15 bugs, most of them caused by the fix before.
Each asked a node to guess whether the operator meant the policy. Only the operator knows.

## The choice

Nothing skips a grace but a policy that is signed with `--now`. `retain` names the full nodes, and implies `--now` if all are full, where
there never was an undo. Hiding, insisting, the refusal of a drain and the wait of the reclaim have gone.

| Question | Chosen | Left, and why |
| --- | --- | --- |
| How is `--now` signed? | As bit 128 of the record's `unset`, which 0.3.0 carries and ignores. So it works at any feature level. | `--grace 0s`, as in the prototype: later policies inherit it. A new field: 0.3.0 refuses the record, so a lab could not use it until it was finalized. |
| What does it skip? | The wait before the first drop. For one grace from its date, also the wait for absent nodes, which is then 5 s. | Every wait for as long as the policy holds: an implied `--now` would silently end the guard against wrong clocks. |
| A full node of 0.3.0 still cuts at once. | This release follows no cut whose policy is in its grace, both by the node's own wait and by the policy's date. | To follow would make final what that release promised to undo. By its own wait alone, a wiped node would refuse reads for a grace. |
| A store has `data/undo`. | It takes the hidden claims back as it opens, and goes back to no cut. With no room for that it does not open, and says how to let them go. | To put the reclaim off, as the prototype's notes had it, loses them if the policy was loosened while the node was down. |

So `blocklog.Revive` stays, for that one step. While 0.3.0's nodes are at a forced cut and the others are not, the two groups do not cover
each other, and the smaller refuses reads. Room, a looser policy or `--now` ends that.

## Publishes are refused first

A full node can now stay full for an hour. So a node refuses its own agents with a reserve and 2 MiB still free, and goes on taking its peers' claims.
Three nodes with 60 MiB each were filled by batches of small claims:

| | Reads | Claims held |
| --- | --- | --- |
| 0.3.0 | 200, 503, 503 | 204,800, 204,200, 203,200 |
| Now | 200, 200, 200 | 198,600 on each |

**A wrong guess.** At first any node with that little room counted as full, by a look each second. The steps of 905 then lost 67,000 of 90,000 claims: one
node was full, and two had 0.5% free and had refused nothing, so `--now` was implied for a mistaken policy. An idle node is now full only with under 64 KiB free.

## Tests

The steps of 872, with `--now`, give 200 and 201 on all three nodes, where two gave 503 and 507. Those of 905 keep all 90,000 claims through the
loosening, and `--now` then frees every disk. `test/expiry_full_test.go` has the ordinary tests, one of them beside nodes of 0.3.0.

Of 918 and 919 we had only the titles.

- **918, a shorter grace does not end a wait that began under a long one.** `TestAShorterGraceEndsAWaitThatBeganUnderALongOne` fails on 0.3.0, whose nodes kept the room for over a minute after a grace of 1 s.
- **919, a longer grace gains nothing after an upgrade from an unreleased build.** By reading, an `undo` file without its last field was never lengthened. We did not build that
  program, so no test has been seen to fail for it. The file's content is no longer read, and `TestHiddenClaimsComeBackThroughAPowerCut` opens four forms of it.

This change and those of [the pool](expiry-leaves-the-pool-alone.md) and [the seal](seal-then-mark.md) together removed 584 lines of source and added 491.
The prototype removed about 450 and added 22, but had no `--now`, no word of full disks, and did not open a store with hidden claims.

Topic: Expiry
