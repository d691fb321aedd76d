# 561. `sort=count` gave 503 for good on an idle node

**Found by** a model that tested the counts. 70 agents imported the same 20,000 lines. At d75eae1 three tries each got a 503 after 5 s.

**Cause.** The index lists findings by how many have signed, in levels such as 4 to 7. Copies make the count far lower than that, so each of five levels worked out all 20,000 counts
again. A level of several counts could not be given up halfway, since its findings come in no order of count.

**Fix.** The ranking is now a list like any other, whose page can end anywhere (`query/ranking.go`). It first surveys which counts of a level occur, and then lists each. The cursor holds how far the survey
has come and the highest count that it has met. A request works out each count once. The case now gets a 200 after 2 s, with an empty page and `next`.

**Not done.** Going down one count at a time needs no survey, but would take 69 passes here. Keeping counts between requests would make the page full, and is speed work.

**Test.** `TestARankingThatTakesLongerThanADeadlineComesInPages` lets a tenth of a second of a fake clock pass at each look at the context. Without the fix it printed "context deadline exceeded".

**Cost.** None in format. A caller must follow `next` over empty pages, as the manual has always said.

Topic: The API, clients and the page
