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

## A second search, on slower machines

CI then failed again, on a false 429. All of the above had been on one machine of 32 fast cores. This time `./test` ran over and over on virtual machines of 8 cores
with `-parallel 16`, which is twice as crowded as CI. At 877f70c only one run in eight was green. Slower cores found more than crowding did: one test that had
always passed on 32 cores failed in both runs on four.

| Test | Cause | Wrong | Fixed in |
| --- | --- | --- | --- |
| `ASecondWitnessGivesOneCount`, and once `ExpiryThroughPowerCuts` | Counts of 1 and 2 at full coverage: the trees still took a dropped claim for stored. | Product | dd718c2 |
| `AHealGivesNoOldCount`, `APolicyRescuesALab`, `BlocksOfAnEnrolledSigner` | A 429 for a caller that waited for each answer ([flow-control.md](flow-control.md)). | Product | d7ea5b9 |
| `ExpiryThroughCrashes`, `ExpiryThroughDrains` | [Expired claims came back](expired-claims-that-came-back.md). | Product | 13c7215, b01bf3b |
| `ExpiryThroughPowerCuts`, twice in about 130 runs | A copy was said to stand. Neither history was kept, so that this fix is its cause is inferred. | Product | 5a65f2e |
| `APolicyRescuesALab` | A full node never saved the policy (below). | Product | 953550d |
| `ALabRollsToAReleaseWithResolve` | The store got its new level at the next upkeep. The test passed whenever its audit took over 5 s. | Product | dcf72f4 |
| `internal/cluster`, 3 runs in 9 | Those machines give outgoing connections ports from 16384, where we reserved ours. | Product | 2f6a29e |
| `Heal/tree` | Live claims were billed to the heal (below). | Test, mostly | 672f430 |
| `WithheldBytesLeaveTheDisk` | Its timing decided how much expired, and one claim in 21 is too little for a file to be rewritten. | Test | 87481af |
| `AnswersEqualAPlainWalk` | It wanted full pages, but a page ends after 2 s, and the process seems to have stalled for that long. | Test | e89859d |
| `AnIdleLaneGivesWayToANewcomer`, once under the race detector | It took the order of replies for the order in which connections fell idle. A sleep between the two gave the same failure. It now waits until the server has counted each as idle. | Test | |
| A full store's test, 12 to 19% of runs | The store gave up its reserve to shrink its tables, and then reclaimed nothing until it had the reserve back. We first blamed a race, and a mutex changed nothing. None of 360 runs has failed since. | Product | de61285 |

**A slow pull was taken for a lie.** The long expiry test failed on a machine with over 250 runnable threads, which we take for the cause of some very slow pulls. Every promise was kept, but six nodes had shunned
honest peers for a minute, with their tree links, since a pull had not ended in 20 s. That time includes the puller's own jobs. A simulated node whose disk stops for 25 s does the same to its only peer.
Leaving one's own time out would not excuse a slow peer, and would let a liar stretch the term. So such a pull now only loses its link and its place, like one that stalls, and nothing is shunned on timing alone.

**The full node.** A store gives up its reserve when one of its own writes fails. This one had been restarted, had taken its reserve again, and lacked no claim, so the first
write to fail was the policy's record, which is not the store's. The docs' advice, to give `retain` to that node, got 507 too. I first thought of keeping no reserve on a nearly
full disk at a start, but a disk can also fill while the node is idle. So the records now tell the store, and try once more.

**The heal's bytes.** A node may receive 1.5 times what it lacks, and got 1.51 to 1.68 in about two crowded runs of five. I blamed the pull. A count of the frames that each node received, in six labs on six
cores, showed the backlog once, at 0.62 to 0.69 of what was lacking. The rest of what was lacking had been published during the 5 s of the heal. That came down both trees, as it does when a root is 50 ms late.
After the lab's split of ten minutes it would be a hundredth. Leaving live claims out of the sum would have needed a new limit, so the test keeps its limit and runs with nothing beside it.

**No tmpfs or priority.** The availability tests are now subtests of one that is not parallel, so nothing of their package runs beside them, and CI runs that package alone. That replaces both their
crowded run and their second one. The rolling upgrades and `AnyNodeNamesTheSick` still have tmpfs and priority.

**One build for each edit.** A dozen tests each compiled the edited runtime at the same moment, since none of them found it in Go's cache yet. They now wait for one build.

**The simulation's other seeds.** It cannot fail by chance, but any change to the mesh draws its numbers afresh, and some limits lie inside their noise. Over eight seeds the long overload's p99 was 415 to 612 ms
against 600, and that with two frozen roots 1.00 to 1.07 s against 1.05. 356cd6f was landed on seed 1 alone, and broke four scenarios on seeds 2 to 4 and five of `-rules`. One of those was a real fault: each small part from a slow
peer began a node's wait for a turn afresh. The five rules had only been needed by luck in large scenarios, and four scenarios of two or three nodes pinned four of them at once. None of that is in the product, since 356cd6f was
reverted. Run all four seeds and `-rules` before landing a change to the mesh.

## Known, and left

`TestHeal/tree` still failed once in 27 runs of 003a04c on 8 cores, with only its twin without trees beside it. That heal took 3.3 s and received 1.58 times. Twenty others took 0.4 to 1.2 s, at 1.24 to 1.36.
In the slow one the second tree changed its uplinks in mid-heal. The cause was [found later](giving-up-on-the-wrong-peer.md).

A limit that lies inside its noise needs more room from the product, or a scenario that measures its rule directly. The two above have neither.

The real-process tests share 50 blocks of ports on a machine. One run on 32 cores fits; several at once do not.

An audit starts again if a node holds less after it than before. It misses a node that drops claims and takes them back in between, which was seen once, before b01bf3b.

Topic: Tests
