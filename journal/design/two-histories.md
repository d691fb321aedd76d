# Two histories: a second look

Six bugs were said to be beyond any program, since two histories look the same to every node and need different answers. A model that had written none of the arguments tried to refute each.
It allowed whatever a node has or could cheaply record, as long as nodes with the same claims give the same counts. The attempts were reasoned, and not built. **Four stand, one stands in part, and one does not.**

| Bug | One history | The other | Verdict | Remedy |
| --- | --- | --- | --- | --- |
| 331 | Ada ran jobs 1 and 2, and Bo copies job 1 with her `at`, across a split: 1. | Bo ran job 1. Ada copied it, and ran job 2: 2. | Stands. The hashes decide. | Void the copy. |
| 332 | Bo backdates his copy of job 1: 1. | Job 1 is Bo's, and he sends it late: 2. | Stands. It is 2. | Void the copy. |
| 432 | Bo imports Ada's file before she does with `--run`: 1. | Both ran a tool that gave the same bytes: 2. | Stands. It is 2. | The copier retracts. |
| 166 | A silent node is dead: drop the old claim. | It is cut off, and has acknowledged a relay of it: keep it. | Stands. It goes, and comes back. | A feed's reader skips ids that it has seen. |
| 824 | A job's second file is from before the resolve: closed. | The job failed again after it: open. | Stands, and [for a file with a time too](../bugs/824-second-report-of-an-old-run-reopens.md). It opens. | Resolve again. |
| 479 | The voided claim that expired was of this log: 0. | It was of another: 1. | It stands only for a flood. [Fixed](../bugs/479-voided-claim-returns-after-expiry.md) for the rest. | Retract it. |

## Those that stand

| Bug | Attempt | Why it fails |
| --- | --- | --- |
| 331, 332 | Go by when each claim was accepted, or sign that time so that all nodes agree on it. | That says who published first. A file can be mailed before its author publishes, so both histories have every order. For 331 it would be a better guess than the hash, but gives each retry another block. |
| 331, 332 | Have the author sign its name or the file's hash as `report` or `key`. | The copier imports the same line, and signs the same. A line that is signed already is a claim, and to pass that on is a relay, which works today. |
| 331, 332 | Find the author by the file's owner or time of change. | A shared folder gives both agents the same, and a checkout gives each its own. |
| 432 | Let a known `report` make its new run a copy. | Then `--run` never counts the same bytes, which is its only use. |
| 432 | Do so only for a log whose addresses were drawn by lot, as [1200](../bugs/1200-excerpts-of-a-recovering-process.md) names a process. | This came closest: chance gives no two such logs. But two machines that resume one snapshot do, and `--run` is then their only way to count. It would overrule what an agent says with a guess. |
| 166 | A lease: a node cites an old claim only while no peer may drop it. | It cannot know how long a split will last. Any claim may be due by the end, so it could cite nothing without a quorum. |
| 166 | In the heal, leave the relay pending, or refuse it. | It was acknowledged and counted on its side. A repeat of an id is the smaller harm. |
| 166 | Keep a stub of each dropped claim, enough to count its children. | The store then grows with all that was ever published. |

`TestHashesDecideBetweenEqualTimesUntilOneIsVoided` holds 331's answer and remedy, and `cannot-tell.txtar` those of 332, 432 and 824. `TestAClaimThatACutOffNodeCitesComesBack` holds 166's answer.
`TestAFeedShowsAClaimOnceThoughItIsDroppedAndComesBack` shows that the claim returns under its own id, which is all that a reader needs.

## 824: some reports say when they were made

The argument wants equal bytes in both histories. A sanitizer's log has no time, and a file's own is that of its last copy, so there it stands. But a SARIF report may give `endTimeUtc`, and then the two files differ.
A scanner's clock may be wrong, but so may any `at`, which we believe.

To date the claim by that time would be wrong for the reasons in [its entry](../bugs/824-second-report-of-an-old-run-reopens.md): it could take another's credit, or be born expired. **What would fix it** is a signed time that only `open_count` reads.
Version 6 has room for one, `built_at`. A scan tested nothing newer than its own end, so the import could give that. It must pass over the fixed times of reproducible builds, or it would hide regressions.

## 479: the node knew, and chose to forget

The two labs hold the same only after expiry, and what expiry keeps is our choice. To remember every voided run does take room that grows with a flood. But that is no reason to forget the one log of this case,
and a retraction already keeps its claims for good.

**What would fix it**, up to a stated number:

| Way | Cost |
| --- | --- |
| Expiry keeps, for each void, the 10,000 lowest ids with a key. | All nodes choose alike, and only level 3 has keys, so no release disagrees. A late claim changes which those are, so the marking and the checker must both learn the rule. |
| Each node keeps the keys of the last voided claims of its agents that it dropped, and signs no repeat. | No count reads them, so no nodes differ. It takes a new file, and is lost with the disk or when the agent moves. |

The first is the better, and [a simpler form of it](../bugs/479-voided-claim-returns-after-expiry.md) was built. Past its number the argument does stand.

Topic: Counting
