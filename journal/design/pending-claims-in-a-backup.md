# Pending claims in a backup

## The problem

A pending claim is acknowledged, and no backup had it. It waits on two nodes only, so in a lab of 800 the pool of the run's node has almost none of them.

## Options

| A run reads | Verdict |
| --- | --- |
| its own node's pool | It is whole only in a lab of two. Not built. |
| each node's pool over HTTP | A node's API listens on loopback, and knows only its own agents. Not built. |
| the pools of the nodes that report having any | Claims wait for moments all the time, and each change would be a report to every node. Not built. |
| **each permanent node's pool, through its own node** | Chosen. |

## The design

The run asks its node for one page after another, from eight nodes at a time. That node dials a visit for each page. A page is one file, named by its hash, so a pool that has not changed takes no more room.
Pools are read before the accepted claims are fixed, or a claim that was released between the two would be in neither. A node that cannot be read keeps the pages of the last snapshot, so no forget takes them while it is away.

A restore imports them last, the newest snapshot's first. What its node's pool has no room for [goes to other nodes](../bugs/8553-a-restore-put-every-pool-into-one.md). A refusal by all fails the command, but keeps no lab from answering.

## Cost

- Each run costs its node one handshake for each permanent node. That has not been measured in a large lab.
- Each run moves every pending claim twice, from its node and from its keeper, even if it has not changed. After a long split that may be hundreds of MB. Listing ids first would save that.
- No run notices that a pending claim is lost, since a purge looks the same. It stays in the older snapshots until they are forgotten.

Topic: Running a lab
