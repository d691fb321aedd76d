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
would never be asked. Loopback addresses count as different hosts, as they do for placing copies. One zone for every host is an answer too. `--one-site` beside two zones is refused.

`finalize` has a lab in several zones require them. `enrol node` does not, when it brings the second zone: the requirement cannot be undone, and every publish would get 202 until the new node
had filled. It says to run `zones require` then. So a lab that has said it is one site, and spreads, is safe only after that command. Nor is a lab of one host asked if a node's `peer` is edited to another machine.

## The founding

No bundle begins a lab now, whatever the clock says. `cluster up` already ran `found`, so a trial is as short as it was.

The tests start nodes in every order, and many test the first start itself, so a call to `found` in each would change what they test. They and `echomem load` put a file `founded` in each folder instead.
That is the old mark turned round: a missing file now means waiting, where a missing `await-found` meant going ahead. No command writes it into a lab that is kept.
