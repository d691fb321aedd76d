# Two processes with one key

## The problem

A copy of a running node's folder was started elsewhere. Each vouched for the one name, so when the first was cut off and took a claim, a peer
answered 404 at "5 of 5".

## Telling a copy from a restart

| Option | Outcome |
| --- | --- |
| The address record changes under a running node | Misses the likeliest copy: a cloned machine with the same settings, which listens on every interface and dials out. |
| A node learns of a higher epoch of its own disk | An epoch from an earlier life with a fast clock looks the same. |
| Peers see two processes at once | They may never share a peer, and a restart overlaps with its own dying links. |
| **Each replaces the other's report, and names it** (f070222) | A report that names this process's random number was made after it started, which proves that both run. It needs no clock. 60 restarts in the simulation gave no false warning. |

## When it is over

Silence proves nothing: a copy that is cut off is the very case. So the survivor stays uncovered until the other's address refuses a connection.
A time-out would have brought the wrong answer back, only later. At first the refusals had to last 30 s. That bought nothing: a firewall that answers with resets does so
for longer, and a process that is started again has a doubt of its own.

## A copy that starts while the first is cut off

No report can name both, so the copy looked like a restart, and a peer answered 404 at "4 of 4" for a claim that the first had acknowledged.
`TestACopyIsNotCoveredUntilItsOriginalIsRuledOut` showed it on 877f70c. The burden is now the other way round: a process vouches for its name only if it can rule out the one before.

| Option | Outcome |
| --- | --- |
| Doubt after every crash, until an operator speaks | Not built. A power cut would need 800 operators. |
| Doubt when the address differs | Misses the clone with the same settings. |
| The folder alone remembers where it last ran, and whether that process stopped | Misses a copy of a stopped folder whose original ran again, and the old machine that boots after a move. |
| The peers alone remember | They forget when they all restart, and the copy's own report replaces the original's, so a second start clears the doubt. |
| A sign-off sent to the peers at a stop | A node is often moved because it cannot reach them. The folder carries the sign-off instead, as the report's version. |
| **Both remember a *place* (host name, first network card, folder, address), and the old address is dialled** | A restart in the same place costs nothing. A container that comes back elsewhere dials itself, and is clear in milliseconds. |

`serve --moved` is for the one case that nothing can settle: the old machine died, and its address went with it.

What remains cannot be told from a restart by any rule, and the API's page says so: a process that has never reached the lab; one whose address was given to its copy, or
is behind a firewall that resets; and a clone in the very same place. We thought of adding the folder's inode, to catch a file copy that takes over the name. Then every
machine that is replaced from a backup under its own name needs an operator, and giving it the name already is the operator's word.

Since [3454](../bugs/3454-305-an-unnoticed-copy-hides-claims-at-full-connected.md), a reset does not rule out the running process from which a folder was copied.

A late copy is noticed within a second of the heal, which is now a test. With one tree that test took 67 s or failed, in two runs of three whose node was the root: an audit found
the original's claim behind the copy's watermark, and the others shunned their uplink for a minute. Not blaming an uplink for an untrusted watermark brought that to 8 s. Two trees shun
no uplink for an audit, so that rule was not kept.

Topic: Running a lab
