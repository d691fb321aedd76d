# Named states for a pull, and one pass over the roster

**Problem.** At 6bb436f a `pull` had 37 fields, ten of them flags, and nothing said which could be set together. Two loops chose peers, each with its own shuffled list and
timer: one swept the nodes outside the tree, and one asked for a turn. Cuts had already taken away the fields that served the search for old claims.

**What changed.** The flags turned out to be three independent things, so they are three small enums and not one:

| | Values | Was |
| --- | --- | --- |
| `state`: the comparison | comparing, preparing, asking, compared, rechecking | `working`, `asked`, and `comparedAt != 0` |
| `role`: who fetches | small, overtaken, backlog | `backlog`, `overtaken` |
| `turn`: the peer's permission | unasked, wanted, granted | `turn`, `granted` |

One enum for all of it would have needed a state for each combination, since a pull fetches while it compares and can become a backlog at any point. The pull has no flag left.
The intake's own queue, with its checks ahead, became calls to the store's pipeline.

The two loops are one pass, whose pace and filter depend on whether the node seeks a turn. Every scenario of heals, pulls, rivals, turns, splits and restarts passed unchanged after
each of the two steps. Neither was meant to gain speed, and neither was timed.

**Not built: the stalest peer first.** The design proposed it. But all nodes have the same watermarks, so all would choose the same peer, and the stalest is a dead one.
[healing-by-turns.md](healing-by-turns.md) had already tried the stalest of four, and deleted it. The order stays random.

**A second lost at each cut.** A pull that found its peer at an earlier cut rested it for a second, though the peer follows within milliseconds. About one cut in five then left
`synced_at` 1.4 s old ([brief-drops.md](brief-drops.md)). That rest now ends when the peer is heard at the same cut.

Topic: Repair and readiness
