# Three long seeds on too few cores

## The problem

Ten fresh seeds of `TestExpiryThroughAllFaults -long` were to pass in a row. Seeds 7101 and 7102 passed on 91daeb9, one at a time on a busy machine of 32 cores, and seed 1 on 8028af5.
To save time we then ran three at once on 16 cores (c0c39e0). **All three failed.** A marking took 10 to 42 s there. Whether the older code would have failed too is not known.

| Seed | What failed | State |
| --- | --- | --- |
| 7115 | About 14,000 expired claims came back on nearly every node. No count was wrong and nothing was lost. | Fixed for that case in 0859a58. The seed was not run again. |
| 7111, 7113 | A node that was stopped just as its horizon moved came back at an earlier cut, and was still `catching_up` after 60 s. The test ends there, so these two histories were not checked. | **Open** |

## The claims that came back

A wiped node refilled from a peer at the lab's cut, and began to mark. Two seconds later it pulled 14,177 claims from a peer that had yet to drop them. A marking spares what it has not judged, and was made again only once it had
missed a sixteenth as many as it judged. It had judged 412,000, so it kept them all, and its peers pulled them from it within 6 s.

| Option | Verdict |
| --- | --- |
| Refuse old claims from a lagging peer while marking | Not built. Watermarks pass between nodes at one cut, and would then cover claims that were refused. |
| Measure what is missed against what is dropped, on every node | Not built. A restore would put off the whole lab's cut more often. |
| Mark again for any missed claim, if behind | Not built. One agent with backdated claims could keep its node behind for ever. |
| Mark again past 64, if behind (0859a58) | Built first. A second reader showed the same fault in it: 65 old claims in each marking, as from an import, made ten of ten stale. |
| **The same, once for each cut** | Chosen. |

So up to 64 can still come back until the next cut. So can more, if the marking began before the cut was in force, in a second marking, or between the last count and the drop: that reader
put 1,000 in that gap, and all stayed. Counting again in the writer's last turn would close it. By reading, claims that are counted twice as coming from a peer at the cut can also hide missed ones. The price is a second marking on a node that is already catching up.

## The node that stayed behind

Both nodes had two uplinks and took live claims, and logged no large pull and no drop. Their peers took 9 to 18 s over that time's markings. We first blamed the 20 s term of a pull, but pulls across a cut took about 1 s in the third lab.
What is left to suspect is a marking that is made again or cancelled, or a node that is never in sync within 5 s of having marked. The log says neither, and should.
None of the 4,804 claims that one of them accepted meanwhile was old, which rules out a stale marking there. Both had been restarted twice across one cut.

Topic: Expiry
