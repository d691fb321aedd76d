# An outsider's record of failing labs

## The problem

`test/checker` grew up with the product, and was loosened whenever a rule changed. It has no curator, and compares no joined count across a drop.
So a model that wrote none of the product wrote a second checker, `test/outsider`, from the manual and an earlier outside checker's scripts. It read the product's code only afterwards, to review a fix and to place a bug.

    TMPDIR=/dev/shm test/outsider/judge.py CHECKOUT

[The list of promises](promises-at-level-3.md) says what each verdict stands for.

## The method

The labs of `scenarios.py` run at once, each for two minutes or more, with 3 to 8 real nodes. Agents publish up to 200 claims a second, or 700 in one lab, read, and follow feeds and watches.
Claims have runs, keys, links, retractions and resolves. Some are backdated, and some cite a parent that comes late or never. Every call is recorded.
The checker builds each claim from its request, and takes only `after` and a corrected time from the lab.

The hard part is to know what a busy node held when it answered.

| Option | Judgement |
| --- | --- |
| Bound each number between what was owed and what was sent | `test/checker` does. Retractions and runs make the bounds wide. |
| Take the order from the node's feed | The earlier scripts did. A feed shows no drops, so they skipped all that could have expired. |
| **List the ids, then the findings, then the ids again** | Chosen. Claims come in families that no parent, run or link leaves. A family that is the same in both lists must be counted exactly, under any policy. |

Two such looks at one node also show a drop: a family that lost claims and gained none is reckoned before and after.
A single read is compared with every possible state, if at most seven claims and records are in doubt.

Each run ends by spoiling its records, in one way for each verdict. A verdict whose spoilt record passes is `UNKNOWN`.

## What it found

Every full run is listed. Each took 5 to 6 minutes on six cores of a busy machine, with a warm build cache. One has about 180,000 201s, and over a million findings compared.

| Commit | Seed | Breaches |
| --- | --- | --- |
| 4b02af00 | 489383 | False alarms that led to 1960. Two labs ended early, by a fault of the checker's. |
| 4b02af00 | 388062 | 1960: after a restore, a total of 7,000 kept about 3,300 claims. |
| 515cb18d | 160164 | 1960. Its records were deleted before all had been doctored. |
| 515cb18d | 209762 | 1960. And as three clocks of five were stepped at once, two claims' right `default_at` was moved back by 30 and 60 s. |
| 090fd1ab | 908435 | 1960 was gone. 1961: one node's feed and watch fell silent for good when it reopened a damaged store, and missed 9,790 claims. |
| a8b3424b | 786293 | [1961](../bugs/1961-a-stream-outlives-its-store.md) was gone. 20 of 22 verdicts were kept. The other two had six alarms, all from one look at one node. |

That look began 0.2 s into a `restore`, and seemed to show four links dropped before their subjects, and an open count raised. A look at another node, 0.7 s earlier, shows that all five families had gone whole.
The restore had then brought back about 850 old claims, and a second later the families were whole again. The checker took a drop and half a restore for one drop. A model that wrote some of the product traced this, and left the checker as it was.

A node corrects a default time by the median clock, so the checker now allows whole seconds of that where clocks are wrong. The API's manual now says so.

By reading, 1961 is a stream that is held back as its store fails: it goes on asking the old mesh whether the node is ready, and sends only heartbeats. Two tries to repeat it on a ready node failed.

## Wrong guesses

- The first model had a link's retraction show its parent's subject. It shows the lesser of the pair, as the manual says. The counting rules needed no correction.
- A claim that was backdated, and expired between two backups, was taken for one that the restore had lost. The manual allows that.
- Equal digests before and after an audit were taken for a quiet lab. After a restore, nodes dropped claims and pulled the very same ones back. Looking into that false alarm showed 1960, for which there was no rule yet.
- Judging the families that also gained claims gave eight alarms in three labs. A link or a copy that comes just after a drop looks the same as one that the drop overlooked, so those families are left out. The eight were not traced one by one.

## What it does not check

- A drop that races with a new claim of the same family, beyond ancestors, agreement and exact counts of what is left.
- `report`, `about`, signatures, groups of over 256 subjects, drains, upgrades, full disks and slewed clocks. Wall clocks are only stepped.
- Whether a refusal was needed, and what `fresh=true` adds.
- `verify` on a store that was damaged, since the sweep may not have reached the damage.
- Scale. Its heals have about ten thousand claims at most, and take a second or two.

## Two loosenings of `test/checker`

| Change | Judgement |
| --- | --- |
| 9570cb9b: a claim may come back for any claim of its group | Needed, since a group is kept as one. It is looser than the promise: it follows a link that was ever stated on two nodes, withdrawn or not, and into other verdicts. It excuses only a feed's repeat of a claim that could have expired, never a loss or a count. |
| 89375e28: a stored claim's copy may stay pending after a fault on any node | "Any node" is as strict as the history allows, which does not say who held the copy. But since [1900](../bugs/1900-a-stored-claims-copy-is-pending-for-good.md) only a claim that was once pending can leave such a copy, so the excuse should ask for that too. As it is, it would hide that bug's return. It cannot hide a loss. |

Topic: Reviews and whole-lab checks
