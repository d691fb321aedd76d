# 1522. Expired text stays in a dictionary

The [threat model](../../docs/guarantees.md#limits) says that a claim's bytes stay until it has expired and its file is rewritten. A model that tested the packed log published 9,000 claims,
of which 2,648 were old and had a password each. A policy dropped those. 432 of the passwords were still whole in each node's dictionary, where `zstd -dc` shows them, and a restart changed nothing.
0.3.0 left none in the files that it rewrote.

A dictionary was pieces of 256 bytes from a sample of claims. It is replaced only if a file loses over half, and otherwise stays until the last claim that uses it has gone, which may be never.
By reading, it also goes to each new node and into backups. A dictionary has at most 2 MiB, so the share of text that is caught falls as a store grows.

Fixed by [keeping only what three claims repeat](../design/dictionaries-of-repeats.md), which also says what can remain. Test: `TestADictionaryHoldsNothingThatOnlyTwoClaimsSaid`.

## Text that three claims shared

That still stayed, even if it was withheld. Now each node retires all its dictionaries when a withheld claim has expired, makes one from the claims that stay, and packs its log again.
See [dictionaries of repeats](../design/dictionaries-of-repeats.md#retiring-them). Tests: `TestARetiredDictionaryLeavesTheDisk` and `TestWithheldTextLeavesTheDictionariesOnceItHasExpired`.

## Text that nobody withheld

Any drop now retires the dictionaries that a node then has, [after a wait](../design/dictionaries-of-repeats.md#after-any-drop) that grows with the store.
Tests: `TestSharedTextLeavesTheDictionariesOnceItHasExpired` and `TestDictionariesRetireOneWaitAfterTheFirstDrop`.

## Text that a backup took in after it had expired (1522b)

A run copied the node's frames, and so its dictionaries, during that wait. Even a new folder then had the text for good.
Now a run whose node has a horizon [packs every claim that it fetches](../design/dictionaries-of-repeats.md#in-backups), with dictionaries that are made from the folder's own claims.
Tests: `TestARunBringsNoTextThatHasExpired` and `TestARunThatRepacksKeepsEachBlockAndRenewsItsDictionaryOnce`.
With the fix undone at cd7f4c3e, the first failed. The second failed without the repacking, and without the renewal.

**What is left (1522c).** The text stays on a node for that wait. A folder that saved the claims before they expired keeps it, even after forgetting, so only a new folder is free of it.

### Two attempts at the folder

Each made the case hold. We measured a folder of 30,000 claims with sentences of this journal as bodies, through three drops of 200 claims, with a run before and after each.

| A run | MB at first | After each drop |
| --- | --- | --- |
| As now | 6.1 | 6.2, 6.2, 6.2 |
| Fetches all again, with a new dictionary, once any claim has expired | 7.9 | 16.9, 24.1, 31.4 |
| Uses no dictionary, and fetches a section again once any of its claims has expired | 18.0 | 18.0, 18.1, 18.2 |

The first adds a copy of the lab at each drop, and makes a run that is meant for every few minutes take a core-hour at 200 million claims. The second triples every backup, and does nothing for the dictionaries that a folder already has.
A folder that fills its disk saves nothing more, so neither was kept.

### Packing afresh once in each period

Both attempts paid at each drop. Now a forget asks the next run to fetch everything, if the folder was last packed before what is being forgotten and its horizon has moved since. Each snapshot records both.
That also takes expired claims out of the packs that they shared with others. The run does so only if its node's bookmarks prove that it has lost nothing, or the new snapshot would pass for whole. Otherwise the request stands.
The text then lasts two periods at most, for one more copy of the lab in each. A folder that is never forgotten from never pays.
Tests: `TestForgettingTakesTextThatExpiredAfterItWasSaved` and `TestNoFolderIsPackedAfreshFromANodeThatHasLostClaims`.

Topic: Expiry
