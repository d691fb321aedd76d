# Slow readers, frozen nodes and an import's answers

Three faults of 6bb436f had one cause: a limit was put on a whole exchange, or on one stage of it, and not on its progress.

## A steady slow reader was cut off (e265978)

A reply was written in one call under one deadline of 30 s. The obvious fix is a deadline for each chunk, but exports had that already, and
were cut off too. Linux queues up to 4 MB for a socket, and wakes the writer only when about a third has gone: over a minute at 20 KB/s.
A test on `net.Pipe`, which has no buffer, cannot show that.

| Option | Verdict |
| --- | --- |
| A deadline for each chunk | Needed, and not enough. |
| On a time-out, ask the kernel whether the queue has moved | `net/http` and `crypto/tls` treat a timed-out write as final, so it would need a wrapper under both. Not built. |
| A small `SO_SNDBUF` | It also limits what is in flight, and so the speed over a long link. Not built. |
| **`TCP_NOTSENT_LOWAT` of 128 KiB on the listener** | Chosen. It limits only what is unsent, and connections inherit it. |

Real nodes on loopback, read at a steady rate for 80 s and then at full speed. The page of claims is 4.3 MB and the export 17.4 MB.

| Reader | 6bb436f | Now |
| --- | --- | --- |
| 20 KB/s and 10 KB/s | Both cut | Both whole |
| 5 KB/s | Both cut | The page whole, the export cut |
| Stopped | Dropped, with 4 MB queued in the kernel | Dropped, with 0.28 MB |
| The export at full speed, three times | 85, 95, 112 ms | 77, 91, 103 ms |

A receiver reopens its window in large steps, so the sender cannot see slower progress than that. With plain sockets on loopback, a write waited while the reader
took 93 to 219 KiB, and up to 512 KiB if it had begun at full speed. No one deadline serves both that reader and a quick end to one that has stopped. So the deadline
grows with what has been sent, up to the time to read 640 KiB at 4 KB/s (03ad861). A stopped reader, which has taken about 0.28 MB, now holds its reply for 100 s, not 30.
Streams keep 30 s, since they resume. Read at 5 KB/s for 150 s, a page of 4.2 MB and an export of 16 MB were then both whole.

## The Go client waited for ever (38b5eeb)

The report was of a TLS handshake. `ResponseHeaderTimeout` was the only limit, so sending a large request, reading a reply and reading an
export were as open. `TLSHandshakeTimeout` alone would have fixed one stage of four. Deadlines on the connection would not cover a caller's own
`http.Client`. So one timer follows each exchange, and is put back whenever the request's body is read; it runs during the reply only while
the caller waits for bytes. That replaced the streams' own timer. The Python client had one socket time-out for all stages, and was right.

## An import's answers (a2248a7)

Two bytes of a bad line made 210 bytes of spool.

| Option | Verdict |
| --- | --- |
| Answer while reading | Many clients do not read until they have sent everything, and would deadlock. |
| Give up after N refusals | An export from a lab with one unknown signer has any number of them, and each is wanted. |
| Compress the spool | The ratio falls, and there is still no bound. |
| **At most twice the request and 64 KiB, and a quarter of the free disk** | Chosen. A block's answer is always within the ratio: the worst is a pending one, with 84 bytes for each parent that took 53. The disk's share also bounds an endless stream of blocks that are held already. |

## Text that is withheld while the reader is away (2318e9d)

The page kept each view for Back, bodies included. Keeping no views would lose the list while the node is down, when it is most wanted. So the
few functions that show a body or evidence mark their elements, and a view that is left, or whose tab is hidden, has those emptied. A hidden
tab, and a page in the browser's back-forward cache, had the same fault, since neither is refreshed.

Topic: Publishing and load
