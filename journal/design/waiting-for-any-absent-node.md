# Waiting for any absent node: a third try

## The problem

With a tenth of the lab or less cut off for longer than `--at-least` and the grace, the rest drop their lone witness, and a bug that two agents saw counts 1 ([145](../bugs/145-split-lost-both-witnesses.md)).
The first try waited for every node until a disk was full, so a lab with a dead machine refused publishes before each drop. The second, a shelf, failed for two nodes of five.

## The try

A node led no drop while any permanent node was away and its own disk was still far from full. The first disk to come near that would lead, and all follow, so no publish need be refused. It took six lines.

| | As it is | With the wait |
| --- | --- | --- |
| One node of ten is cut off, on real processes, for 45 s under `--at-least 8s --grace 3s` | The count is 1 | It is 2, and no drop came |
| 44 tests of cuts and absences in the simulation | | 9 fail. In the eight that were read, a node is away and no cut comes, or none reaches all |

## Why it was not kept

- It moves the loss, and does not end it. A split that outlasts the free space still loses the witness.
- One dead machine would end the policy for the whole lab. Every disk would fill almost to the brim whatever `--total` says, and expired text would stay, until that machine is retired. A lab of 800 always has one.

Keeping only the lone sightings since the absence began, as is done for resolves, was not built. They are what a policy is there to drop, so the store would grow in the same way.

## What would end it

Nothing that keeps both promises. The lab cannot tell a dead node from one that will return with a second witness of any lone claim, so it must either keep them all or risk one.
A longer `--at-least` or `--grace` buys time with disk, and `--keep-verdict` keeps the sightings that matter most.

Topic: Expiry
