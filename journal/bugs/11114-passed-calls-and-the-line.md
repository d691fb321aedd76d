# 11114, 11107, 11115, 11116, 11106, 11604, 13051. Passed calls took no account of the line

A model testing real processes found these on rebuilding and refilling nodes.

| No. | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 11114 | 192 reads of 4 MB took a stand-in past 1 GiB. | It freed a reply's share, copied the reply twice, and then waited for the line. | A reply goes in parts of 64 KiB while its handler waits, as for any caller. The guest pays as the parts come. |
| 11107 | A batch of 600 relays was stored, and then got 503, at every attempt. | Its reply passed 32 MiB. | The guest checks and sends on a batch's results one at a time. |
| 11115 | An upload of over 5 s was declined for a wrong clock. | The clock was judged once the whole request had come. | It is judged as of the first byte. |
| 11116 | At 2 Mbit/s batches got 503, and the stand-in was dropped. | Each side allowed 3 s from when its frame was in the socket's buffer. | The stand-in beats from a request's first byte, and the guest listens while it sends. Every wait that no beat covers has 30 s. |
| 11106 | A busy guest dropped healthy peers. | A stand-in closed a connection past its allowance without a word. | It says that it is busy, and the guest uses one link fewer. |
| 11604 | Each publish waited 30 s for a stand-in whose disk hung. | Its beats went on. | A peer that misses a call's deadline is dropped. |
| 13051 | After these fixes, a peer that had gone back to 0.6.0 stood in for a rebuild, and denied the node's own 201. | The guest went by the levels in its records, which stand still while its store is shut. | A peer gives its level when it is greeted, and the guest uses none that is lower. |

**Cost.** The guests' wire has changed, so 0.6.0 neither stands in for this release nor passes calls to it. In an upgrade the first two nodes give 503 while they rebuild, as they did from 0.5.0.
A stand-in may keep a dead guest's request for 30 s, and not 3. Callers that all give up within 30 s do not move a guest off a hung disk.

See the tests in `internal/api/guests_line_test.go`, `TestAGuestOfAnEarlierReleaseIsDeclined` and `TestAPeerOfAnEarlierReleaseIsNotUsed`.

Topic: Running a lab
