# A cheaper way in for publishes

## The problem

In a profile of 100 nodes at 5a76288, net/http outside our handler was 4.9% of the lab's CPU, of which its two system calls were 1.4. For each request it also starts a
goroutine to watch for a hang-up, makes a context, and builds two maps of fields, all on a node whose caches have gone cold. [An earlier trial](cheap-publish.md) had dropped a bare loop, because
it had no deadlines or limits, and keeping them seemed to mean a whole server of our own.

## Options

| Option | Outcome |
| --- | --- |
| fasthttp for the whole API | Not tried. huma, the page, the metrics and the streams are written for net/http, with a deadline for each chunk, and every error of the protocol would be worded anew. |
| Serve publishes inside the connection's `Read`, while net/http thinks it idle | Not built. It depends on how net/http fills its buffer, and `Shutdown` would close such a connection in the middle of a publish. |
| A front that reads first, and hands the rest to net/http | Not built. It would take over the TLS handshake and its errors. |
| **Hijack a connection at its second plain publish, and give it back at anything else** | Built (64a7b81). |

The lane calls the same `http.Handler`, so tokens, budgets, refusals and deadlines are written once. It has no parser either. One agent's heads differ only in the digits of `Content-Length`, so each head is parsed once by
`http.ReadRequest`, and filed under its text without them. A head that is incomplete, large, odd or invalid goes back to net/http unread. A property test sends pipelined scripts of good and bad requests to a server with lanes and
one without, and wants the same replies.

It waits for a second publish because a caller that alternates reads and publishes would pay for two moves each time. The one thing that a lane does not do is cancel a request's context when the caller hangs up, which a single publish ignores anyway.

## What it gains

Less than we hoped. In profiles on a busy machine, net/http, the router and the two system calls fell from 6.3 and 7.4% of the lab to 4.2 and 4.7%. Builds with and without the lane took turns by node within one lab, and
the figure is the ratio of their median CPU: 0.987 and 1.001 on 100 nodes of a quiet machine, and 0.90, 0.94, 0.89 and 1.01 on 60 nodes of a crowded one. A node's place in the trees moves such a median by a few percent,
so the gain on a quiet machine is within the noise. We kept it for the profile and the crowded machine.

## Other things in the same profile

| Tried | Outcome |
| --- | --- |
| The reply from the block in memory, and no second hash | Kept. The read and its hash were 0.4% of the lab, and the second hash about 0.1. |
| Handing a file to the disk after each 0.5 to 1 MiB | Kept. It does nothing on a node that publishes often. It is for one that seldom does, whose flush found up to half a minute of log: flushing 28 MB that were written over 1.4 s took 1 to 7 ms, against 19 to 33 (four runs each, a busy machine). |
| A heap that may grow to 28 or 36 MiB | Dropped. Variants took turns by node in one quiet lab of 100: 1.012 and 1.005 of the control, for 2 and 8 MiB more. We had expected 2%. |
| Socket calls that do not wake Go's monitor | Dropped. The monitor's share was 3.3 and 3.5%, against 3.6 twice. Each publish flushes and each wave writes, and those must stay ordinary calls, or a frozen disk would freeze the node. Every timer wakes it too. |
| Our own CBOR encoder | Not built. The library's is 0.4%, and is what checks our decoder. |

Topic: Publishing and load
