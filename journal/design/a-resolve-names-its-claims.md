# A resolve names its claims

Topic: Counting

Bug 8653. It adds to [a resolve lists what it closes](a-resolve-lists-what-it-closes.md).

## The problem

A resolve listed dates, and past 4,096 of them a span for each origin. So it closed a new sighting that had the date of an old one, as in a batch with one `default_at` or with a clock of whole seconds,
or that its origin dated inside its span. Both hid a regression on a real node.

## Why no rule is exact at every size

Expiry can leave any one sighting alone with the resolve, and [a fold](folding-a-large-finding.md) evaluates a few claims at a time. So whether a claim is closed must follow from that claim and the resolves.
Then either the resolve has some bits for each claim that its node held, or the claim says that it came later. A block has 640 KiB, and a finding can have ten million claims.
A claim can speak only of a resolve that its node had, which a node that is cut off has not.

## Options

| Option | Verdict |
| --- | --- |
| A count in each span | Not built. Expiry lowers what is held, so a drop would close a regression, and a fold cannot count. |
| The signing node moves a new sighting off the listed dates, or marks it | Not built. It works at any size, but not across a split or with `at`. Each publish would read its group's resolves, which takes seconds in a hot finding after a start. A moved date changes which claim of a run is the copy, and a retry has to find its first attempt. |
| New names in place of the dates | An earlier attempt, whose code is lost. By its notes it bred four faults, and probably an open count that was too high in joined findings. It was not exact either. |
| A Bloom filter of all the claims | Not built. In 128 KiB it would hide about 1 in 150 such regressions at 100,000 claims, and most at a million. A limit in claims is easier to state. |
| Leave open all that does not fit, or sign many resolves | Not built. It hides nothing, but a shallow bug that every job hits could not be closed, or only by 300 resolves of a ten-million-claim finding. |
| The resolver's node corrects its resolve when such a claim arrives | Not built. It is exact in the end, but needs that node to live on, and to sign for an agent unasked. |
| **Keep the dates, and add names as a further condition** | Chosen. |

A resolve names the latest 32,768 claims that it lists, by 8 bytes of their hashes, and says from which date on the names are complete. A claim's own date closes it only if it is named, or dated before that.

The rule can only open what the dates alone would close, and every claim that the resolver listed is named or too old to need it. So it cannot reopen what the resolver saw, in a finding or in a group.
A date that a claim inherits, from its run's first claim or from a root, is judged as before. That keeps an old log from reopening a bug, and leaves runs, copies, relays, expiry and proofs as they were.
Only a lab at level 5 signs either list.

## Cost

One node, in CPU seconds, one run each on a busy machine.

| Step | Dates alone | With names |
| --- | --- | --- |
| 1,000 resolves, of findings with 50 claims each | 0.15 | 0.26 |
| The first list of those after a start | 0.19 | 0.68 |
| The same list again | 0.02 | 0.01 |
| The fifth resolve of a finding that has grown to 200,000 claims | 4.24 | 4.69 |
| Its first read after a start | 1.43 | 1.98 |
| Memory then, in MiB | 124 | 134 |

The index has no ids, so a cold evaluation reads each listed claim from the log, at about 10 µs. A resolve grows by 8 bytes a claim, and by 256 KiB at most beside its batch.
There is one new needless reopening: a late copy with the very date of its original, once that is retracted.

## What is left (8653b)

- A sighting that its origin dates inside its span, and before the finding's latest 32,768 claims. Sightings with a `built_at` need no list, at any size.
- A claim whose inherited date is listed by chance: a conclusion whose new root has an old root's date or lies in a span, or the copy of such a sighting once that is retracted.
  The root itself stays open in its own finding. To name roots would take a walk for each conclusion, which is quadratic in a chain. To drop inherited dates would reopen a bug at each import of an old log.

A later attempt closed a run's inherited date only if the resolves hold the claim that gave it. That ended the case's second half, and left its first. It also reopened two bugs that nobody had seen again:
a conclusion from an old crash whose first claim is in a joined finding, and one that was drawn after the fix from one old run. It would change what stored resolves close, too, so it was not kept.
For the first half, a node could raise the id of a sighting that its origin dates before its last, and a span could go by ids. That was not built. It needs a mark in every resolve, does nothing for `at`, and changes which claim of a run is the copy.

The store's oracle, the model of `test/counts` and the history checker were taught the rule.
`TestHeal/tree` failed one run of four, at 1.67 times the missing bytes, with no promise broken. Its six cores were also running the linter and other tests, which is [K43](../bugs/K43-a-starved-heal-receives-too-many-bytes.md).
Names do not compress, so we compared two more pairs on eleven cores: 1.16 and 1.25 with names, and 1.15 and 1.20 without.

## Review

A model that had not written it tried it on real nodes, and found no wrong answer. Each row is one run.

| Trial | Result |
| --- | --- |
| 120 random histories on three nodes, with three dates between them, in joined findings with conclusions, copies and retractions | Each resolve closed all, and each new sighting with an old date reopened. |
| A resolve of 408 KiB, with a full body and 33,759 names | It passed a batch and its retry, a pull, a refill, an export, a proof, a backup and a drop. One nearly as large passed the pending pool with a restart, and a restore. |
| A lab of 0.5.0, upgraded node by node and finalized | All nodes agreed at each step, and earlier resolves kept their ids when sent again. |
| A watch that replays 13,418 claims, 385 resolves among them, twice each | A joined one took 4.7 and 4.2 s of CPU, and 5.2 and 3.9 with the names ignored. |
| The checker's labs of heals, zones, availability and expiry through crashes, and eight planted bugs | Passed, and all were caught. |

The checker's load seldom has equal dates, so it shows that names close what they should, and says little of what they leave open.

`none-in-many-falls` failed once, at a load of 110 on 32 cores. A joined watch was 37 s behind, with pauses of up to 6 s, and the audit takes 1.5 s of silence for the end.
It had read 535 events, and a replay of that node's store gave all 551. The audit [now waits until each stream has caught up](../bugs/12850-the-audit-took-silence-for-the-end-of-a-watch.md).
