# Slewing a clock, and making a machine slow, in tests

## The problem

The fault tests stepped wall clocks and killed or froze nodes. Two kinds of fault got past them at 6bb436f: a time daemon that slews
both clocks, and a machine that is slow and not dead.

## Slews (cb64bc8)

| Option | Outcome |
| --- | --- |
| `adjtimex` | It slews the whole machine. A time namespace has offsets and no rate. |
| Edit only the `time` package, as the steps did | Timers would keep the true rate, and fire early by the node's own clock. Linux never does that. |
| Edit the runtime's `nanotime` and `now` | Chosen. A mapped file lists the slews, so they reach a running node and outlast a restart. |

The runtime still sleeps in the kernel for true durations, so on a fast clock a timer can be 8% late, and is never early.

The checker maps `synced_at` back through the slews, so it holds a slewed node to the same rule as any other, to the millisecond.

Both tests failed on the old protocol by their own assertions. With the root slewed by a second and a leaf the other way, 52% and 67% of the
claims were refused. With 4 s lost and a delay of 7.5 s, a node gave 404 at "2 of 2" as of 48 to 128 ms after an acknowledgement. They pass since a4c022b.

The first form of the second test published once, got 429 from the first fault, and so failed for the wrong reason. It now publishes all
through the delay. This kernel has no netem, so a relay at each node's peer address delays the bytes.

## Slow machines (cb64bc8)

A shell loop freezes and thaws the disk, and not a goroutine: a test that dies while a file system is frozen would leave nodes that
nothing can kill. The shell gets a signal when its parent dies, and ends with a thaw.

The benchmark finds its victim from the nodes' statuses. For a slow disk it must restart the lab to give that node a file system of its own,
and it looks again afterwards. It first counted every failed publish as refused, which took in the 409s that the workload asks for.

6bb436f on 60 nodes, one run each, on a 32-core machine whose load average was 50 to 100. The calm figures show how disturbed it was, so
these say only that each fault bites.

| Fault | Worst other node's p99 to counted, ms: calm, then with the fault | To a 201, with the fault | 429s, for 36,000 claims |
| --- | --- | --- | --- |
| The root's disk | 188; 1,608 | 1,936 | 2,467 |
| The root's link | 356; 5,583 | 2,012 | 36,604 |
| The root's process | 352; 4,785 | 2,394 | 1,323 |
| The root is killed | 187; 260 | 78 | 0 |
| The root is frozen | 474; 547 | 355 | 0 |
| An inner node's disk | 677; 1,968 | 2,017 | 332 |
| Three disks, after 10 s | 185; 450 | 424 | 0 |

A p99 to a 201 stops near 2 s because a node then answers 202, so read the count of claims with one copy beside it.

Topic: Tests
