# 8750. What the rules for sites and absent nodes missed

A model found these by attacking [the choice of sites](../design/the-operator-says-the-sites.md), [the wait for absent nodes](../design/expiry-waits-and-records.md) and [the log's queue](7105-a-stalled-log-froze-a-node.md). Each lab ran once.

## 8750. A lab of one site took a second in silence

Three nodes were founded, and two more enrolled with `--zone west`. Each side then published three claims while the other was frozen.

| The first three had | `enrol node` said | East, and west |
| --- | --- | --- |
| `--zones east` | That both copies may be in one site, until `zones require` | 202, and 202 |
| `--one-site`, and no zones | Nothing | 201, and 201 |

So the lab that was warned was safe, since a node asks for another zone as soon as the lab has two. The other had one zone and three nodes with none, and [1022](1022-without-zones-a-lost-site-takes-its-201s.md) was back.

**Fix.** The record of `--one-site` answers only while no node has a zone. An enrolment that leaves some nodes with one and some without is refused, unless it says `--one-site` again.
Tests: `TestALabThatGrowsPastOneHostSaysWhatItsSitesAreOnce`, and `TestASiteThatIsAloneGivesNo201OnceEveryNodeHasAZone` for the rule that this relies on.

| Not built | Why |
| --- | --- |
| `enrol node` signs the requirement | Every publish would get 202 until the new node had joined, and for good if it never ran. |
| Nodes derive the requirement from two zones | A node announces no zone while it changes its own, so the requirement would lapse just when it matters. It would also have missed this lab, which has one zone. |

A machine that goes to another site with no zone, or whose settings alone get one, is still taken at the operator's earlier word.

## 8751. Full disks lifted the wait for absent nodes

When every disk is full, `retain` implies `--now`. That lasts for a grace, by default an hour, and it also excused the wait while over a tenth are away. So a split in that hour could lose a witness, though nobody had agreed to that.
It was found by reading, and shown on the state machine. On real processes a node that is already silent is not listed as full, so the split must come after the policy, or just before it.

**Fix.** The waits for nodes and for backups now ask one question, whether the operator said `--now`. Test: `TestOnlyTheOperatorsOwnNowDropsWithoutTheNodesThatAreAway`.

## 8752. The upgrade forgot a broken seal

A node of 0.5.0 gave a 201, crashed, and had a copy from just before written over it. Started again as 0.5.0 it refused reads. Started as this release it answered 404 with `fresh=true`, since the seal has a new field, and an empty one raised no doubt.

**Fix.** After a crash, a folder that can be sealed and has no record of a seal counts as rebooted. That also covers a start on a disk too full to seal. Reading the old field would have spared the upgrade this, for code that serves once. Test: `TestJudge`, "killed sealed".

## 8753. A node that failed with a stalled log never ended

It waited to print its last error, and one SIGTERM did not end it, so no supervisor would start it again. That error now goes through the queue too. Test: `TestANodeThatFailsEndsThoughItsLogIsStalled`.

## 8754. A second try of `move_node` could make two nodes

The old machine keeps its key, renamed, until the new node has started. If that start failed and the operator chose a third machine, the second and the third both had a folder that could run, as in 3454.

**Fix.** The old folder names the machine before that gets the key, and a move to any other is refused. Test: `TestTheGuidesCopiesAreWholeOrChangeNothing`, with stand-ins for ssh and systemd.

## 8755. A test of the upgrade from 0.1.0 hung

`TestEarlierReleases` had 0.1.0 start a lab and store nothing, and then waited for this release to be ready on it. Such a folder looks like a bundle, so that had passed only by the ten minutes in which founders began unasked.
The node is right to wait for `found`. The old release now stores a claim first, and the checks are the same.

## What held, and what remains

- A split of two and one filled two disks, and then all three. After the heal each node counted both witnesses, and had room. With the third node retired instead, the other two dropped and had room.
- Nodes were killed 40 times just after a read had shown a drop, and no such claim came back. After 10 of those the node also ran 0.5.0, and was upgraded again.
- 2,500 sightings with the kept verdict, under a total of 400, left 430 claims.
- With one node of 0.5.0 on the larger side, a split lost both witnesses, as it does in a lab of 0.5.0 alone. That node leads the drop, and the changelog says so.
- A trial's node that is started through a symbolic link does not find its file in `unstarted`, and leaves it there.

Topic: The mesh
