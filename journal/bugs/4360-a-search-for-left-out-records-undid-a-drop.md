# 4360. A search for left-out records undid a drop

A model found it by reading. If the search ran while a drop was being made, it accepted the dropped claims again.

**Cause.** It takes each record that the ledger lacks, and the ledger hears of a drop before the log does.

**Fix.** It stops, and is tried again, unless the ledger has dropped as many claims as the log had when it began. See [a drop is one durable fact](../design/a-drop-is-one-fact.md).

**Test.** `TestASearchForWhatWasLeftOutBringsBackNothingThatIsBeingDropped`, which failed before the fix.

Topic: Expiry
