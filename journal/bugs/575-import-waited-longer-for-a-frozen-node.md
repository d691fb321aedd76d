# 575. `import` waited three minutes for a frozen node

**Found by** the case of 570, when we ran all the old cases again: `import` had not ended after 170 s. With a longer limit it ended after 181 s, at d75eae1 too. We had not seen that there, since our own limit of 150 s had cut the case short.

**Cause.** So that it can say when it is throttled, `import` makes one attempt of its own before it leaves a batch to the client's retries. The client always makes two, so a frozen node cost three time-outs of 60 s.

**Fix.** After an attempt that has taken longer than the time for retries, it makes just one more. `TestAnImportLeavesAFrozenNodeAsSoonAsAnyOtherCall` took three minutes of a fake clock without that, and takes two.

**Cost.** If the node thaws during that last attempt and refuses it, the import stops, and must be run again.

Topic: Importing
