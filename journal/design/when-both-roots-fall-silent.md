# When both roots fall silent

## The problem

In the 10 s after both roots are lost, the others' p99 should be 600 ms. A killed root closes its links, and is replaced at once. A frozen one, or a machine that has lost power, is left after 400 ms.
The tests of that passed, but they used eight nodes, or 100 claims a second. With a busy lab of 150, whose root's children take turns, the simulation gave up to 2 s.

We followed single claims through it, frame by frame. There were two causes.

- **The old root's children leave one by one,** 17 ms apart, since each had its own turn. Each misses the waves that the new root has made so far, and pulls those claims. But what a node pulls goes down only by being listed, and
  a listed claim is asked for after a wave and three graces: 775 ms on a crowded machine, at each level. Every later claim that cites one waits too.
- **Half of a tree stayed under its frozen root for 1.2 s.** A node leaves early only if the other tree brings nothing either. But the first child to give up there makes waves for its own subtree, which looked like health.

## What was kept

- For 2 s after it takes over, a root sends each new child that is ready one frame of blocks, which goes down that child's subtree. It has all that the root has accepted since two waves before the other tree last brought everything.
- A node leaves a silent uplink early if the other tree has said that its root was overdue *at any time* during that silence.

The worst node's p99 in ms, simulated, over the first 2 or 3 s, which is nearly the longest delay. Three to six seeds each, with waves of 175 ms.

| | 60 nodes, frozen | 150, frozen | 60, killed | 150, killed |
| --- | --- | --- | --- | --- |
| Before | 1,136 to 1,835 | 1,502 to 1,797 | 274 to 733 | 293 to 718 |
| After | 419 to 576 | 382 to 548 | 228 to 249 | 178 to 310 |

On real processes: 60 nodes at 1,000 claims a second, each lab on eight vCPUs of a quiet EPYC. The worst other node's p99 over 10 s, in ms:

| | | The aim |
| --- | --- | --- |
| Both roots frozen, 1a5a7f9 | 1,671 | |
| With short waves | 827, 860, 803 | |
| **And these two rules** | 639, 680, 614 | 600: **missed** |
| Both roots killed | 295 | 600: met. On a busy machine, 201, 219 and, with the repeat in its first form, 631. |
| The first root stopped for 0.4 s in each 0.5 | 217 | 200: **missed**. On a busy machine, 188. |
| An inner node, the same | 137 | 200: met |

The last two are the short waves' doing. The floor for frozen roots is the 400 ms of silence, a wave's length until the last child has noticed, and a handshake and a wave more: about 550 ms.

## What each change gained

We had six rules at one point, and then took each out in turn. Twelve simulated runs, frozen, with the repeat in its first form.

| Without | Median | Worst | |
| --- | --- | --- | --- |
| Nothing | 518 | 612 | |
| The repeat for a new child | 1,117 | 1,752 | Kept |
| Remembering that the other tree faltered | 554 | 1,325 | Kept |
| A child that had led its own subtree sending all of its recent claims up | 580 | 619 | Dropped: nine more copies at the root, for 60 ms |
| Sending the repeat within 50 ms | 534 | 634 | It now goes at once, which needs no timer |
| A sibling's arrival making the heir give up on its own uplink | 457 | 612 | Dropped |
| Not marking a stored claim as pulled when a child names it | 518 | 612 | Dropped |

## What failed

- **Repeating only the claims that no wave had brought.** It changed little. The second tree had *named* the claims of the last 175 ms, and those whose turn had not come could no longer ask for them.
- **Putting the repeat in the next wave.** The second tree's children share one, so each got it up to nine times, and a one-way split received 1.56 blocks for each gained, against a limit of 1.5. A frame for the one child gives 1.05.
- **Leaving after 300 ms, not 400.** It gave 705, 459 and 442 ms. But between two sites whose link loses packets, a retransmission takes 320 ms: `TestTwoDistantSitesKeepUp` had 31 changes of uplink on one seed, against 4.
- **A new first root that sends every block itself** for a second, trusting no name from the second tree. A trace had shown each tree's frames waiting for the other's. It gave 696, 762 and 606 ms.

The figures for 300 ms include the last change. [One patch](when-both-roots-fall-silent.patch) has both, and applies to 153d7ea7.

## A 201 that the survivors lack

In one run that killed both roots, the survivors lacked a claim that had got 201. That is allowed if its two copies were on the two roots. We checked that this is the cause, at 40d9b9e6.

Real processes ran on four busy cores. Six callers published observations through each root, and one through each other node, each waiting for its last reply.
After about a second both roots got SIGKILL, and publishing went on for half a second. We listed each survivor's ids once their digests agreed, started the roots again, and listed every node's.

| | 7 nodes with one `host` | 8 nodes with one each |
| --- | --- | --- |
| Kills of both roots | 16 | 16 |
| Claims that got 201 | 52,240 | 48,127 |
| Of those, through a root | 24,533 | 21,292 |
| Kills after which the survivors lacked some | 12 | 10 |
| Claims that they lacked (most in one kill) | 472 (90) | 199 (77) |
| **Of those, published through a survivor** | **0** | **0** |
| **201s that any node lacked after the restart** | **0** | **0** |

After every second kill we first started one root alone, taking the two in turn. That brought back all 301 claims that were lacking then, whichever root had published them.
So the other root did hold the second copy. All digests agreed within 0.8 s of the first restart.

The promise holds, but this is no rare corner: under load, the loss of both roots' disks at one instant would usually take some 201s. We killed processes, and cut no power.

Topic: Spreading claims
