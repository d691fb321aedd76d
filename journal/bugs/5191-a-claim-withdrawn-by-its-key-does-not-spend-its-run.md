# 5191. A claim that its key withdrew came back in an import

Found by a model that tried to break the fix of 5001. A claim with the key `crash-17` and the run `job-2` was withdrawn by that key. An import of the same line without the key counted 1.

**Cause.** Only a claim that was itself retracted or voided spends its names, as the counting rules say. The text of the `key` field said "withdrawn", which is more.

**Fix.** A node answers a request that is keyed by its run or report with such a claim, if the request says no more than that does. No rule of the count changes, so this holds only on a node that has the claim.
The field's text now says what the rule does, which is less than it said.

**Why withdrawal does not pass from name to name.** A line of `job-2` with other text may be `crash-17` in other words, or a second crash that the job found in that finding. The requests are the same in both histories.
To withdraw it would let one retracted crash spend every later job that hits it again, and a new run is the manual's way to count again. So it counts.

**Test.** `TestAnImportOfAClaimThatItsKeyWithdrewGetsThatClaim`.

Topic: Importing
