# Saving a fold

**The problem (bug 7003b).** [A fold](folding-a-large-finding.md) bounded a large finding's memory, but each start threw it away. The first read then took 6 to 20 s
for each million runs. Every other reader of that finding waited for it, each in one of the node's few turns at reading, so readers of other findings waited too.

## Options

| Option | Verdict |
| --- | --- |
| Have the writer, or a worker, keep each large finding folded | Not built. It costs 6 µs a run on every node, a seventh of a claim's whole cost, whether or not anybody reads there. |
| Save the whole evaluation | An earlier try, whose code was lost, took several thousand lines with its lists. Every structure of `counting` becomes a format. |
| A file for each fold | Not built. It must itself notice a crash that took claims or undid a drop, a rebuild that renumbered them, damage, and the finding's death. |
| Save only the seqs of the kept claims | Not built. With 4,000 witnesses a fold keeps about 18,000 claims, and each is two reads of the disk. |
| **Save what the next fold starts from, in a table of the index** | Chosen. |

## The design

A fold could already start from one that was made under other records. It judges that one's claims again, reads the steps of the origins whose records differ, and then what has come since.
A saved fold is restored as just such a base, so it answers nothing by itself and needs no new rule. It has the kept claims, their names, the extremes and the counts of omitted steps.

The index gives the rest. It is committed with the claims and drops that the fold knew, has checksums and parity, is sieved of dead findings, and is forgotten by a rebuild.
Only the records lie outside it, so a fold has their stamp, as an event id has.

- A reader hands the fold to a worker, and never waits. A drop's last look at the findings runs in the writer's turn, so to wait would be a deadlock.
- It is saved once that spares four times as many steps as it holds. A finding has two slots, since a pager may resume from just before the latest.
- A reader with a deadline waits 1 s for another's fold, and then gets 503. The one who folds goes on.

## A quicker fold

With names in the covering entries, `BenchmarkFold` took 4.7 µs a run, and 62% of that was looking up each name, only to find the step that was already in hand.
On a cold store each look-up is a read of the disk too. A fold that judges over an eighth of a finding now goes once along its lists, and keeps a bit for those with several steps.
That gave 2.2 µs (one run each, on a busy machine). After a resolve the omitted steps are read in order, and not origin by origin.
In turn on a quiet machine, the code before all this took 4.4, 4.5 and 4.5 µs, and the code after it 1.8, 2.0 and 2.7.

## Figures

One real node and one crash with ten million runs by five agents, once, on a busy machine. The earlier figures are those of [the fold](folding-a-large-finding.md#figures), whose runs had evidence too.

| Step | Before, s of CPU | Now |
| --- | --- | --- |
| The first read ever | | 35 |
| The first after a kill | 177 | 0.09 |
| The first after one agent retracts | 36 | 15 |
| The first after another kill | | 0.07 |
| A resolve | 367 | The client gave up after 60 s. |

During the first read, a second reader of that finding got 503 each second, and a list of another finding answered at once.

## What went wrong

- **The first test against a store that folds nothing passed with two planted bugs:** forgetting the extremes, and taking the saved records for the present ones.
  It read the finding straight after each start, and no omitted claim bore on another. It now forestalls an origin's first sighting and has origins that only copy, and catches both.
- **A dry run's fold could have been saved,** since its signer table has the same edition. That was seen in reading, before any test.

## Review

A model that had not written it ran a real node that saves folds beside one of the earlier code, with a crash of 40,000 to 53,000 runs. After each void, revocation, retraction, resolve, batch of late copies, link or expiry,
it killed both, or cut the first one's power on ext4. In three labs, 56 comparisons of findings, witnesses and 24 filtered lists were equal, and `verify` passed. Two more labs agreed until their expiry, which the test gave up waiting for: its trickle of claims was too few for another cut.
The lists equalled a client's filter, but for joined lists by methods, which were held to the other node's. A store of 0.5.0 gave the same lists on opening, after a kill, and on going back.
A sighting with a closed one's date reopened a large finding, before and after a kill. New and old watches named what the lists had, and the race detector found nothing, nor with the helpers of cold reads forced on.
Under that detector on a crowded machine, 4 of 107 reads beside a folding finding got 503, and 2 of 31 in a second run.

## What is left

- A finding that nobody has read on a node is still folded at its first read there, and again after a rebuild.
- A drop makes the folds of thinned findings useless, saved or not. A thinned finding is read row by row.
- A resolve still goes over all of it, twice.

Topic: Counting
