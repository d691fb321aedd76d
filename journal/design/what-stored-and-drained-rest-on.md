# What "stored" and "drained" rest on

Several losses came from a word that rested on a copy which was not there. So we read each place that gives one.

| Word | Where | The fact |
| --- | --- | --- |
| A peer's "held" | `keeper.flushGroup` | Its index or pool had the claim, and a flush began after that. It is neither leaving nor mending, and known damage outlasts a restart. |
| 201 `stored` | `copies.Request.Answered` | This disk's flush, and that word from a permanent node that is apart by host and zone, and has joined if any such has. |
| 201 in a lab of one | `Copies.Confirm` | This disk's flush. The node has stopped listening for others, and zones are not required. |
| 201 on an ephemeral node | `Request.credit` | That word from two permanent nodes that are apart, or from the only one. |
| `pending` with two copies | `pending.Audit` | That word, for as long as its link stays open. |
| No claim with one copy | `Copies.UnderReplicated` | A peer has flushed the log as far as it went when the doubt arose. Ephemeral nodes' claims count at their keeper. |
| "A 201 means two zones" | `Admin.RequireZones` | Every permanent node was reached after the record was signed. |
| A node is in its new zone | `node.enterZone` | A node outside it has the log and pool, or the zone is empty. |
| Drained | `Mesh.Drain` | Two staying hosts have flushed the log and pool. One that is mending is waited for. |
| Drained onto one host | `handOverToTheOnlyHost` | That host has also read its pool and whole log since the drain began to ask. |

## What the reading found

- **A drain read no claim.** With two holders each can mend from the other. An only holder now reads back first, which costs one pass over its log. It first empties the page cache of it (4215).
- **1341.** A drain left out an old claim whose damaged ancestor might be on an absent node. It now waits until the node has met all the others.
- **175.** An imported pending block had one disk. It is now the importing node's own, and so in its audit.

Three more we at first only argued to have no fix. For [K3](../bugs/K3-the-roots-hold-each-others-copies.md) that was wrong. The fixes that we built for
[1470](../bugs/1470-a-change-of-zone.md) and [1022](../bugs/1022-without-zones-a-lost-site-takes-its-201s.md) failed.

Topic: Spreading claims
