# A switch that broke every run of `-rules`

`-rules` builds the mesh once, with a switch at each rule, and wants each rule's scenario to fail when that one is thrown.
On 32c7445 six scenarios passed without their rules. A little earlier five had, and were given new scenarios (85a86c4).

**The wrong guess** was that changes to pacing and repair had left six rules with less to do. Sweeps seemed to agree: without
their rules the six passed on 1 of 12 seeds, 2 of 6, 5 of 12, 10 of 12, 5 of 6 and 6 of 6. Five new scenarios were drafted, and none is kept.

**The clue** was in one log: a lab of six nodes was ready after 17.5 s. The product's is ready at once. It took as long with no switch thrown.

**The cause.** One row replaced `l.Level() {` by `OFF || l.Level() {`. 2fbc15a turned that `if` into an early return,
`if !l.Level() {`. The text still matched once, and became `if !OFF || l.Level() { return }`. So in every run no watermark
came by a tree. A scenario could then fail for that alone, and count as proof of its rule.

With the row mended, each of the six fails without its rule on 20 seeds of 20. Three others then passed, which the fault had hidden:

| Rule | Passed without it | Why | The new scenario |
| --- | --- | --- | --- |
| Confirms share a flush | 12 of 12 seeds | With a quick keeper, the spacing of Confirms is probably enough | One flush takes 100 ms: 2 Confirms, against 42 |
| A quiet zone is tried before it is given up | 1 of 6 | Watermarks may come in time, by luck | Only copy links cross between the zones |
| The first tree does not name a few blocks that wait for it | 12 of 12 | Probably that pending claims now go to the first root (434c504) | The second root's way up is slow: no claim only named, against 183 |

Each new one passes with its rule, and fails without, on 20 seeds of 20. All three rules stay, and so do the old scenarios.

**The control.** The build with switches must first give the product's very trace, for a minute of random faults among 21 nodes.
It takes about a second, and fails on the old row. It does not reach rules that the run leaves idle, such as those of zones and cuts.
Running every scenario again with no switch thrown would reach them, but would at least double the time, and the six show that a scenario may pass in a broken build.

Topic: Tests
