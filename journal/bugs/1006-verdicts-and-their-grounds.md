# 1006, 1007: a conclusion and what it rests on

Both were found by a model that used the lab as a triage team would.

## 1006: a conclusion was called a change of verdict

Two agents imported their crashes (`reported`) and each derived `exploitable` from its own. `explain` listed both under `changed`,
since their last word on the subject was another verdict, and MCP said to retract "whenever you change your verdict". Doing so withdrew
the roots, and `exploitable` fell from 2 to 0.

| Option | Result |
| --- | --- |
| Leave out every derivation | Misses a true change: `benign` derived after `exploitable`, both from one crash. |
| Leave out a later claim with a root in the finding | Fixes the report, but not its mirror: one more crash after the conclusion is then a "change" from `exploitable` to `reported`. Nor a chain, whose middle is no root. |
| **Leave out a verdict if either of the two is an ancestor of the other, in that agent's standing claims** | Chosen. |

The walk reads blocks, since the index skips chains. It runs only for a witness that would otherwise be listed, stops at the first hit, and
leaves out all that was accepted before the finding began. A claim's witnesses that do not stand in its finding are no longer listed either:
they have no verdict there to change. MCP's advice now says when not to retract.

`TestAConclusionFromAVerdictIsNoChangeOfIt` holds it, and the oracle has the rule as a plain recursion.

## 1007: a decision's ground was gone, and nothing said so

A decision that is derived from another agent's observation has count 0 and `cited` 1. When that observation was retracted, only
`explain CLAIM` and `roots` changed.

| Option | Result |
| --- | --- |
| Let `cited` fall | It breaks `min_cited` and its index, whose levels only rise, and every watch would need to know what rests on each retraction. |
| Have the commands ask `roots` of each derivation | Calls without bound for one table, and nothing for other clients. `show CLAIM` does this, being about one claim. |
| A parameter that asks for the number | The default would stay misleading. |
| **`cited_withdrawn` in every read of a finding** | Chosen. |

It costs nothing where `cited` equals `count`, or where no cited origin has ever withdrawn anything. Otherwise the roots are walked until each
such origin is seen to have one left. A list must not fail because of one vast ancestry, so past 10,000 derivations, or merges and roots, the finding says
`cited_unchecked`, and `explain CLAIM` gives the exact answer. A watch's events lack it: nothing would tell the reader when it changes.

What it costs, in `BenchmarkReads` with 2% retractions, where most busy findings have derivations and most agents have retracted something: reading a
finding went from 92 to 250 µs, and a page of the newest from 0.9 to 1.0 ms. At first an explanation's rivals had it too, which took an explanation from 0.8 to 4.5 ms, so
they do not. Nothing is cached: a retraction in any other finding could change the answer.

The oracle checks it in every seeded history, and `grounds.txtar` in each command.

Topic: Counting
