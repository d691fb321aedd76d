# A pager that can be killed and moved

> Superseded in part by [A pager reports the present](a-pager-reports-the-present.md).

## The problem

An event id means something only on the node that gave it, since each node accepts claims in its own order. A pager that moved got a
410, started again, and paged on everything that stood. It also never learned of what had fallen meanwhile, because a new watch says
only what stands. The aim: it ends up knowing exactly the findings that stand, and reports none twice without a change between.

## Options

| Option | Outcome |
| --- | --- |
| Event ids that hold on every node | Rejected by argument. No order is shared, and a backdated claim or a heal lands behind any clock. |
| Open the watch with `from=now`, list the findings, and report the difference | Rejected by argument. The list is later than the watch's start. A finding that rises before the list and falls before the watch looks at it is never reported as fallen, if the node merges the two. |
| Have the node mark the end of its first scan | It would work, but adds to the API for one caller. |
| **Take rises from a new watch's own scan, and ask after each remembered finding that it has not named** | Chosen. Once the watch has named a finding, it owes us the fall. The rest are asked after until they fall or are named. When to ask is a guess (the scan has stopped naming), but no answer depends on it. |

A cursor is saved only while no finding is unnamed, and every entry replaces it. So a pager that goes from A to B and back cannot resume
at a place on A that is older than what it reported on B.

## Two nodes are never quite level

A finding that has just risen on A is not yet on B, where it looks fallen. A pager that moved at once would report a fall and a second
rise. Waiting for B's `synced_at` to pass the time of the last report compares two machines' clocks. But a ready node is at most 5 s
behind those that it covers, so the pager just waits until 5 s after its own last report. A move after a longer outage waits for nothing.

## Exactly once

Delivering a report and writing that down are two acts, and a kill can fall between them. Losing a page is worse than repeating one. So the
report is written first, with its number, then delivered, then marked done. The next start repeats an unfinished report byte for byte,
and the webhook recipe sends the number as an idempotency key.

A recipe of the form `watch | while read; curl` cannot be right: what waits in the pipe counts as delivered, and dies with the reader.
Hence `--exec`.

The file is a snapshot and then a line for each entry, rewritten when the entries outgrow the snapshot. Rewriting it for each report would
make the first scan quadratic.

Topic: Running a lab
