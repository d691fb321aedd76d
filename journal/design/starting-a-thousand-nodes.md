# Starting a thousand nodes on ten cores

## The problem

1,000 empty nodes that start together on ten cores were to be ready within 30 s. **They are not, and nothing here is in the product.**
At e6c80eac `bench/yardstick idle 1000` took 64 s, and 0.62 s of CPU for each node, with the script that starts them on the same cores. With 900 nodes on nine cores and the script on a tenth, none was ready after 38 s.
Each figure is one run, on a machine that had other work. From the second run on, another lab's tests shared the cores.

## Where the time goes

We profiled 45 of 900 nodes for their first 30 s. Each had 0.2 s of samples, of the 0.3 s that was its share.

| Part | % of the samples |
| --- | --- |
| TLS handshakes | 24 |
| Reading the lab's records | 15 |
| Building the API's schemas | 14 |
| Asking for huge pages | 7 |

So about a third is the fixed cost of a start, which alone takes the ten cores 8 s or more.
The trees did not form. After 38 s the median node was in a tree of 3, and the largest had 20, while the median node had 16 links, and had lost the most time that is counted.
Our reading is that handshakes time out, after 5 s, and are made again: a node with no uplink dials in both trees, and also visits the roster as a root does.

## Tried: a starved node dials less

[The patch](../paths/a-starved-new-node-dials-less.patch) has a node that is not yet established space its dials by the square of the time that it has lost, up to 10 s.
Trees of over 400 then formed within 35 s, and the first nodes were ready after 46 s. But the cores stayed full, the trees broke up again, and not all were ready after 55 s. It has not been through the simulation.

## Not tried

- Building the schemas at the first request that needs them, and asking for huge pages only once the node is ready.
- A handshake whose time limit grows with the time lost.
- A profile of the kernel's share, for the samples miss a third of the CPU.

Topic: Repair and readiness
