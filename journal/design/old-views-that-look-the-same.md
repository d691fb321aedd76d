# Four old views that no node can tell

For each of [302](../bugs/302-recent-snapshot.md), [309](../bugs/309-three-limits-of-a-fresh-answer.md) and [513](../bugs/513-moving-a-node-with-one-dead.md), an earlier model argued that two histories look the same and need different answers.
A model that had not written the arguments tried to refute them, by reading and reasoning: none of the attempts below was built. All four stand.
The same argument had been made for [310](../bugs/310-reinstalled-founders-answer-as-the-whole-lab.md), and fell to one step by the operator, so each attempt also asked who else knows.

## Two machines are rolled back together (302)

Of five nodes, C and D are down. Then one of these, after which all but E start:

1. A, B and E lose power.
2. A and B are imaged, give a 201 that E also gets, die with E, and are put back.

| Attempt | Why it fails |
| --- | --- |
| The gap on the wall clock | The power can be off for as long as the second history took. |
| The file system's mount count or lifetime writes | They are in the image. |
| A counter outside the image: a TPM, a disk's own statistics, a hypervisor's generation id | These would tell, where they exist and are not rolled back too. They need privileges or hardware that a node cannot count on, and the case needs only a loop device. |
| Have a majority note each epoch before a 201 | A, B and E are one. To outlast k images, writers and readers must share k + 1 nodes, which here is all five at every cold start. |
| `fresh=true` | The poll hears from four of five, and none of them has the claim. It is no remedy here. |

**Answer:** reads, at 4 of 5. To refuse would stop every lab after a power cut until its last machine returned. **Remedy:** remove `data/` after a rollback. Both are in `TestTwoMachinesThatAreRolledBackTogether`.

## The only founder is on an old image (309)

1. A lab of one reboots.
2. It grows, its founder is put back to an image from before that, and starts cut off.

| Attempt | Why it fails |
| --- | --- |
| Note the growth on the founder before it happens | The image can be older than any note. |
| Ask the operator, as `found` does | Sound, but it treats both alike: no lab of one would come back from a reboot unattended. An empty disk is rare enough to ask about, and a reboot is not. |
| The mark beside the authority's key | No node has that key, by design. |

**Answer:** reads at "1 of 1", after listening for 30 s. **Remedy:** three founders, since every image then knows of two more. Both are in `TestAFounderOnAnImageFromBeforeTheLabGrew`.

## A machine resumes with its clocks unmoved (309)

1. A read comes just after a heartbeat.
2. The machine is frozen for 12 s between the two, and its network returns later than the read.

| Attempt | Why it fails |
| --- | --- |
| Another clock: boot time, the cycle counter, the hardware clock | A hypervisor can stop each. If it lets the wall clock run, the node sees the pause already. |
| The caller's clock | Agents call on loopback, and were frozen too. |
| The peers' resets, or a lease counted in reads | The first read comes before either has any effect. |

Only a message that leaves after the read has come can tell. **Answer:** a plain read is answered. **Remedy:** [`fresh=true`](fresh-reads.md). Both are in `TestAMachineThatResumesWithItsClocksUnmovedMakesNoFreshRead`.

## One node of three is dead, and another reboots (513)

C is down, and B runs throughout.

1. A reboots.
2. A is imaged as it stops. B is cut off. A and C start, give 201s, and die. A is put back.

| Attempt | Why it fails |
| --- | --- |
| The time that A was away, or the boot id | The second history fits in a slow reboot, and both have a new id. |
| A tells B that it is stopping | It does so in both. |
| A and B first agree to fence C, so that A and C give no 201 until B has heard | This came nearest, and is sound. But it forbids the second history, and does not detect it: A and C, a majority, could no longer store a claim if B died. It is a retirement that nobody ordered. |

**Answer:** refuse. **Remedy:** retire the dead node, which is that fence with the operator's consent. Both are in `TestARebootWithOneOfThreeDeadWaitsForItsRetirement`.

Topic: Repair and readiness
