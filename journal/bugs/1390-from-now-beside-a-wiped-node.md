# 1390. `--from now` beside a wiped node skips a backdated finding (open)

This is what [the record of arrivals](../design/arrivals.md) leaves of 486. A model that tested it from outside started a new pager beside a node that was refilling an empty disk.
Findings that were published after that start, but dated ten minutes back, were never paged.

**Cause.** A node that refills cannot tell when the lab accepted what it pulls, so `GET /v1/standing` goes by the claims' dates.

It was first written down as a limit. But the two histories are not alike to every node: any peer that kept its disk knows which came first. So it is a bug, and a lost page.

Not tried: to have the refilling node ask a peer for the digest or the ids of what that had accepted at the time. To skip nothing would lose no page, but would page every finding that stands.
