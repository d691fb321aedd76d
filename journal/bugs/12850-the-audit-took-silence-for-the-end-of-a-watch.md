# 12850. The audit took silence for the end of a watch

A model found this while it traced [a failed planted case](../design/a-resolve-names-its-claims.md). It is a bug of the tests.

**How it showed.** `TestSplits` and planted cases failed on crowded machines with "the watch last reported it as standing". One such watch was 37 s behind, with pauses of 6 s.
So a real wrong last word would have been put down to load too.

**Cause.** The audit stopped following once all streams had been silent for 1.5 s.

**Fix.** It still wants that silence, and now also a fact about each stream: its last event id is where a new stream of that node begins. All that it will say has then been heard, right or wrong.
A watch gives its position only with an event, or with a heartbeat every 15 s, and a pager never does. So it also does if the findings that it has left standing are just those that its node lists.
A stream that shows neither is judged as it stands, once no stream has spoken or moved for a minute. The checker is unchanged.

**Cost.** A run with a wrong watch takes up to 15 s longer, and one with a wrong pager a minute. A right pager that is silent for a minute is still blamed.

**Test.** `TestADrainWaitsUntilEachStreamHasCaughtUp`, in `test/workload`.

Topic: Tests
