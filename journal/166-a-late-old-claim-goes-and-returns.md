# 166. An old claim that comes while the lab marks can go, and return

Found by the model that fixed [004](004-expired-claims-come-back.md), of which it is what remains. **It is open**, and its case is in `test/open`.

## How it shows

A claim that is already due arrives after some nodes have marked and before others do, as in a heal or an import. The first spare it and the others drop it. Nodes at one cut then reconcile, so all hold it until the next round.
Nothing is lost and no count is wrong. But it reads 410 for a moment on those nodes, their feeds show it twice, and a list that is being paged can miss it. Under splits of 24 s with `--at-least 8s`, feeds showed some claims twice within 0.3 s of a heal.

## Ways that we weighed

| Way | Why not |
| --- | --- |
| Make every marking strict | A steady import of old claims would stop expiry, or put each cut off by a grace if it were strict only for so long. |
| Make only followers strict | They would then drop what the leader has spared, and take that back. |
| Tell the missed claims with the awaited parents | It is a second late, and a large import would join the spans until they cover all old claims. |
| Judge each arrival | It would work. But a prepared drop can only shrink, in the ledger, the tally and the range tree. |
