# 324. On a machine with a wrong clock, a late retry was a second claim

**Found by** a model that checked recorded histories, at d75eae1. A host was steadily 10 s fast. Its agent observed and retracted, and the first request came again 7 s late. It got a second id, and the count was back at 1.

**Cause.** A `default_at` is corrected if it is nearer to the machine's clock than to the lab's time. Both move on, so the guess flips once a request is older than half the error.
[320](320-retry-of-a-moved-claim.md) had seen only the rarer form, in which the clock is put right between two attempts, and had left it. The same tester then
found a third: a node that restarts takes its own clock for right until it hears two other hosts.

**Fix.** The guess now dates only a first attempt. Before it is used, the node works out the request's id under each other time that it could have been given, and takes one that is under way, pending or accepted (`publish/retime.go`).
Those times are the one sent, that less the present error, and that less each error which the node has applied to times like it. It keeps those in the file `corrections`; our first fix kept them in memory, and missed the restart. On a machine whose clock has been right there are none.

| Option | Why not |
| --- | --- |
| Always correct | An agent on another machine, with a right clock, would be dated wrongly by the whole error. |
| Correct only callers on this machine | A proxy or a container hides where a caller is. |
| Never correct | A clock that is a year out would date claims so, or have them all refused. |
| Look through the finding for a claim with the same microseconds | It needs no memory, but every publish on every machine would pay for it. |

**Test.** `TestARetryIsTheSameClaimWhateverTheClockHasDoneSince` changes the error between two attempts, in six ways, and restarts the publisher. Without the fix it got a second id.

**Cost.** On a machine with a wrong clock, a publish is signed twice. Two requests with the same text, whose times differ by the error to the microsecond, are one claim there.
Such a machine writes one small file for each new error, and at most once an hour after that.

Topic: Clocks
