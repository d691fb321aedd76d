# 361. "Newest first" was this node's order of acceptance

**Found by** a model that tested the counts. After a split, one node's first page had the 5 newest findings, and the other's had none of them. Ties under `sort=count`, a subject's
findings under `prefix`, and the findings in the dry run of a void had the same fault.

**Cause.** A finding's name in the index is the place of its first claim in this node's log. Every list of findings, and every cursor, was in that order.

**Fix.** A finding is *born* at the lowest clock of its held observations and derivations, and ties go by its id. The index has one new table, of all births. The old lists now only say
which findings are wanted (`query/order.go`). A short or sparse one is sorted. Another is picked out of the table, and a page can end anywhere in that.

A birth moves in two ways: down when an older claim arrives, and up when expiry drops the oldest, which it does only to one that is borrowed, voided or revoked.
Either would make an open cursor repeat or skip a finding. So each move is noted with its *epoch*, the sum of the claims accepted and dropped, and later pages use the births of the first page's epoch.

| Option | Why not |
| --- | --- |
| Sort each page | The pages still hold different findings. |
| Go over all findings for each page | A first page then costs time in proportion to the store, and ends in a 503 for good. |
| Key every list by birth | The catalogue and the cards are laid out by seq, watches keep their place by it, and a move would rewrite a finding in each. |
| Go down a list by seq until nothing below can be newer | One backdated finding makes each later page start above it again. One claim from a fast clock, or one dropped first claim, breaks the bound. |
| The least and greatest birth of each stretch of seqs | Imports with old times widen every stretch, and a million findings with one `at` must all be read for each page. |
| Walk the table of ids | It needs no new table, but reads a row for every relay, and cannot see a birth whose claim has been dropped since the first page. |
| Order by the latest claim | It never moves up at a drop, but a busy old finding would stay on top, which is not what the list has meant. |
| Let a birth stay when its claim is dropped | Simplest, but a refilled node would then disagree with the others. |
| Refuse a cursor once any birth has risen | Under a policy nearly every drop raises one, and the manual promises each kept item once. |

**Tests.** Every comparison of a store with the plain model now checks the order too (`checkOrder`). `TestLongListsOfFindingsComeInOneOrder` does so for lists that are too long to sort, and
`TestPagesListEachFindingOnceWhileItsOldestClaimChanges` moves births both ways between pages. Without the fix both printed "comes newest first: got false". `verify` checks each finding's birth.

A model that read this fix found four faults in it: [364](364-search-could-not-end-its-page.md), [365](365-empty-page-called-an-empty-node.md), [366](366-old-prefix-cursor.md) and [566](566-old-subject-sought-among-all-births.md).
It also noted that a watch's opening events and a finding's evidence come in the order of acceptance. No order was ever promised for those, and the manual now says which it is.

**Cost.** The index changes its format, and is rebuilt. Each new finding costs one more entry, and each finding with several claims about 20 bytes more.
A drop holds the writer while it goes over the findings that lose their oldest claim. A filter that leaves over 65,536 findings, but only a small share of all, reads the table of births as far as its page goes, and
so can give short pages in a very large store. [The measured cost](../measurements/cost-of-the-fixes.md) has the figures.

Topic: The API, clients and the page
