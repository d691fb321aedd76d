# 474: Two files with one `--run` counted twice

**Found by** a model that tested the clients.

**How it showed.** Two agents each imported one worker's log of a job with `--run job-17`. The second node was catching up, and the count was 2 for good.

**Cause.** A named claim that stands is followed by one under the file's own run ([432](432-named-run-and-its-copy.md)). A node that is catching up gives no `stands`, and the importer took that for true.
Until [462](462-import-while-catching-up.md) such a node had refused the import.

**Fix.** With no `stands`, the importer reads the claim with `stale=true`. If it is a copy there, nothing follows it. If not, the importer waits for the node as any read does, and asks again.
A node that stays behind for those 15 s is not waited for again, and is taken at its word.

**Test.** `TestACopyOfANamedRunIsKnownOnANodeThatIsCatchingUp`. Without the fix it printed `sent the runs ["job-17" "sha256:6aa7..."], want 1`.

**Cost.** Only with `--run` on a node that is catching up: one or two reads for each result, and up to 15 s once.

## What that left: the node lacks the first claim

Across a split, or within the time that a claim takes to spread, both nodes say that the name stands, and the count is 2.

Ada imports file A under the name N on one side. Her importer cannot see the other side, so it sends the same claims in both of these labs:

1. Cy later imports A plainly, on a node that has not heard of Ada. For a count of 1, Ada needs a standing claim that uses A's run.
2. Bo has already imported file B under N. For a count of 1, no claim of Ada's may stand.

An observation has one run, and stands if that is fresh. So the one that the first lab needs stands in the second. These ways round it remain, and none was built:

| Way | Why not |
| --- | --- |
| Send no second claim from a node that is behind, and fail | A copy of the file then counts, which is the commoner use. Both sides of an even split are ready, so it would not cover them. |
| Put the file's run in the evidence, and let a later importer look there and adopt the name | It moves the fault to the first lab. Importers of the last release would not look. |
| A conclusion that rests on the name here and on the file's run in another finding | It is right in both labs, but adds a finding for each file to every list and to the pager. |
| A claim that stands by its name, and then uses the file's run too | It is the real fix, and changes the signed format and the rule of counting. |

**Fixed** in [version 6 of a block](../design/version-6.md), by one claim that has both the name and the file. `TestWhatCountsInVersion6` has it as "two files of one job", in any order of arrival.

Topic: Importing
