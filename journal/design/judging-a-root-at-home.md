# Judging a root in its own finding

## The problem

A conclusion was judged only among the claims of the finding that was counted, and only by its observations. So forty copies of one job's logs made `exploitable` 40 (3350), old logs reopened it (3353),
a copier dismissed the real witnesses (3359), and a conclusion outlived a retracted step (3351, 3743).

## The options

A Python model scored each rule against known truth, over about 7,000 generated findings. The figures are findings.

| With copied logs | Too high | Too low |
| --- | --- | --- |
| As it was | 515 | 46 |
| Sign a copy under its job | 318 | 67 |
| Refuse to sign on a copy, on nodes that lack a fifth of the claims | 54 | 19 |
| **A copy is no ground** | 0 | 0 |

| With retractions and voids | Too high | Too low |
| --- | --- | --- |
| As it was | 88 | 1 |
| Sign further retractions | 56 | 22 |
| One observation and one derivation left in each finding beneath. This first draft left 3743 | 9 | 2 |
| A standing parent in each finding. It lost 2 to 4 true witnesses in other tables | 0 | 0 |
| **A sound parent in each finding** | 0 | 0 |

The model's truth for retractions is much like the last two rules, so their zeros prove little. Fixes at signing depend on what has arrived.

## How it is built

A *home* is an evaluation of one finding's observations alone. It asks nothing of other findings, so a change goes one step and no further.

The record of feature level 4 takes a position among the voids and revocations. The signer table knows that position, so everything that followed a void follows `upgrade finalize`: caches, ranked lists,
`as_of`, markings and watches. The index does not depend on the level: it marks whatever could matter under either set of rules.

| Tried first | What broke it | Now |
| --- | --- | --- |
| Each observation that comes out of order has every conclusion above its finding judged again | An import of 1,000 logs under 5,000 conclusions delayed a page by over 20 s (3745) | Only conclusions that its names reach. That page takes 0.4 s |
| A watch examines the conclusions of every origin in the finding | That set grows, so a resumed watch gave other event ids | Only origins that had shared a name by then |
| A reader that is behind loads a home of its own | A watch took 21 s over 3,000 conclusions from one finding | A home remembers how its roots fared. That takes under 1.1 s |
| A proof has every earlier observation with a root's run | A withheld one stopped the export (3744) | They go in only if the proof differs without them, withheld ones last |
| A version counts only the finding's own claims | A root could become a copy, and cease to be one, under one version | It adds the shared names and retractions in its roots' findings |

Two fault tests under a policy saw a count fall "with nothing sent between", as a draft had. In both records a derivation beneath a conclusion had just been retracted, and the plain walk gives the same two counts.
The checker still took only roots and their retractions to bear on a finding. It now takes all that soundness depends on. A draft's false falls in `TestPlantedBugs/none-in-expiry` did not show again, and were not traced.

## Cost

- A conclusion from another's log counts for nothing, like one from another's claim. Findings below the credit that such conclusions could give rose from 139 to 1,156.
- Where half of all runs print alike, too low rose from 1,041 to 1,369. Such agents need `--run`.
- The rules changed about 27% of the model's findings, so a lab keeps both sets until it is finalized, and so do the tests' oracles.
- The index is rebuilt once. A finding with a conclusion over a run is always evaluated, and its roots' findings are read. Their cache takes about 64 MB. Ingest was not timed.
- A watch examines every conclusion of the origins that share runs, for each repeat of a run that comes late. With 300 of those under 3,000 conclusions, catching up took 8 s.
- A proof may hold other agents' observations. One that needs the level's record is refused by earlier releases.
- A total keeps each kept run's first claim, and each kept root's original.

A root is judged in its own finding and not in its group. Two logs of one job, imported by two agents under two joined subjects, still give two conclusions.

Topic: Counting
