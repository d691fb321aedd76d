# 006: A heal and an overload were worse than in the last release

**Found by** a model, in an earlier check. An hour's split healed in 106 s on half a core, where 6bb436f had taken 75, and an overloaded lab stored less. **It is open.**

Those heals had run on different machines, so the new case runs both builds in turn. It is scaled down. One run, on a crowded machine:

| | 6bb436f | Now |
| --- | --- | --- |
| A node's processor time to heal 5 minutes' claims, with no live load | 2.3 s | 1.3 s |
| Claims that got 201, of 12,000 offered singly in 12 s to 60 nodes on one core | 6,340 | 1,384 |

So the overload is plainly worse. The heal is not, at this size; we did not run the hour in turn. [flow-control.md](../design/flow-control.md#where-the-starved-cores-time-goes) has the causes that are known, and the tries that failed. Nothing more was tried.

With [the smaller window](../design/the-size-of-the-window.md), the case stored 2,867 claims against 6bb436f's 6,765, and the heal cost 2.7 s against 2.6. That is one run on a busy machine. It stays open.

With [cheaper refusals](../design/cheap-refusals.md), five runs stored 4,200 to 4,700 against 7,800 to 9,000. We guessed that the old release only acknowledged more than it spread, but its median node held 95 to 97% of them, and all were ready.
So it really does carry a claim for about 26 µs a node there, against our 46, with every cost included. Our profile of such a load is flat: storing takes 30%, calls 20%, and the protocol with its sockets 23%. The old release was not profiled. The heal cost 2.3 s against 2.0, in one run. It stays open.

Topic: The mesh
