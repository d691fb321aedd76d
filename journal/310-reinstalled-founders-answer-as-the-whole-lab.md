# 310. Reinstalled founders answer as the whole lab

Found by a model that tested the core. **It is open.** Its case is in `test/open`.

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

- It is no bound. A lab looks for each missing node [within 16 s](../docs/protocol.md#pulls), so the wait would have to be longer than that. Here the founders were found sooner.
- Every new lab, a lab of one too, would refuse reads for that long at its first start, as would the wiped node of a pair. We did not run the other tests against it.

Still to try: wait the full time only if the founding is more than some minutes old by the node's clock. A lab that is started as it is made would then lose nothing.

## What to do

Install a lost founder with `records/` from a running node, or from a new bundle that `enrol node --replace` has made.
