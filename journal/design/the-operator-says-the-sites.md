# The operator says what the sites are, and when a lab begins

## The problem

Two defaults guessed what only the operator knows.

- A lab with no zones took itself for one site. A site that was cut off went on giving 201, and lost 3,130 such claims in 10 s ([1022](../bugs/1022-without-zones-a-lost-site-takes-its-201s.md)). Zones had fixed that, but only for those who read of them.
- Numbered founders took an empty disk within 10 minutes of `cluster init` for the lab's first. Installed again in that time, they began a second lab ([founding](founding-a-lab.md)).

## The sites

| Option | Outcome |
| --- | --- |
| Infer zones from round trips | Not built. Two sites can be 1 ms apart. The warning at 8 ms stays, and decides nothing. |
| Give 202 on a small side | Measured in 1022: a site of half the lab still loses all 200 of its 201s. |
| Ask for `--one-site` at each `enrol node` with no zone | Not built. It needs no record, but a flag that every script carries says nothing. |
| **Ask once, and keep the answer in a record** | Chosen. |

The question comes wherever a lab at level 5 gets several hosts: `cluster init`, `upgrade finalize`, and the `enrol node` that adds a second host. Without the third, a lab that began on one machine
would never be asked. All loopback addresses are one machine, so trials are not asked. One zone for every host is an answer too. `--one-site` beside two zones is refused.

`finalize` has a lab in several zones require them. `enrol node` does not, when it brings the second zone: the requirement cannot be undone, and every publish would get 202 until the new node
had filled. It says to run `zones require` then. We took a lab that spreads to be safe only after that command. That is superseded: [the gap was another](../bugs/8750-what-the-rules-for-sites-and-absent-nodes-missed.md). A lab of one host whose `peer` is edited to another machine [gives no 201 until it has said](../bugs/1022-a-lab-that-spread-by-its-settings.md).

## The founding

No bundle begins a lab now, whatever the clock says. The first form had every lab wait for `found`, and ask about loopback addresses too. That broke each script which makes a trial and runs `serve`, and gained nothing for them.

| How a trial on loopback begins | Outcome |
| --- | --- |
| A mark in each founder's folder | Built, and dropped. A copy of the bundle has the mark too, and would begin the lab again for ever, which is worse than ten minutes. |
| A mark that holds its own time of birth | Not built. A folder that is copied onto a disk mounted in its place would not begin. |
| **A file for each founder in the lab's folder, which its first start removes** | Chosen. No bundle has it, and it serves once. |

A copy of the whole lab's folder from before its first start still begins again, as a second `cluster init` would.

Topic: Running a lab
