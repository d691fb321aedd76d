# 564: An explanation ignored its deadline

**Found by** a model that tested the guards. 256 subjects of 1,018 letters differed only in the case of their first eight. Explaining one took 7 to 11 s, and two such reads held the turns that others' lists needed.

**Cause.** The search for other letter cases seeks in the index for each case of each letter of each spelling, about 750,000 times here, and never looked at its context.

**A false cure.** The case had stopped failing, because [filters of subjects](../design/cold-reads.md) had made a seek cheaper: 2.7 s in all. On a slower or busier processor the search would still have run past its 5 s.

**Fix.** It looks at the context before each letter, so after at most 256 spellings.

**Test.** `TestTheSearchForOtherLetterCasesEndsAtItsDeadline` gives it a context that lapses after 100 looks, which needs no timer. Without the fix it printed "got <nil>, want the deadline's error". The fix costs nothing that matters.

Topic: The API, clients and the page
