# 310. Reinstalled founders answer as the whole lab

Found by a model that tested the core.

## How it shows

A lab of two founders grew to five. Both founders lost their disks, and were installed again from their bundles. Started cut off from the rest, they were ready at "2 of 2", and gave 404 for a stored claim for as long as the split lasted.
With nothing cut off, 5 runs of 8 gave that 404 too, for up to 0.17 s.

## Cause

An empty disk is admitted once it has met every node that it knows, or no lab could ever start. A bundle knows only the founders. It takes the loss of every founder's whole folder: one that keeps `records/` knows the rest.

## Cut off: no fix is possible

The bundles are bit for bit what they were on the lab's first day, and the founders hear what they heard then. To refuse now is to refuse then. It is [the only founder on an old image](309-three-limits-of-a-fresh-answer.md), with more founders.
Only something outside the bundle could tell the two starts apart, such as a command that the operator gives on the first day alone. Every founding would then need that step, and whoever repeated the installation would repeat it too.

## Not cut off: a wait narrows it

The founders learn of the lab when one of its nodes dials them. Until then it is a short split.

We tried making a disk that meets no trusted majority listen for 2 s before it is admitted. None of 8 runs without a split then gave a 404, and the run with one still did. We did not keep it:

- It is no bound. A lab looks for each missing node [within 16 s](../../docs/internals/protocol.md#pulls), so the wait would have to be longer than that. Here the founders were found sooner.
- Every new lab, a lab of one too, would refuse reads for that long at its first start, as would the wiped node of a pair. We did not run the other tests against it.

**Fix.** The wait is now 30 s, which is two of the lab's passes over its missing nodes, and is made only where it can matter. The node has met every node that it knows, none of their disks is known to be sound,
and the authority's newest record is over 10 minutes from its clock. So a lab that is started as it is made loses nothing, nor does the wiped node of a pair. The same rule covers
[the only founder on an old image](309-three-limits-of-a-fresh-answer.md#the-only-founder-returns-on-an-old-image), or on an old copy of its folder. While a lone node listens, a publish gets 202, since its roster may be wrong.

**Test.** Without the fix, `TestFoundersWithOldRecordsWaitToBeFound` printed "rank 0 should refuse reads ... Ready:true ... Connected:2", and "its own disk was taken for enough".
The case, with no split and the founders' clocks an hour on, gave no 404 in 6 runs. With their clocks unmoved, so that the lab was seconds old, it gave one in 5 runs of 6.

**Cost.** Reads are refused for 30 s at the first start of a lab that was made over 10 minutes before. So they are in a lab of one machine after each reboot, and after all of a lab's folders have been moved. `enrol` and `export` fail meanwhile, since they wait only 15 s. No format changed.

A model that read this found two gaps. A pause used up the 30 s; they now start again (`TestAPauseDoesNotCountAsListening`). And nobody dials a founder that has been retired, rekeyed or moved, so that is as if it were cut off.

We thought of never ending the wait if the founding is days old, which would cover a split too. We did not build it: a lab that is installed slowly, or whose clocks are wrong, would never start unaided, and a lab that is younger would be no safer.

## Closed

We were wrong that no fix is possible: [empty disks now found no lab](../design/founding-a-lab.md), and the operator's machine remembers the first time. The 30 s remain for a founder on an old image.

## Since then

A lab that is made with `--members` or `--authority` never founds itself, and `cluster up` leaves the second kind to its restore. Test: `TestALabOfNamedMembersFoundsNothingEvenWithANewKey`. See [the design](../design/counting-only-on-evidence.md).

Topic: Running a lab
