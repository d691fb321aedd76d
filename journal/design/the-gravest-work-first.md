# The gravest work first

A model that used `next` as a new user was first offered Cppcheck's `staticFunction` note while crashes had one witness. A crash that nobody could
reproduce went to 23 agents of 23, and each `not-reproduced` was then offered as work too.

## When to give up

| Option | Result |
| --- | --- |
| Count offers | Rejected by reasoning: offers live in memory, and an agent that dies is no evidence. |
| Count agents with any other verdict on the subject | Rejected by reasoning: five `reported` would end the verification of one `exploitable`. |
| Count agents that stand by a verdict that means "not reproduced" | Chosen. It is in the claims, so all nodes agree, and a retraction undoes it. |

The cost is a list of words. Agents that answer `benign`, and publish no log, still do not stop the offers.
Failures are counted when a finding is about to be offered, so following the log needs no look at verdicts. Agents that test a fix say `not-reproduced`
too, and would have hidden the regression, so after a resolve only failures since the last sighting count.

## Where a severity comes from

| Option | Result |
| --- | --- |
| A field of the claim | Not built: a change of format and of the index, for something that changes no count. |
| A piece of evidence, such as `severity:high` | Not built: it would pass for evidence, in `own_evidence` and in MCP's guard. |
| The subject alone | It rates crashes, old ones too, but cannot tell SARIF's `error` from its `note`. |
| The subject, unless the body's last line states one | Chosen. |

SARIF results that were imported earlier are all low, which is still below every crash. Only one claim of a finding is read, so a later one cannot rate it anew.

## Finding the gravest

The index has no list by severity, so a node reads one claim of each finding that a filter may select, once, and keeps a bitmap for each level.
A call reads at most 65,536. Times of `GET /v1/next` in ms, one run on shared cores, with one finding in 1,000 a crash:

| Findings | First call | Until all are rated | Median after that |
| --- | --- | --- | --- |
| 1,000 | 8 | | 0.6 |
| 1,000,000 | 303 | 15 more calls, of 87 to 348 | 1.2 |

That is the price: [a first call took 5 to 47 ms](sharing-out-verifications.md) when it needed only the newest findings.

To sort by severity within the old order was not enough. That order puts a finding that has been offered behind all that have not, so after one failure a crash
would have waited for every style note. Each level is now searched to its end, lapsed offers included, before the next.
The five shifts that [that entry](sharing-out-verifications.md) lists, whose findings have one level, make as many verifications as before.

The first version forgot the ratings of dropped claims by subtracting a set of every seq below the store's first. A test whose store starts at 2^48 then took 90 GB. It now goes over the ratings that it holds.

Topic: Importers, agents and the page
