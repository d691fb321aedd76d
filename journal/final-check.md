# The last check

## The problem

The protocol changed until the end, and the fault tests had never run on more than 16 nodes. So a model that wrote none of the
product repeated the check on 7ddb540. The program was built from f8e19fd, which differs only in documents. The two fixes
that followed, 3f057d0 and 38dab9a, were checked again in part.
Of the product's code it read nothing but some tests: the order of imports, and the mesh's simulation.

**Everything here ran on one machine**, with 32 vCPUs, stores on tmpfs, and nodes as processes on loopback addresses. None of it
ran on separate machines, and no power was cut: a kill cannot show a missing fsync. [real-machines.md](real-machines.md) has what did.

## Outcome

No claim was lost, and no count, field or order was wrong. The five promises held in every history here. **A separate run of the same
code on 800 nodes broke the fifth** ([real-machines.md](real-machines.md)), which nothing here showed. Two tests failed with `-long`,
and the first has not passed since.

- **The long heal misses both its aims with the tree on:** 33.2 s against 20, and 1.55 times the missing bytes against 1.5. The run
  before, on the same protocol, gave 1.36, so the bytes are not reliably met. Repair alone took 17.7 s: the tree slows a long heal.
- **A flipped bit in a log segment's header was not found.** `verify` called the store sound, and the node did not mend it. Counts stayed
  right for each of six bytes tried. Only `-long` flips a file's first byte; with those two flips taken out, the rest passed. Since 3f057d0
  the damage is reported and mended, by `verify` too, so a second `verify` passes. The unchanged test passes with the same seed.

[promise-list.md](promise-list.md) has 77 promises, and what held each. Of them, only the flipped bit's was broken here. Statements that `test/` does not
hold were tried by 172 checks in throwaway scripts. One differed from the manual, harmlessly: an empty store's event id is good on any node.
Reading found three more faults in the manual: an agent's right to purge, the tree's fan-out, and no word of a majority that has lost its disks.

## The runs

Each seed was new, and every run of these tests on that code is listed. Up to six ran at once, at a load of 13 to 48; the heals came when it was under 20.

| Test, with `-long` | Seed | Claims sent / held | Result |
| --- | --- | --- | --- |
| `TestAHundredNodes` | 8111 | 70,946 / 63,012 | Passed; agreed 0.8 s after the load |
| `TestAHundredNodes` | 8121 | 68,883 / 60,594 | Passed; 1.7 s |
| `TestAllFaultsTogether` | 8131 | 217,445 / 202,454 | Passed |
| `TestCrashes`, `TestSplits`, `TestSkewedClocks` | 8141 | 109,869 / 97,008 | Passed |
| `TestOneLinkJoinsTwoSides`, `TestRevocationDuringASplit`, `TestFullDiskUnderLoad`, `TestFlippedBitsUnderLoad` | 8161 | 128,034 / 123,097 | Passed |
| `TestFlippedBits` | 8161 | | **Failed** |
| `TestHeal/tree` | 8101 | 843,926 / 841,897 | **Failed** its aims; kept the promises |
| `TestHeal/no-tree` | 8102 | 822,695 / 820,728 | Passed |
| The four tests of a large pool, and `TestInterruptedRefill` | none used | | Passed |
| `TestAPausedNodeCatchesUpFirst` | none used | | Spoilt once, then passed |

Claims that are not held were refused, sent to dead nodes, cite parents that never came, or were 202s whose disk was wiped. The spoilt run's
shell ended while a node was frozen, and that node got SIGHUP; a frozen `sleep` fared the same. Without `-long`, `test/` passed with seed 8151
and two rounds, and so did every other package. All eight planted bugs were caught (seed 8171).

On 3f057d0 these passed: `TestAHundredNodes` (seed 8211; 69,001 claims sent and 61,056 held), both tests of flipped bits with `-long` (8161),
`test/` without it (8221), and the tests of the log, the store and the node.

On 38dab9a, the final code, these passed: `TestAHundredNodes` (8311; 70,039 sent and 62,343 held), `TestSplits` with `-long` (8331),
`test/` without it (8321), and the mesh's tests. The other long runs were not repeated, the heal among them, though this fix changes repair.

## A hundred nodes

`TestAHundredNodes` deals 100 nodes to 20 hosts, and inflicts 30 faults and a revocation in three minutes, at 400 claims a second. That takes
4.5 cores on average, and 4 GB. The lab's 1,333 would need over three times both, and a starved heal says nothing of the protocol.

A host for each node needed no new code, but then one lost disk never holds both copies of a claim. So splits and lost disks hit whole
hosts: each run wipes or restores 30 nodes, five at a time. It had passed twice on earlier code, with seeds 7001 and 7011.

## Wrong guess

That a hundred nodes would be where something broke. Both failures came from old tests at full size, which the default run leaves out.
The hundred's splits last seconds, so it could not show what a 10-minute split does to a large lab.
