# A retired survivor of a lost lab hands over

> Superseded by [An export says what it vouches for](what-an-export-vouches-for.md).

## The problem

Two foundings never linked, so that a rehearsal could not end a live lab's keys. But the recipe for a lost lab founds it again, and retires the machines that are switched off. Such a machine may have the last copy of a 201, and could never hand it over ([4210](../bugs/4210-a-retired-survivor-of-a-lost-lab-never-hands-over.md)).
A rehearsal follows the same recipe, so the new lab's records are the same in both.

## Options

| Option | Verdict |
| --- | --- |
| Have `retire` refuse a machine of an earlier founding | A machine that is gone for good would stay on the roster. Not built. |
| Link whenever either end is retired | A node that the live lab has retired would let a rehearsal in. Hence a retirement names its founding. |
| Have the new lab dial its retired nodes | That was 3705: a rehearsal reached the live lab as soon as its firewall opened. |
| A link that carries claims one way, and no records | A second kind of link, for one rare day. Not built. |
| **The survivor dials, and takes the retirement only if its own lab is gone** | Chosen. |

## The design

A dialler already says who it is. If the listener's founding has retired it, the listener shows that record behind its own certificate. The dialler keeps it only if the listener has the name that it dialled, and its own trees have lacked most of its roster for 15 s. Two nodes link if one's founding has retired the other.

## Cost

- One optional field in a retirement, and a second certificate that earlier releases ignore.
- A live node takes a rehearsal for its lab if the rehearsal has retired it, runs under a live node's name at that node's address, and can be reached while most of the live lab cannot. That is all that a true survivor sees, too.
- A survivor still needs a new key if no founder has an address that it knows, if a founder has taken its name, or if the survivors are most of the old lab.

Topic: Repair and readiness
