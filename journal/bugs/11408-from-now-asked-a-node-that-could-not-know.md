# 11408, 11800, 8501b, 10910, 11401, 11401b and 13000. `--from now` asked a node that could not know

A model testing real processes found them. The first four missed a page, and the others paged old bugs.

| Bug | Cause | Fix |
| --- | --- | --- |
| 11408 | With `--if`, the group was taken as it is now, so a bug that a later link confirmed was skipped. | A watch names each group's subjects as of its start. The pager matches the two watches by those, and asks no question. |
| 11800, 8501b | A first fill brings old and new alike. Only the dates of claims were doubted, and never a revocation or a backdated claim. | The watch says when it began later than was asked. The pager then skips nothing, and marks what may be old with `in_doubt`. |
| 10910 | The pager took the time from a node that had yet to correct its clock. | It asks once a watch has opened. |
| 11401, 11401b | The whole naming had 1 s, so a large or distant lab passed for a node that was down. | Only the opening is limited. Where the node says that it knows the past, no date is doubted. |
| 13000 | The fix of 11408 needs the subjects, which 0.6.0 does not name, nor any node past 64 KiB. So old joined bugs were paged, unmarked. | The pager then asks for the group. It knows 0.6.0 by the lack of `past`, and a long group by a single subject. It skips by an answer from its first second. By a later one it only marks, since the link may be new. |

The cost is deliberate, since a missed page is worse than an old one: a pager that first starts before its node has filled an empty disk pages every bug that stands.
To refuse such an `as_of` with 410 was not built, since a pager of 0.6.0 would ask again for ever.

11415 is left: what the lab confirmed while the node was down, but before the start, is paged. The node cannot tell it from backdated news, so it too is marked.

The tests are in `internal/api/pager_fromnow_test.go`, with `TestFromNowTakesNoTimeFromANodeThatIsNotReady`.

Topic: Watches and the pager
