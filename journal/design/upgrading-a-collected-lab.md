# Upgrading a lab that has dropped claims

> Superseded by [One manifest](one-manifest.md).

## The problem

The upgrade test knew only a lab of 0.1.0, which could drop nothing. A recorded lab of 0.2.0 that had dropped claims opened whole, but it had one
node, and one node is always in sync with "all the others". So the test now has each release found, fill and, in 0.2.0's case, collect a lab by its own
guide, and then runs the changelog's steps. It passed, and the nodes' logs showed two faults all the same.

**Every node took its own disk for an old copy.** `mesh.state` says how far the log was flushed, as a count of claims and the last one's random stamp. A
rebuild gives no numbers to dropped claims, so the count was past the end. A distrusted disk makes no majority. With all of them distrusted, the lab
answers no read until every node on the roster is back, which among 800 machines is never. The test's four were all up, and it was ready in a second.

**An old watch's event id got 422.** It is one field short. Programs that follow 0.2.0's docs start afresh on 410, and give up on 422. The pager takes
both, which hid it. An id that ends between two fields is now a 410.

## Options for the first

| Option | Verdict |
| --- | --- |
| Tell operators to retire dead machines first | No fix, and a later rolling upgrade would distrust each disk in turn. |
| Keep the numbers through a rebuild | The log does not say how many claims were dropped, and the old index cannot be read. |
| Save a position in the log, which a drop does not move | Right for new files, but 0.2.0's have none. |
| Look for the stamp near the head, after any rebuild | Written first, and wrong. Damage in the middle of the log lowers the numbers too, and that disk has lost claims. |
| **The same, only after a rebuild for another release that met no damage** | Chosen. |

A stamp has 32 bits, so the search goes back 65,536 claims at most. Each case that it misses errs towards distrust: a node that is stopped in the middle of the
rebuild, or one whose newest record has itself expired. A file that is deleted from the middle of the log, in the same stop as the upgrade, is not noticed
until the node compares with a peer.

## Old programs

We ran each release's own tests against the new node once. Both Python suites passed. The command scripts failed only on reworded messages, and on breaks
that the changelog names: `retain` without `--yes` and `--grace`, SARIF subjects, MCP's batches, and an old command that takes `--authority`. The test keeps the
old command, the old Python client, a pager that runs through the upgrade, an old pager's state and an old export.

Topic: Running a lab
