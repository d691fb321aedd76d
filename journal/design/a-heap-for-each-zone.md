# A heap for each zone

## The problem

A tree kept to a site only if the others were over 5 ms away. The zones of one cloud region are nearer than that, so two tree links in three crossed, and so did most refills. A cloud charges for those bytes.

## The options

| Option | |
| --- | --- |
| Sort the places by zone | Not built. Nodes that differ on the order of places can make a cycle, and they would differ through an upgrade, and whenever a node changes its zone. |
| Take a node in another zone to be far, as if by its round trip | Not built. Each node would have to search for a near uplink, and the trees would have whatever shape that left. |
| **Keep the order, and change only which earlier place a node prefers** | Kept. The nodes of each zone make a heap in that order, and the tops of the zones make another. |

A node tries its own heap first, and then any earlier place, as before. With one zone or none, the trees are as they were. An ephemeral node whose zone has no permanent one goes with the root's zone, so that an empty slot is never a top.
A node that looks for a peer to pull from goes over its own zone first. Audits still pick any node.

## Results

`bench/yardstick zones 99 --rate 1000 --backlog 20000`, in three zones on nine cores, counted by nftables. Each figure is one run. Other work took 12% of the cores in the first row's.

| | Bytes that cross under load, % | In ten refills, % | Median delay, ms | Busiest node, µs a claim |
| --- | --- | --- | --- | --- |
| c19e5e64 | 69 | 88 | 47 | 275 |
| Now | 8.0 | 2.5 | 44 | 353 |

Each rule's simulated scenario fails without it. We did not measure them apart on real nodes.

## What it costs

- A root has a child more for each other zone, up to ten, and the nodes of those zones are one hop further from it.
- A zone whose hosts all lie in one half, by name, can have inner nodes of both trees on one host. They are different nodes, unless the zone is so small that it has few leaves.
- A node of 0.5.0 still prefers its old parent, so the saving comes as the lab is upgraded.

## Review

A model that had not written it upgraded half of 18 loaded nodes in three zones from 0.5.0, cut one zone off, healed it, and wiped another.
The checker found every promise kept, in two runs with different halves. Nodes of the untouched zone refused at most 5 calls each, and those were not examined.

Topic: Spreading claims
