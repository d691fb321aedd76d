# K33. 200 million claims were never run

Found by a model that read the journal and the manual at de97a1f. [The largest store](../measurements/the-store-against-its-targets.md) had 160 million, and fell a little short of the lab's rate.

**Still open.** No larger store was tried, and there is no case.
