# An import says who ran the tool

**The problem.** A file's first importer passed for its author. A run was worked out from each report's bytes, and the first claim to have it counted.
Cases by a model, on real processes and with no fault, showed that this errs both ways:

| Bug | History | Count | Right |
| --- | --- | --- | --- |
| 466, 466b | One fuzzer fills a folder, and five agents import it as it grows. | 5 | 1 |
| 466c | Five agents import one JSON line with no `run`. | 5 | 1 |
| 432, 332, K12, 1200 | A copy comes first, is backdated, outlives its original, or is an excerpt. | 2 | 1 |
| 451 | Two true scans write the same bytes. | 1 | 2 |
| 4734 | A Go panic comes back with the same line numbers. | 0 open | 1 |
| 7200 | Six fuzzers with fixed addresses and one process id differ in seed and input. | 1 | 6 |

466 and 451 ask for opposite answers from equal bytes, so no rule on bytes can pass both.

**The rule.** The agent says it: `--mine`, `--run` or `--copy`. With none, no observation is published.

## Options

| Question | Option | Result |
| --- | --- | --- |
| The flag | Require `--run` | In a prototype, a script with `--run $JOB` on everything made one log count 5, and reopened a bug with an old log. |
| | Default to a copy | Not built. Every script that was right would count 0, and exit with 0. |
| | **Require one of three** | `--mine` on everything is the old behaviour, and no worse. |
| A copy in the index | A flag on a claim that can stand | Each short cut that takes an observation for a witness, as in sums and in expiry, would need a guard. |
| | **A role of its own, with no run, report or `built_at`** | Whatever does not know it counts nothing. It marks its conclusions' traces as a run does, so that readers go over their roots. |
| `copies` | Only those that say so | A claim would say `copied` in a finding with `copies` 0. |
| | **Each uncounted origin with a copied claim** | `count` and `copies` never share an agent. |
| An equal report | Look before publishing | It races, and the look is as costly as the one after. |
| | **Publish, and read the reply** | The reply says if it is another's. The claim stays, and stands if the first is retracted. |
| 7200 | The seed and input in every run | A log with its head cut off would be a new run, where today it is a copy. |
| | **Only where the top frame's address is not random** | The old run stays as the claim's `report`, so the report alone is still a copy. With clang's libFuzzer under `setarch -R`, six fuzzers count 6, and six more reopen the bug. |

A repeat of an agent's own report after a resolve only warns. A folder that is imported again looks the same, and an exit code of 1 on each such import would teach scripts to ignore it.

**What went.** `reruns.go` told panics apart by line numbers and dates. `afterRival` moved a piped claim behind another agent's. `formerrun.go` spelt addresses as 0.3.0 did. The limit of 256 reports hid a regression in a growing log.
They are in [a patch](../paths/guessing-who-ran-the-tool.patch). A log that 0.5.0 imported would now have more runs, so it is known by its hash, and sent as its first report alone.

**Cost.** To notice a repeat, `--mine` reads each finding once. 30,000 lines on as many findings took 13.5, 6.2 and 5.1 s, where 0.5.0's command took 6.0, 2.4 and 2.0 s, and `--run`, which reads none, 3.0, 2.8 and 2.3 s.
Those ran in turn against three nodes, on a machine with a load of 90 to 150. With a resolve or a `--built-at` it also lists the agent's claims there, for which the node goes over the finding. A flag in the reply to a publish could spare both.

**Wrong guesses.**
- I took each copied reply for a dismissal. But once Bob imports an equal file with `--run`, Ann's own repeat is a copy of his, while her first claim stands. The import now looks for that.
- I refused a line whose own `run` was another agent's. That is the same word as `--run`, and `--run` is no way out of it, so it warns as before.
- `own_evidence` was to go by the log's hash already. The hash was a piece of its own, beside a URI with none, which counted for each new run. They are now one piece. SARIF's locations still count for each run.

**What stays.** The lab believes `--mine`, and a plain `observe` with a `run`. So 332 and K12 remain for an agent that gives another's run as its own observation. A line with no `run` that 0.5.0 imported has none, so it counts for another agent that calls it its own.

## Absence proves nothing on a node that may have lost it

| Bug | The guess | Now |
| --- | --- | --- |
| 5560b | A file dated after the node's start is new. | The import always waits for a refill. `--new` skips that. |
| 3526, 5991 | A file with no held claim is new. | Under a total, one from before the far horizon is refused without `--new`. Keeping all that stops an import would make a total no bound. |
| 7203 | A hash that the store lacks is no id, and evidence that it lacks is nobody's. | On a filling node, an observation with only hashes gets 503, and MCP's `observe` is refused. A node that is only behind answers as before, as one on a side of a split must. |

Topic: Importers, agents and the page
