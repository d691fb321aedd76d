# 542. Many lists of large bodies killed a node

Found by a model that tested the guards. A page was encoded whole, after its turn had ended and before it was charged, so one read-only token took a node to 1.2 GiB.

A read's turn now lasts until its reply is encoded, and each 64 KiB of that is [paid for](../design/paying-for-memory.md) first. Single claims, blocks, findings, the roster and the records, which took no turn, have a queue of their own.
The case peaks at 258 MiB, and another agent's p99 fell from 2.7 s to 72 ms. The test is `TestAReplyIsEncodedOnlyIfThereIsRoomOrItIsAlone`: without the fix, a page that was refused took 107 MiB.

**Cost.** One agent has at most 8 of those short reads being worked on at once, and all agents 16.

Topic: The API, clients and the page
