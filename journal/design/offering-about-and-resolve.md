# Offering `about`, `stands` and `resolve`

## The problem

A conclusion counts only if it rests on its signer's own roots. So three agents that each tested a patch, and cited the bug as a parent,
counted 0, and nothing told them. And a fixed bug stayed at its count for good, so its return paged nobody. The store's rules are journalled
apart; this is how they reach users. The options were weighed on paper, and only the chosen ones were built.

## The blocks (7510ce8, 35afc63)

`about` is a fifteenth item, present only when it is not empty, so no released id changes. It does not move the id's clock: its ids need not
exist, and an invented one from next year would otherwise carry the claim there. A resolve has a version of its own with no new item. A
release without it then refuses the block by its number, and not as a claim of a bad kind.

## Saying why (2318e9d)

`why` is prose with the remedy, for models and people, and `reason` is one word, for programs. `why` leaves out the run's name, which would
help: MCP puts it in the headline, where no agent's text may be. While a node catches up it leaves `stands` out, as it does `count`, except for a
borrowed claim, which no missing claim can change.

MCP's descriptions could have said "put other agents' claims in `about`, so that you count". That would teach a model to hide what it relied
on, and make echoes count. They give a test instead: a parent is what the conclusion would fall without.

## Resolving by a finding's id (d0e54fa)

A resolve has a claim as its parent, but users have a finding's id.

| Who picks the parent | Verdict |
| --- | --- |
| Each client, from the witnesses | Four copies of the logic, and a second call. A finding may have no witness, and the witnesses change between a try and its retry, which would make two resolves. |
| **The node: the first claim that it accepted in the finding** | Chosen. It is always an observation or a derivation, and later arrivals do not change it. |

A retraction's default time is moved past what it withdraws. A resolve's is not. One witness dated nine minutes ahead would carry the resolve
there, and a real regression in those minutes would be hidden. A resolve that does not close its finding shows at once, in `open_count`.

## The pager (d0e54fa)

Going by the open count was not enough. A pager that is away while a bug is resolved and comes back, and then starts on another node, sees it
standing before and after, and would say nothing. It now remembers `resolved_at`, and reports a finding whose resolve is newer. A state file
may take up `--open`, since a new file would page for everything again. With `open`, a threshold of nodes alone also needs an open count of 1,
or a resolve would be no fall.

MCP gives a repeated call the same claim. That would have swallowed both a second resolve and a regression seen with the same arguments, so
either is signed anew once the other has come between.

## Times

`bench/features` on one node with a million claims, on 32 cores under a load average of 50 to 60. Each cell is the range of three runs'
medians of 21 calls, in ms. On 20,000 claims the figures were alike.

| Feature | HTTP | Go | Command | Python | MCP |
| --- | --- | --- | --- | --- | --- |
| Observe | 2.1–2.4 | 1.9–2.3 | 21–23 | 3.3–4.3 | 6.7–7.3 |
| Observe with `about` | 1.6–2.6 | 1.9–2.1 | 18–23 | 3.2–3.8 | 5.8–8.1 |
| Resolve | 2.0–2.4 | 2.0–2.7 | 19–24 | 3.4–4.2 | 5.4–7.2 |
| Findings by count | 1.0–1.1 | 0.9–1.0 | 18–21 | 2.9–3.3 | 9.6–10.6 |
| The same with `open` | 0.8–1.1 | 0.8–1.3 | 19 | 2.7–3.2 | 7.6–9.3 |

That store's highest count is only 12. So one more run, through Python, used a finding of 100,000 observations with runs, half of them copies.
Median and slowest of 21: an observation, whose reply now has `stands`, took 1.7 and 2.7 ms (6bb436f: 2.9 and 5.3, which is the machine's
noise). A resolve took 6.8 and 12 ms. A regression and a resolve, with both events read from a watch, took 13 and 60 ms.

Topic: Counting
