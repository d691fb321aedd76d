# Holding an overload back by the age of the watermarks

## The problem

Sixty nodes on two cores, offered more than they can take, delayed claims by 8 to 15 s and refused reads. 6bb436f did neither. The aim is 80% of the best rate, a p99 of 2 s and no refused read.

## What happens

We logged each node's figures twice a second.

1. The roots need about three times a leaf's processor, so the queue forms there, much of it in their sockets. They report it late and seldom. In one run the lab read 50 ms behind while its watermarks were over 4 s old.
2. So the window stays open, watermarks lapse, and nodes refuse reads.
3. A node that is not ready takes any 65 missing claims for a backlog. That leaves a gap for its neighbours, makes them seek turns, and counts as a heal. About 100 dials and 500 comparisons a second then keep the cores full.

The median watermark's age rose 2 to 3 s before the reported queue did. It needs no report to grow old, and it is what decides whether reads are answered.

## The decision (04e4548)

- For 8 s after the lab was past its window, watermarks that are over 1 s old shrink it too. That fades over up to 3 s, since they grow young all at once.
- Watermarks that are 1.5 s old while either tree is behind count as being past the window. Age alone does not, for a split or a pause looks the same.
- Age holds no publish back for over 5 s, so it never refuses a caller that waits for each answer.
- Heartbeats say that some node is refusing. A publish then waits for 1 s, [and not for 6](waiting-for-room.md).

Each cell has two runs of the command in docs/internals/performance.md, with the builds side by side on a shared machine. The delay is the mean of eight nodes' p99, onset included.
Offered 2,100 a second in batches, 04e4548 stored 2,002. Singly it stored 1,095 of 1,300.

| Offered a second; in a request | Build | Stored a second | Delay, s | Reads refused, of 1,013 |
| --- | --- | --- | --- | --- |
| 2,700; 100 | 6bb436f | 2,208, 2,621 | 1.6, 0.8 | 0, 0 |
| | Before (174677f) | 1,104, 1,329 | 7.7, 8.3 | 38, 142 |
| | After | 1,900, 1,914 | 2.0, 2.0 | 0, 0 |
| 9,000; 100 | 6bb436f | 1,756, 2,445 | 6.1, 2.3 | 0, 0 |
| | Before | 836, 918 | 15.1, 9.0 | 329, 63 |
| | After | 1,621, 1,668 | 2.9, 2.7 | 0, 0 |
| 2,700; 1 | 6bb436f | 2,151, 1,823 | 1.3, 1.2 | 0, 0 |
| | Before | 1,439, 1,216 | 2.4, 2.4 | 0, 0 |
| | After | **1,268, 1,038** | **3.8**, 1.7 | 0, 0 |
| 9,000; 1 | 6bb436f (one run) | 652 | 6.1 | 12 |
| | Before (one run) | 182 | 3.4 | 207 |
| | After | **196, 225** | 2.7, 3.0 | **75, 117** |

**Batches no longer collapse. Single claims gained little, and at 2,700 the lab stores 12 to 15% fewer. 6bb436f still stores more in nearly every run.** When other work took a share of the cores, builds close to this one refused up to a third of the reads at 9,000 in batches.

## Each part

These ran while other work shared the cores, and one build's rate varied threefold. So they show little more than direction.

| Variant | Outcome |
| --- | --- |
| The age, only after the better tree was past the window; 2,700 in batches | Steady once it had begun, but 119 to 146 reads were refused in the onset. |
| That, and either tree with old watermarks | 0 and 25 refused. The p99 was 6 s, from batches that waited. |
| That, and the short wait | 1 and 6 refused, and a p99 of 2.7 to 2.9 s. |
| Without the fading; 9,000 in batches | 44 refused, against 2. In the simulation the fading costs up to a fifth of the rate. |
| A slow rise of the whole share | Simulated labs took only 67 to 78% of their capacity. |
| From 1.25 s and not 1 | Perhaps more stored singly (556 against 453), but more simulated runs failed. |

## What did not help

None of these showed a gain that we could tell from noise, so the pulls of step 3 can still set each other off once a node has lapsed.

- In an overload, taking only a large pull for a backlog, or making one pull at a time.
- Seeking no turn for a busy neighbour's sake, or spacing a starved node's dials by the time that it has lost.
- Taking no less than two seconds of live claims for a backlog, or giving a named claim longer to come.
- Counting a node's late timers as a queue.

Keeping a node ready through an overload was not tried. It would meet the aim by giving older answers.

## What is left

**The onset.** A simulated lab of 40 that is suddenly offered three times its capacity takes 4 s of work in its first 1.5 s, before any sign. In 2 of 12 such runs nearly every node then refused reads for about a second, and at ten times
most runs did. `TestALabWhoseQueuesAreInItsSocketsKeepsUp` therefore leaves out the first 7 s. After them it passed on six seeds, of which the old rules failed five.

Single claims at 9,000 a second were not profiled on this build. Before it, a refusal's reply was 6% of that profile, handshakes 9% and comparisons 10%.

## Wrong guesses

- That the storm of dials was the cause. It follows the first lapse, and damping it alone left the lab as far behind.
- That only one node lapsed in the simulated onset. The check named only the first.

Topic: Spreading claims
