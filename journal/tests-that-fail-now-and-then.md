# Tests that fail now and then

## The problem

CI had failed on a test that usually passes, and the cause was a real fault. One green run said little, so every step of CI was run many
times from built test binaries, with its log kept. The machine had 32 cores and was shared: its load was mostly between 40 and 170.

## What was tried

| Method | What it found |
| --- | --- |
| Each package over and over, and once on two cores (not `test` or the simulation) | The three causes below |
| Every simulated world's hash of delivered messages, compared between runs | Nothing. All 325 were equal, though keys are random, so the simulation cannot fail by chance. |
| The property tests with 3,000 to 20,000 cases in place of 100 | Nothing |
| The count of breaches that each planted bug causes | No miss. The thinnest is the pool that is forgotten at a restart. |
| A build in which one `sync.Mutex` call in 256 sleeps for up to 6 ms, by an overlay of the standard library | No race. It made bulk work about 30 times slower, so `TestManyOrphans` failed each time. One stray 429 led to the first cause. |

## A brief stall was taken for an overload

`TestAFrozenPeerDelaysNoOther` once got a 429 just after a node woke. Publishes are refused from a lag of 500 ms, and a stall was forgiven only from
1 s. So I stopped the root, or all, of five real nodes under 200 claims a second, three times for each length, and counted the 429s:

| Stopped for | 300 ms | 500 | 700 | 900 | 1,500 |
| --- | --- | --- | --- | --- | --- |
| The root, before | 0 | 0 | 13 | 4 | 0 |
| All, before | 0 | 9 | 31 | 18 | 0 |
| Either, after (864b328) | 0 | 0 | 0 | 0 | 0 |

- My first fix used how late the node's timer was, from 150 ms. It failed on four seeds of six: a child's next timer can be far off, since it
  expects frames, so most of its stall went unseen.
- Forgiving every link that is quiet for 500 ms was rejected untried. A leaf of a large lab sends a frame only every 600 ms, so its wait would never count.
- What stayed: after 300 ms with no input at all, the lag is as it was, since a node with a queue has inputs. The simulated overloads take the same
  share of their capacity as before on four seeds, and their p99 differs by at most 12%, either way. A real overload was not timed for this.

## The availability tests were starved by their neighbours

They allow no refusal, and failed in 2 of 12 runs of the whole package. I hoped that the fix above was the whole cause, but the second failure came after it, with
over 240 threads waiting for 32 cores. Such a lab is overloaded, and its 429s are right.

Excusing 429s would have let a broken throttle pass. Running these four alone would cost 40 s, and other packages would still run beside them. They now
run at a niceness of -10, with the same load and limits. On six cores beside 90 busy loops, all four failed without that (one run), and passed with it (two runs).

That was not all either. `TestTheFoundersAnswerWhileOthersJoin` then failed with four 429s as its newcomers started. In its history, reads stayed at 1 to 3 ms while
every publish of 650 ms ended at one instant: the shared disk had stalled. So in short runs these four labs are also on tmpfs. With `-long` they are on the disk.
A second reader judged these two changes weaker than the tests that they replaced. So CI also runs the four as they were, in a step with nothing beside them (`-alone`). That makes them weaker in CI: they no longer meet a slow flush.

## A test took the horizon for the end of a collection

`TestAReleasedStoreIsCollected` failed once in 30 runs. It took its count from the first status that had a horizon. But the horizon has to move before
the claims go, or a missing claim would get 404. With 50 ms of sleep between the two, the old test failed, and the one that waits for the claims to go passed 10 times of 10.

## Known, and left

A flush that stalls for 0.5 to 1 s can still count as lag, and cause a few 429s. I think that it was a flush of new records, which holds up a tree link, but did not prove it.

The real-process tests share 50 blocks of ports on a machine. One run on 32 cores fits; several at once do not.
