# Ephemeral nodes: the lab is its permanent ones (bug 1021)

## The problem

A machine that died unretired stayed on the roster for ever. Once each machine had been replaced 1.2 times, under 45% of the roster ran, and all reads stopped.
In the prototype's runs on 30 processes, 0.3.0 refused 2,065 of 6,860 reads while 45 machines were replaced, and lost 113 201s when 27 died at once.

## Options

| Option | Verdict |
| --- | --- |
| A lease: a silent node leaves the roster, and its disk is the first copy | Prototyped. A node that was cut off gave 202, and the rest then gave 404 at "3 of 3". So did a 201, after the loss of one disk. The simulation's check of coverage failed. |
| Retire dead machines automatically | It needs the authority's key on a server, and each side of a split would retire the other. Not built. |
| **An ephemeral disk counts for nothing** | Chosen. No rule depends on time, and the roster stays a function of the records. |

An ephemeral node acknowledges a claim only once a permanent node has flushed it. So whoever covers the permanent nodes holds every acknowledged claim.

## What the prototype had left open

| Question | Chosen | Why |
| --- | --- | --- |
| Receipts in a heal | The keeper names an ephemeral node's claims in its own receipts | Watermarks had since come to wait only for what a node itself acknowledged. Without this, the simulation has a node cover everybody and lack a claim. |
| A first holder that is still joining | Not counted | Others may not have heard of it, and would say "6 of 6". |
| A new machine's admission | 45% of the permanent nodes, and a peer that answers | The majority that an empty permanent disk needs guards what that disk had promised. With it, no machine could start after one zone of two was lost. |
| Founding | An ephemeral node never founds, but a sound one ends the wait of blank permanent disks | The prototype had its own wait, which [founding](founding-a-lab.md) has made needless. |
| Clocks | Only permanent hosts vote, and ephemeral nodes follow even one | One bad image would otherwise outvote the lab, and expire its claims. |
| Places in the trees | Permanent nodes first, then slots by rank alone | The prototype divided all hosts in halves, so each new address could move other nodes. The price: permanent nodes are inner ones of both trees. |
| Cuts | They wait for an ephemeral node only while it is covered | The prototype's rule was "while it is in the trees". A refilling machine is, and its uplink stood in for it too, so one new machine held a cut back. |
| The next machine's address | It answers its slot's old record in the change that brings it | That took up to 5 s, in which nobody could dial it. |
| Long-empty slots | Dialled in every other pass | Ten nodes made 2,733 dials to 90 empty slots in 90 s, and 5,424 before. Every third pass could leave one untried for 60 s. |
| An idle node whose watermarks are late | It probes no zone | On a starved lab, 200 nodes probed six each second, and raised 2,359 warnings in two minutes. |

Reads are not forwarded while a node refills, since a peer would then supply a count. [Passed calls](passed-calls.md) later reversed this.

## On real processes

`go test ./test -run AFleetIsReplaced/keeping-all -slots 200`. Six permanent nodes are in three zones. Each slot's machine vanishes three times, with its packets dropped, and a fresh copy
of the bundle starts at a new address. Then all vanish at once, for 10 s. The clients' history is checked. `keeping-some` has a policy with a cut due every second.

All processes shared five cores of a busy machine, on tmpfs. The load was 150 reads a second, and 4,000 claims a second divided by the slots. So these runs say nothing of speed.

| Run | Slots | Outcome |
| --- | --- | --- |
| 1 | 200, with expiry | Failed among the first replacements: the whole lab fell behind. It was probably short of processor, which was not measured. |
| 2 | 200 | Failed after about 490 replacements, with half of the processor idle. This was the leak, below. |
| 3 | 200 | Failed after 50. The cores were full, and the machine's host had taken a quarter of them. |
| 4 | 100, with expiry | **Passed**, on 2.8 cores. Of 4,041 201s none was lost, there was no 202 `local`, and no healthy node refused a read. 1,054 claims expired. |
| 5 | 200 | Ran to the end, on 4 to 5 cores. No 201 of 4,528 was lost, nor any 202 `local` of 353, and 83,803 answers covered what they said. **But healthy nodes refused 55 reads**, so the test failed. |
| 6 | 200, with expiry | **Passed**, at 2936c04, on 32 shared cores. 800 disks were lost, no acknowledged claim was, no healthy node refused a read, and 635 claims expired. Only 2,816 claims were sent, so the load was light. |

Those 55 came within 13 s, among the third replacements. Every permanent node stalled at once, about as often as ten machines started, which suggests the shared cores. Run 6 agrees with that,
but it is one run, on later code. Nothing was refused when all died at once.

In run 4 the horizon stood still through the second replacements, and then moved on. A cut waits up to a minute while any node pulls a backlog, which is the likely cause.

**The leak.** Each new machine's address is a record, and records go to every link. That counted as use, so no link ever fell idle, not even one to a machine that had vanished.
Thirty processes never came near the limit. Records no longer count, and `TestAFleetThatKeepsMovingLeavesNoLinksBehind` fails if they do.

In such churn 23% of an ephemeral node's processor went on taking those records, most of it on working out the whole membership again for each.

The checker had held every reply to `connected` of at least 1, since a node counts itself. An ephemeral one does not, and may give a 201 at "0 of 6". That is now allowed for those nodes alone.

The simulation has 14 scenarios, which passed on 24 seeds but for the leak's, which came later, and 14 switched rules.

Topic: Running a lab
