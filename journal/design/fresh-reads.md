# A read that first hears from the lab

## The problem

Watermarks rest on clocks. A machine that [resumes with its clocks unmoved](old-views-that-look-the-same.md#a-machine-resumes-with-its-clocks-unmoved-309) gave 404 at "3 of 3", 12 s after a 201.
`fresh=true` must show, with no clock, that the node holds what 45% of the lab held after the call began, and stay cheap at 1,000 nodes.

## Options

| Option | Verdict |
| --- | --- |
| Wait for watermarks that are later than the call | The prototype: 10 lines, a median of 748 ms and at worst 1,052. A heartbeat is dated by its echo plus the time that the peer held that, so those that queued during the pause read as new. |
| A nonce to one neighbour, and then its watermarks | Two machines on one host freeze together, and the neighbour is fooled in the same way. Not built. |
| Ask 45% of the nodes directly | 450 connections for a read. Not built. |
| Spread each reader's nonce, with the set that has seen it | 125 bytes for each reading node, in every heartbeat. Not built. |
| One rising number for the lab | A node that is behind cannot name a number that nobody saw before its call. Not built. |
| **Asks go up a tree, and its root polls for all of them** | Chosen. It is Raft's read index, with a tree between the reader and the leader. |

Asks, the nonce, the set and grants all ride on heartbeats, for two reasons. A heartbeat already counts only once the claims before it are stored, which is the second half of the promise.
And news is already spaced by the size of the lab, up to 175 ms, which bounds the cost whatever the number of reads. That spacing is also most of the delay in a large lab.

Each tree has its own numbers. With one counter for both, two nodes that are each other's child would ask each other for ever.

## Figures

Real processes, idle, on three cores of a busy machine, 100 reads on random nodes:

| Nodes | Median | Worst |
| --- | --- | --- |
| 3 | 22 ms | 37 ms |
| 5 | 25 ms | 35 ms |
| 30 | 111 ms | 152 ms |

Simulated, at 100 claims a second (`go test ./internal/mesh/simulation -run 'AFreshRead|FreshReads' -v`):

| 100 nodes | Median | Worst | Heartbeats a second from each node |
| --- | --- | --- | --- |
| No fresh reads | | | 18 to 21 |
| One at a time | 350 ms | 489 ms | |
| Beside a root that has just frozen | 377 ms | 932 ms | |
| 10 a second on every node | 475 ms | 551 ms | 35 |
| 100 a second on every node | 469 ms | 644 ms | 34 |

With `-nodes 1000` a read took 0.94 s at the median and 1.3 s at worst. With 100 a second on every node it took 1.3 s and 1.6 s, and heartbeats rose from 12 a second to 22.
The limit of 3 s allows for that.

On real processes with a frozen clock, the read that gave 404 now gives 503 with `fresh=true`.

## Limits

- It is not linearizable. A 201 is on two disks, and 45% of a large lab need include neither. In a lab of three it always does.
- In a lab of two, a node alone is over 45%. So it [also waits for a peer that it counts](../bugs/309-three-limits-of-a-fresh-answer.md).
- It is no remedy for disks that were rolled back, which answer a poll like any others.
- A node of 1a5a7f9 passes no poll on, so fresh reads can get 503 until a lab is upgraded. So they do with `--no-tree`.

Topic: Repair and readiness
