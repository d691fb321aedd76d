# Dating a sighting by what its node had heard

Bugs 3265 and 3267. **Superseded:** [a resolve now lists what it closes](a-resolve-lists-what-it-closes.md).

## The problem

The open count orders a resolve and an observation by their dates. A resolve from a fast clock, or an observer's slow one, hid a regression for good, though the observer's node held the resolve.

## Options

| Option | Verdict |
| --- | --- |
| Sign a mark that only the open count reads | Built as a draft. It needed a new version of blocks, and took 30,000 observations of one resolved finding from 25,900 a second to 8,300. It followed retracted resolves (3753), and took a first fill as heard at any time (3755). |
| Name the heard resolves in the observation, and count by that | Exact, and moves no date. It changes every place that works out lateness, and both checkers. Not built. |
| Move the date | Chosen. No block and no rule of the count changes. It starts at feature level 4 (4670). |

An observation with no `at`, `run` or `built_at` is dated just after its group's latest live resolve, if [the record of arrivals](arrivals.md) is sure that the node had that by the request's time.
A resolve passes only observations that were moved so, past a live resolve. So a wrong date never spreads beyond a bug that has one already.

## Wrong guesses

- One microsecond after the resolve would give equal requests one id, so a sighting after a retraction would be taken for a retry. A date moves by whole seconds instead, and its fraction names the request.
- We moved observations with a run too. But that date also says which claim is the copy. Following the run's original made racing imports count 2. Following every moved run made dates ratchet (4677),
  and copies that were not moved came first (4670). So runs are not moved.

## Runs and builds

These keep their dates, and gain the first option's mark after all, as `after_resolve` in [version 7 of blocks](an-unchanged-file-is-one-request.md#recording-the-place). A build gets it if the node had the resolve by its `built_at`.
The index stores it in place of `built_at`, so no rule of counting changes, and none is dearer. The node goes over a finding's resolves, and not its claims as the draft did.
A retry tries those that the finding's observations of its date have. To try the dates of the group's resolves failed once the group had parted (5095).

## Cost, and what is left

- Such an observation's `at` is as wrong as the resolve's. If the resolve is then retracted, no other closes the bug before that date. To move that one too would hide the crashes of new builds (3753).
- In a lab that has any resolve or retraction, each undated observation looks its finding up. It scans the finding only while a resolve is ahead. We did not time this.
- A resolve that is ahead still hides an observation with `at`, whose id must not depend on the node. So it does a true `built_at` on the fast node itself, which dates its arrivals by the same clock.
- Only a resolve that is ahead of the request's own time is followed. So code that was built before its false date, and crashes after that, stays closed. We built the rule without that condition too.
  But a node whose clock is slow takes every right resolve for a fast one, and would reopen each for the builds just before it.
- It also hides one whose node had not heard of it. Two histories give the same claims: in a split a bug is seen and then resolved; or it is resolved by a fast clock and then seen.

Topic: Counting
