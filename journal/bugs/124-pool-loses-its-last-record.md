# 124: Damage to the pool's last record dropped it without a word

**Found by** a model that tested disks. A bit flipped in the last of three pending claims. `verify` said "Sound", the start logged nothing, and the claim was 404.

**Cause.** Nothing said how much of the pool was flushed, so damage at its end was cut off as a torn write.

**Fix.** The [receipt](301-a-store-knows-what-it-has-lost.md) has the pool's flushed extent. A pool that falls short of it is reported by `verify` and at the start, and
is treated as one with a gap. The same check finds a lost file, or a lost folder.

**Test.** `TestAStoreKnowsWhatItHasLost`, in its three losses of the pool. **Cost:** one more flush for each compaction of the pool.

Topic: The store
