# 153. A node that came back dropped the parent that a peer waited for

Found by a model that tested the promises, at 8ea00bc.

## How it showed

One side of a split stored an observation, and the other took a derivation from it as pending. The horizon passed the observation. After the heal it read 410 everywhere, and the derivation waited for ever.

## Cause

A node told its peers only of the awaited parents that it held. The one that it lacked could not be fetched from a node at an earlier cut, and that node saw no reason to keep it.

## Fix

The list has the old parents that the node lacks as well. It is told with the cut in force already, so the node that comes back spares them and their ancestors, and plain union does the rest.

Taking an awaited claim from a peer at an earlier cut was the other way. It needs a search for that claim's ancestors and for what decides their counts, which is what [cuts](../design/expiry-by-cuts.md) removed.

## Test and cost

Without the fix, `TestANodeThatComesBackKeepsTheParentThatAPeerWaitsFor` printed "1 of 1 acknowledged claims are gone".

Each old parent that never comes takes one of the list's 1,024 places, and about 10 bytes of each heartbeat, until its pending claim is purged.

## What is left

The list was only in memory, and left out the youngest parents past 1,024. [162](162-restart-forgets-an-awaited-parent.md) mends both.

Topic: Expiry
