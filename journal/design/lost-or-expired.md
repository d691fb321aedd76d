# How a backup tells a lost claim from an expired one

## The problem

Under a policy each snapshot must leave out what has expired, or nothing is ever freed. A run took any missing claim from before the horizon for expired. But a policy keeps many such claims, the confirmed findings among them.
So when a lab lost one, the run exited 0, and a forget deleted the last copy ([3200](../bugs/3200-a-backup-takes-lost-claims-for-expired.md)).

## What was tried

| Rule | What broke it |
| --- | --- |
| Believe a node whose disk has been whole since before the last run | An image of the disk brings that date back (3730). Each harmless refill kept two snapshots for good, and a restore of those reopened a fixed bug (3729). |
| Also have the same node prove that its log passed through the last run's place. Believe any node of a lab whose majority has stayed in touch. | A node that was away during the last run has a whole disk (4060). An unbroken majority never held a lost site's claims (4061). It took three facts, one of them a wall clock. |
| In doubt, leave the claims out, fail once, and keep the earlier snapshot | Later runs passed (4065). `--latest` lacked the claims (4073). The last release's forget knew nothing of the doubt (4064). |
| Have each node list what it has dropped | Not built. A drop takes tens of millions of claims, and a refilled node has no list. |
| Mark over the backup | Not built. It is [not exact](replacing-an-export.md). |

Each of the first two inferred, from how a disk or the lab had fared, that a node had once held the snapshot's claims. That fact can be recorded instead.

## The design

A run ends by placing a *bookmark* on its node: a random number for that opening of the store, and a rising one. Bookmarks travel as claims do.

- A node takes a peer's from a heartbeat only once it holds all that the peer then did.
- It saves them in its manifest after a flush. So an image has only those of its own claims.
- It loses them when its store loses anything, and gets back only those that a peer has.

So if a node has a run's bookmark, it has held all of that run's claims, and any that it lacks has expired. That needs no majority and no clock, and holds through any number of restarts and refills.
The run waits up to 3 s for a peer to take its bookmark, or replacing the node just afterwards would raise a false alarm.

Without the proof nothing is left out. The claims count as *lacking*, as young ones always did. So each run fails, a forget keeps the last snapshot that lacked nothing, `--latest` has them, and an older release's forget keeps them too. There is no separate notion of a doubt.
Such a snapshot carries its unproved bookmarks on, so the failures end by themselves when a node that was only behind, or away, catches up. A whole restore gives the node a bookmark named after the snapshot, and those that the snapshot's node had. Otherwise there is `--assume-expired`, which covers no claim that the horizon has yet to pass.

A node of the last release places no bookmark. But it opens its store again whenever that loses a claim, and refuses the `as_of` of any other opening. So such a snapshot keeps its `as_of` (key 140), and a node that still takes that has lost none of its claims (4063, 4163).

The horizon only refuses: a young claim that is missing is lacking whatever the bookmarks say.

## Cost

- A snapshot gains the optional keys 90 (bookmarks), 91 (since which number it is complete), 92 (no drop came), 93 (records are lacking), 94 (after which number it began) and 95 (its node's other bookmarks), and a section 90 (its lowest clock). Its version stays 1.
- A heartbeat has up to 8 bookmarks of 16 bytes. A manifest, and a link's heartbeats for its first 30 s, have up to 64. Each run makes every node flush and save its manifest, at most once a second. This was not measured in a large lab.
- A snapshot of the last release has no bookmark, and a node of that release places none. If a drop comes between such a run and the next, and that release made the first or the node has restarted, the next fails until one has `--assume-expired` (4156). Believing the horizon for that one run would be 3200 again.
- If 64 other processes place bookmarks between two runs of one folder, no node can prove its last. Nor can a lab that was restored from an export.
- A node that is still behind the last run's node after 3 s fails the run. It used to warn.

Topic: Running a lab
