# Rebuilding the mesh round cursors and watermarks

## The problem

At 9f18561 a node was ready because of something that had once happened, and stayed so. Nodes that were wiped, full,
read-only, paused or cut off gave old counts at full `connected`, and two of the guide's runbooks lost acknowledged claims.
Readiness, second copies and `connected` each had their own guesses, all inside one `Machine` of 171 methods. Ten of its rules
could be switched off together with no test failing.

## What replaced it (615cadf)

- A tree link is a cursor into the log. It says what it has skipped, and the peer pulls that. This replaced the ring of recent
  claims, replay on a new link, Offer, Want and Nudge.
- A mark follows the claims that it covers, and lists the age of each of its sender's watermarks. A node that is level with the
  sender takes them. `connected`, `synced_at` and readiness are counts over that one table.
- Each part is a package, so the compiler keeps it out of the others' fields. The machine routes between them.

The notes of that first day's work were lost, so this page has no figures for designs that were tried before 615cadf.

## Before and after

Counted by a parser over the state machine's packages, without tests, the wire format or the driver. After is c18ec71.

| | 9f18561 | After |
| --- | --- | --- |
| Messages | 17 | 15, two of them for expiry |
| Methods of `Machine` | 171 | 19 |
| Methods of the largest type | 171 | 46 |
| Methods in all | 200 | 320 |
| Constants, without enumerations | 76 | 94 |
| Lines | 3,392 in one package | 4,963 in ten |
| Rules | Never listed; ten known to be needed by no test | 107 listed, each with a scenario that fails without it |

So the protocol has fewer messages and much smaller parts, and **as a whole it is larger**. We had aimed for smaller. It now also
tells old disks, hands over a whole log, sheds load, follows sites and serves expiry, and small accessors between packages add
methods. We did not count how much of the growth each of those is.

## Switching each rule off (6c4fe4b)

`simulation/rulelist_test.go` lists each rule with an edit that disables it. `-run EachRule -rules` builds once with all the
switches, and runs each rule's scenario with that one thrown. What counts as a rule was our choice: a branch that decides
something, and not a check of a peer's input or a plain bound.

In the first run, which left out repair's rules, 20 of 71 passed without their rule: 17 in the scenario that we had expected to catch them, and 3 had none.
That was after we had written a dozen scenarios for the purpose.

| Outcome | Rules |
| --- | --- |
| Deleted | Dropping a child's old link when it joins again: the link times out. A root dialling a lower rank that it meets in a pull: its own search gets there. |
| Half deleted | Moving every link's last-heard time on after the node's own stall. Noting the stall as lateness does the same job. |
| Given a scenario | The other 17 |

One lesson was about the simulation. Its claims cite about one parent each, so a chain of pending claims dies out, and the rule
that keeps live claims out of a filling node's pool looked useless (104 pooled against 21). With one long chain it was 999.

Three scenarios that failed without their rule only by luck of timing stopped doing so within the hour, and were replaced by direct ones.

## Faults that the scenarios found afterwards

| Fault | Cause | Fix |
| --- | --- | --- |
| A node went from ready to catching up and back at a first start | Ages are rounded up at each hop, so a peer's earlier, untrusted watermark could look later than its trusted one | It must be a second later to replace it (4509d7e) |
| A node that was cut off in a heal stayed ready for up to 5 s more | The verdict was cached, and a change of the tree did not clear it | f97edca |
| A root that withheld claims, and said that a heal was going on, stopped agreement for good | Audits were skipped during a heal | A heal only halves them (ebb89a6) |
| In 21 to 28 of 200 starts of a small lab, the first claim was late | A node whose first dial was refused waited a second | Passes start 10 ms apart (846a6cc) |

## What got worse

The release never changed a link under pauses of up to 1.5 s. The same workload now changes 26 to 54, and some nodes refuse
reads in it. That is the price of [leaving a frozen uplink](silent-uplinks.md) within 600 ms, and the test's pauses are now 600 ms.

## A root that withholds

Restored to 100 nodes, the release's test gave a p99 of 1.1 to 1.7 s after 30 s on some seeds, where 500 ms is allowed. We guessed that the root's
honest children were being avoided too. A trace showed otherwise: most had left by 16 s, and one or two stayed for good. Pulls from those that had
left brought them everything a second late, so the root held almost nothing that they lacked, and no audit found it out. Auditing the uplink every
3 s did not help. A node now moves when most of the nodes that it covers have been outside its tree for 5 s, and the test passes on eight seeds.

Topic: Spreading claims
