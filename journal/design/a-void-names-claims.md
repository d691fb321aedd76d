# A void names claims

Bugs 1320 and K15.

## The problem

A void covers a span of dates. For claims that were published in the span under other dates, the command signed further voids of those dates.
They also took honest claims that were given the same dates later (1320). And a lone node whose clock was an hour slow dated a claim, and its arrival, outside the true span, so the void missed it and said nothing (K15).

## Options

| Option | Verdict |
| --- | --- |
| Move a new claim's date off a voided one | Built earlier, and not kept: its id then depends on the voids that its node knows. |
| **A record that lists ids** | Chosen. The three functions that parted and bridged dates are gone. |
| List 16 bytes of each id, 55 to a record | Not built. The index finds only whole ids. So a record has 20, and one command names at most 20,000 claims, in the 1,000 records that it could sign before. |
| Read a claim's id whenever a void may cover it | Not built. The rules of the count do no I/O. The index's writer instead notes the seq of each named claim, as the record or the claim arrives, and again at each start. |

The record also has the range of its claims' dates. So a finding outside that range is still counted from its sums.

## A clock that stepped

A claim arrived "an hour ago", after an entry of a minute ago. Either the clock was slow when the claim came, or it was fast at that entry and the node was then down for an hour. The record of arrivals is the same.
So the command does not guess. It voids the span, says that the clock stepped, and exits with 1. `--after CLAIM` goes by the order of the log, and needs no clock.
It exits with 1 for each other doubt too, which were warnings: a claim of another node, a refilled disk, a pending claim, and a node that is away.

## What is left

- A clock that was slow from the node's first start, and was put right across a restart, leaves no step in the record. It looks like a node that was down.
- A backdated import of over 20,000 claims took one further void before. It now takes several runs of the command, or a revocation.

Topic: Claims and records
