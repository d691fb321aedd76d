# 566. An old subject's findings were sought among all newer ones

**Found by** a model that read the fix for [361](361-newest-first.md), which caused it. A subject had 1,200 notes, and 11 million findings came after. Its first page took 1.3 s, against 4 ms for 1,000 notes, and completion gave up.
The dry run of a revocation over 1.5 million findings with one time had also gone from 1.4 to 8.2 s.

**Cause.** Any list of over 1,024 findings was picked out of all births. And a sort read the id of every finding that tied on its clock.

**Fix.** Once a page has passed about 16,000 births, a list of up to 65,536 is sorted after all. Over 128 findings that tie are picked out of the births of that one clock.
Sorting up to 65,536 from the start would have made every dense list pay for the sparse ones.

**Test.** `TestAnOldSubjectsFindingsAreNotSoughtAmongAllNewerOnes` took 155 disk reads without the fix and 40 with it. The fix costs nothing more.

Topic: The API, clients and the page
