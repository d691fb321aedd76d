# 7116. A new disk on a narrow line stored next to nothing for minutes

One node of four starts on an empty disk, behind a line of 1.2 Mbit/s. The lab has 40,000 claims, about 26 MB, of which that line can carry some 15,000 in 75 s.
At 8f388021 the node had by then received 10.5 MB, and held 1,644 claims. [The new rules for pulls](../design/live-work-comes-first.md) did not mend it: at c19e5e64 it held 822.

## Cause

A trace of its messages showed that nine tenths of the bytes were lists of ids. The first block came after 56 s.

- A pull with a turn asked for as many ids as one answer holds, which is 720 kB, and at once for the next such answer. Its blocks queued behind both.
- On a narrow line every peer seems slow, so the node asked a second and a third. Their lists shared the line with the first's.
- A pull that brings no claims in 20 s is dropped, and so is one that a rival replaces. Its list went with it.
- A third pull, which could not even ask for a turn, went on listing up to 270 kB at a time.

## Fix

A line counts as narrow for 20 s after a pull has waited 2 s for frames that were slow to arrive. A pull then lists 4,096 ids ahead of its blocks, and as many more as it has so far taken in 4 s.
A large pull that may not ask for a turn is put off at once.

| Option | Why not |
| --- | --- |
| Count a list's bytes as progress | A peer could then hold a pull with invented ids, and the blocks would still wait behind the lists. |
| Hand a list on to the pull that replaces it | Another peer may lack some of those claims, and would be shunned for not supplying them. |
| List four times what the pull has found | A pull that has found 8,000 is back at lists of 720 kB, whatever its line. |
| The same limit on every line | Built first, and it gave 14,828 claims. But it took a slow store for a slow line. In a simulated heal, nodes then made 3.7 to 5.2 dials after their backlog, against 3.7 to 4.4 on the same four seeds. |

On real processes the node now held 15,536 claims after 75 s, for 10.7 MB (one run, on a busy machine). In the simulation the line carries 1.4 to 1.5 bytes for each of a claim's, where it carried 7 to 15 (five seeds).
Peers are still changed, at gaps that double, and each change costs about 300 kB.

`TestANewDiskOnANarrowLineSpendsItOnClaims` is the case in the simulation.

A model that had not written it ran the real case on other lines, once each, side by side on a busy machine. The simulation's test wants half of the bytes to be claims', where the old case passed at an eighth.
When the line was then widened, every lab agreed within 2 s.

| Nodes | Line, Mbit/s | Seconds | Claims held, before | After |
| --- | --- | --- | --- | --- |
| 4 | 0.4 | 75 | 0 | 1,370, of some 5,000 that the line carries |
| 4 | 1.2 | 75 | 0 | 15,265 |
| 4 | 6 | 25 | 19,420 | 27,560 |
| 2 | 1.2 | 75 | 16,144 | 17,476 |

Topic: The mesh
