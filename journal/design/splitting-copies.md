# Splitting second copies by their jobs

One type ran four protocols: a publish's second copy, a handover, the audit of pending claims, and their reclaim. Its `Request` had 32 fields, and the code that chose a peer or read an answer asked at almost every line which kind it had.

| Option | Result |
| --- | --- |
| Named replicas of each pool, in place of audits and reclaims | Not built. It would remove about 450 lines, by a model's estimate, but changes a protocol that has lost claims before. |
| Give each job its own links | Not built. A peer's word for a pending claim rests on the link that carried the publish, and a handover shares a publish's flush. |
| **One set of links, and a type of request for each job** | Chosen. |

`copies/peers` has the links, and puts any `Request` to them. A publish, in `copies`, and a handover, in `copies/handover`, each say which peers suit them, what to ask and what an answer means.
`copies/pending` and `copies/keeper` were nearly apart already. A peer still carries a small struct for the audit and one for drains, since both must end with its link.

To show that nothing changed, we ran the simulated tests of copies, drains, pools, zones, fleets and random faults before and after, and compared each lab's hash of every message and its time. Of 126, 124 were equal. The other two differ between two runs of the old code too.

Topic: Spreading claims
