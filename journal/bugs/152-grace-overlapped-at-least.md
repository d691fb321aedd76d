# 152. Two witnesses expired without the grace

Found by a model that tested the promises, at 8ea00bc.

## How it showed

With `--at-least 30s --grace 25s`, one node of five was cut off for 40 s. A witness on each side was dropped, although the promise allows 55 s.

## Cause

A node counted as absent a grace after it was last *heard*. That time ran beside `--at-least`, so the bound was the larger of the two, and not their sum.
The test for [145](145-split-lost-both-witnesses.md) has a grace that is longer than its split, and the simulation kept claims for 5 s with a grace of 30 s. The defaults are the other way round.

## Fix

Silence counts from when the next cut was named. That replaces the rule that counted it from the process's start.

| Option | Why not |
| --- | --- |
| Absent after `--at-least` and the grace of silence | A witness that is published late in a long split would still get no grace. |
| No notion of absence, so that the wait for a stuck node serves for both | One rule fewer. But a dead node would then add two markings to each move, and no node that is pulling could lead. |

## Test and cost

Without the fix, `TestTheGraceForAnAbsentNodeBeginsWhenACutIsDue` printed "claim 5033 is lost".

While a node is dead and not retired, every move waits a grace, and at least 5 s. By default such a lab holds up to two more hours of claims. A full disk still waits for nobody.

Two tests of the simulation had relied on a dead node costing no wait, and their set-ups changed. `TestAClaimThatHasJustBeenDroppedIsTakenBack` now has the lab mark at the end of the wait.
A full disk also made the drop prompt, but that node then took over a second to be ready on three seeds of five. The next version passed even with `Spread.Forget` switched off, since a further cut made all nodes compare.
It now holds that cut back, and fails without `Forget` as the old one did. In `TestSidesThatBothCutHealWithoutRefusingReads` the two sides now moved in step, so one side's first marking outlasts the grace.
A third, `TestACutWaitsForNodesInTheTreesWhoseWatermarksAreOld`, now passed with its rule switched off, since any silent node gets a grace. Its slow node now needs more than that.

Topic: Expiry
