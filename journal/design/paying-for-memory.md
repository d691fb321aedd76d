# Paying for memory before it is taken

Requests were charged before they were read. Replies were charged after they were built, and results and events not at all: [540](../bugs/540-relays-of-one-large-claim.md), [542](../bugs/542-large-pages.md), [543](../bugs/543-slow-watches.md).

Now a call holds a *share* of a budget, and enlarges it before it takes the memory. All that is encoded goes into an *outbox* of 64 KiB chunks, of which only the first is free. What a reply is made from lives only within a turn, or under the share.

| Call | When there is no room | Why |
| --- | --- | --- |
| A body, or a read | 429 | Nothing has been done yet. |
| A publish's result | It waits for 4 MiB, is read, and gives back what it does not need. | The claim is stored. A caller that retried with no time would make a second. |
| A stream's step | It waits for 1 MiB, in the same way. | A step cannot be taken back. |

What is awaited is within what each agent is assured, so a call waits only for its own agent's.

| Not chosen | Why |
| --- | --- |
| Reserve a read's worst case | That is over 64 MiB for an explanation, so an agent could make one at a time. |
| Encode straight to the socket | A slow reader would keep the turn or the values, and replies would lose their length. |
| Drop a stream that has no room | A healthy stream would be cut whenever other agents filled the node. |
| One budget for replies, results and events | An agent's slow page would hold up its own publishes and watches. |

`TestNoCallTakesANodePastItsMemory` floods each operation of `/openapi.json` in turn, on a real node with the largest claims. It does not try several kinds at once, nor long headers.

Topic: Publishing and load
