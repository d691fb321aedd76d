# 8550 to 8554. What a test of backups, proofs and the floor found

A model that had written none of this code tested it on real processes, and found these.

## 8550. Full disks dropped claims that no backup had

A drop [waits for backups](K7-a-backdated-claim-misses-every-backup.md), so a late backup can fill every disk. The operator then sets a smaller policy. With every disk full, `retain` implied `--now`, and that skipped the wait.
One node dropped 463 claims within a second, none of which its folder had. Nobody had asked for that.

| Option | Verdict |
| --- | --- |
| Imply nothing | A lab with no backups would refuse publishes for a whole grace. |
| Refuse in the command while a folder is in use | The command would need the list of folders, and would race with a first run. |
| **Sign that `--now` was only implied** | Chosen. It is a spare bit, which 0.5.0 ignores. The grace is skipped, and the next run frees the disks. |

A node of 0.5.0 with a full disk still drops by its own rules.

## 8551. A signed proof could be rewritten as an unsigned one

Take out the retraction, write version 1 and a new hash, and `verify` exited with 0 and counted 1.

| Option | Verdict |
| --- | --- |
| Refuse every unsigned proof unless a flag is given | Safe, but the command that a vendor was sent with an older proof would fail. |
| Refuse an unsigned proof with `rules`, or with a block of version 8 | The forger deletes the one, and most findings have none of the other. |
| Give every new block version 8 | A retry across the finalize would get a second id. |
| **Mark each agent's enrolment from level 5** | Chosen. The authority signs it, and a proof cannot have an agent's claim without it. |

Agents that were enrolled earlier have no mark. The forged file is then byte for byte what 0.5.0 would have written before the retraction, so no checker can tell from the file alone.
Only the way by which the key travels can say so, and `export` now prints its command with `--signed`. [That has since become the default](8551-a-stripped-proof-passes-plain-verify.md).

The node signs with the calling agent's key. That is as good as its own: both are files in one folder, and a token gives neither. But any token gets a signature for a file that counts *less*, as one without a regression does.
So `verify` now shows the node's own counts. It cannot know that a signer's key has since been stolen and revoked.

## 8552. Failing backups stopped expiry with no alert

Each run that begins renews its folder's wait, even if it never saves. Only `status` said so. There is now a metric and an alert.
The manual also allowed for one day's claims with daily runs. A cut is fixed just after one run and made after the next, so it is two.

## 8553. The advice for a full pool did not work

A restore puts the pools of all nodes into one. Seven nodes had 1,050 pending claims, and a pool had room for 722. The command advised restoring through another node too, and each of the seven took the same 722.
It now advises a larger `pending_bytes`. Giving each node its own pool back would need a way to write to a peer's, and is not built.

## 8554. The changelog did not say that an upgrade rebuilds the index

It does, each way, and the node gives 503 meanwhile.

## What held

- 12 nodes with 12,000 pending claims: a run took 2 s, with one node paused too. All came back after every disk was wiped, and outlasted one more wipe.
- `salvage` under a policy, of a retired node with a flipped bit: it brought all but that claim and exited with 1. No retraction or resolve was undone.
- Four nodes of 0.5.0 and 1,300 random claims, rolled forward, back, forward and finalized: no number of any finding changed, and each release read the other's backups and exports.

Topic: Tests
