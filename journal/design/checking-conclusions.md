# Checking conclusions, resolves and expiry by cuts

## The problem

The history checker judges every answer, also while claims are still spreading, so it needs a least and a greatest right value for
each number. That was easy while one run had one owner. Under the new rule a claim stands or not by the earlier claims that stand,
through any of its runs, and by retractions in other findings. One more claim can then raise a count or lower it, and so can one more
void, since a void now withdraws retractions too.

## The options

| Option | Outcome |
| --- | --- |
| Judge counts only in the audit | Not built. A wrong count from a node that is catching up would leave no trace. |
| Try every set of claims that the node may hold | Not built. It is exact, and exponential in a split, where a busy finding has dozens of claims in doubt. |
| One pass in the order of ids, asking of each claim both "must it stand?" and "can it?" | Chosen (d7bab77). It is exact when nothing is in doubt, and never too strict. |

The pass alone is loose where a doubtful claim comes first in a run: every later copy "can" stand. Two facts narrow it. A claim that is
surely live and has one run leaves that run used by somebody, whoever it is. And no count exceeds the origins that need no run plus the
number of runs. The oracle of `echomem load` asks the same two questions by recursion, because its failed publishes have no ids to sort by.

The checker was written from the interface before the product's side existed. Four points that the interface leaves open were agreed
beforehand: the 256 runs include withdrawn roots; a borrowed derivation is never withdrawn by `roots`; a void takes a retraction by its
`at`; and a run's first report is the first that is not withdrawn, beneath a live claim of the same finding. The two sides then agreed at
their first meeting, on 15,000 claims through crashes and splits.

## Voids in the traffic

A void needs the authority's command, whose outcome is unknown if the node dies under it. A third state for records would have made the
audit inexact. So the workload sends the same void to one node after another until one takes it, and records the whole span.

A void every one to three seconds is far more than a lab would see, and that is what found the stall below.

## Expiry

The checker cannot know which old claims are left, so under a policy it allowed a wide range. Three rules narrow that without knowing.

- **Two answers at full `connected` are equal** if both cover everything that was sent, and the finding has a claim too young to expire
  (1b8b9e9). A short test makes 320 to 1,400 such comparisons between different nodes.
- **A finding that any one node has shown at `--keep-count` stays** (4f0c4a3). The old rule needed all digests to be seen equal first,
  and that happens only 20 to 30 times in a run whose horizon moves every second.
- **A watch may not report a fall by expiry at a threshold that the policy pins** (ef74177).

The workload had no second witness that came late: hot subjects move on within seconds. It now reproduces some of the last 2,000 claims.

One rule became looser, in three steps, each after a failure. A node spares the old claims that reach it after it has marked, and its own
that have one copy, and its peers then take those back for about half a second: 26 to 81 claims after a heal. So an expired claim may come
again if some node can have lacked it as it came of age. In exchange nothing may come again more than eight times, but for the parents of a claim that stays pending:
its node spares them at every cut, so they go round once for each. The first two long runs failed on that alone or with the above. To keep that excuse
narrow, the checker now also learns that a claim is everywhere from each node's replies at full `connected`.

A bug was planted that makes a marking ignore later arrivals. Three runs missed it before the last of those rules. With it, four
runs of five caught it, with 2 to 8 breaches each: any one node that marks later puts the claim back, and hides the loss. That is too
unsure for CI, which has a coarser bug in its place. So the fault tests see a fault in that race only now and then.

## What it found

| Fault | Seen by | Fixed in |
| --- | --- | --- |
| The old collector dropped the resolves of a finding that stayed, which reopened it. | `TestExpiryThroughPowerCuts` | ae8197c, which replaced it |
| After a leader lost power in mid-drop, no node collected again: each void restarted the wait. | The same | f4a8c87 |
| Honest peers were logged as misbehaving for a late `Confirmed`, about 20 times in four minutes of faults. | The nodes' logs | |

## Ten seeds of the long test (3b9063f)

Each ran on a virtual machine of 8 cores, with 490,000 to 720,000 claims, for 8 to 12 minutes. Five passed, four failed, and one had not ended when the
machines were given back. The eight that were checked to the end lost no claim and gave no wrong count.

- In one, 16 ready nodes made no cut for 60 s after a node was killed twice in mid-drop. Thirty such rounds on 8 nodes did not bring it back.
- Three failed because a node that replays its log now answers a publish with `pending` and nothing missing. The docs say so, and the checker did not know.
- Two of those also announced expired claims again. In one, a node with an old disk had marked before it had refilled; the checker now allows that (222b9e2).
- Once a node shunned an honest peer because a signature did not match its payload.

On d5bfaaa eight of ten fresh seeds passed. In the other two, 306 and 18 claims that had rightly expired were pending again; the one of each that we traced was in the pools of
15 or 16 of the 16 nodes. The first of them had been published two or three seconds before all nodes were killed. The checker called them lost, and now says what they are. We did not find the cause.

## Wrong guesses

- The long test waited a minute for the horizon to move, and a store of 100,000 claims does not cut until a quarter of it is due. This
  workload keeps 85% of its old claims, so most faults would have met no cut at all. The test now signs the policy afresh before each fault,
  which brings one.
- It compared `synced_at` with the recorder's clock to tell that a wiped node had refilled. That never came true on a clock set back.
- The planted bug that skips every flush began to fail for the wrong reason: with voids in the traffic it tore the records, and the
  nodes would not start. It now skips only the store's flushes.

Topic: Tests
