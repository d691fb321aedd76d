# 6141. Two tests took a refill for recorded

Found by a model that ran the tests of real processes on busy cores, and then against a program that took 4.5 s to record that its disk can be trusted again.
A node answers reads only once that record is flushed. Neither test showed a loss or a wrong answer.

| Test | Failed on busy cores | Delayed | Delayed, after the change |
| --- | --- | --- | --- |
| `TestDamagedDisksExportOnlyOnceTheyHaveWhatTheyLost` | 1 of 23 | 1 of 1 | 0 of 5 |
| `TestASecondCopyIsVoidOnceItsDiskIsWiped` | 0 of 21 | 1 of 1 | 0 of 5 |

The first ran `export` straight after `restore`, and that command tries for only 3 s. It now waits for the node to be ready. The export must still succeed, with no `--stale`.

The second drains one node of two to the other, which is refilling, and then kills both and wipes the first. `drain` waits for the copies, and not for their holder's record.
If the kill comes between the two, every claim is there, but no disk is trusted, and the lab says that it waits for `found --again`. The test now gives that word if the holder was not ready when the drained node
was killed. Otherwise the lab must come back unaided, as before. Either way it must hold all 20,000 claims. Waiting for the holder before the kill would have hidden a drain that ended early.

The 188 other tests that we ran against the delayed program passed.

## 6141b, which is open

That wait is a bug of the product, and the test's branch only steps round it: after a drain has succeeded, the lab should need no operator. We have tried no fix.
The one to try is for a holder to answer a drain only once it has recorded its refill. That must not hang a drain whose holders wait for a dead node.

[Its case](../../test/open/6141b-a-drain-ends-before-its-holder-has-recorded-its-refill.py) fails in 3 runs of 3, with all claims held, but only on a patched program. We could not show it on the real one. Delaying the holder's writes to its manifest
holds up the drain as well, since both wait for that file, and delaying those to `manifest.tmp` or `arrivals` showed nothing either.

Topic: Tests
