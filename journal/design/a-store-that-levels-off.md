# A store that levels off

Closes [1030](../bugs/1030-no-policy-bounds-the-store.md).

## The problem

Under any policy the store grew for ever. A model of the load's traffic, with runs and 2% retractions, gave these sizes in multiples of N. They are the prototype's.

| Rules | After 20 N | After 100 N |
| --- | --- | --- |
| The old ones, keeping N/2 | 12.5 | |
| Only the newest N and their ancestors | 2.1 | 4.4 |
| A far horizon, with exact counts | 3.3 | 14.0 |
| With reach too | 2.2 | 9.4 |
| A far horizon and 8 witnesses, with no reach | 1.8 | |
| All three, dropping old retractions | 0.9 | 0.9 |
| All three, keeping them | 2.5 | |

So exact counts allow no bound, and nor does free citation. We chose the last row. To drop a retraction safely needs majorities for cuts, and can send an acknowledged
claim back to the pool. At 0.2% of claims, keeping them costs little.

## What must stay

The rule is stronger than "no count rises": **no kept claim changes its fate.** That is easier to test, and follows by induction on ids. `counting.Reasons` names what a kept claim needs,
and the marking keeps that, until nothing more is named. The prototype knew only runs. Version 6 added the last three rows.

| A kept claim | Keeps |
| --- | --- |
| Is a copy | The first standing user of each of its runs |
| Has a run that was reported earlier | That report, or the claim would become open |
| Would tie a name to another act than it now has | The claim that tied it |
| Has a spent key | The claim that spent it |
| Is anything | Its finding's withdrawn claims that spend a name. A retraction stays for good, so the files that it withdrew stay out for good. |

| Choice | The other option, and what is against it |
| --- | --- |
| Witnesses and the resolve are picked among claims from before the horizon. | Among all, as in the prototype. A node that marks later then picks others, drops the first ones, and takes them back. Ours keeps up to 8 more claims in a busy finding. |
| An old claim keeps only what it needs now. A young one keeps all that could come to matter. | All, for both. By reading, conclusions that each share a run with the last then keep each other for ever. |
| The far horizon may reach the horizon, and moves by itself in a quiet lab. | It lags a cut, as in the prototype. That served only the dropping of retractions, and `--now` on a full disk would free nothing. |
| A new claim costs a marking only its own reasons. | The prototype went over each touched finding and cloned the doomed set at every catching up, the last of which holds the writer. |
| Reach is checked by the node that signs, from a clock that the index keeps with each merge of roots (0.5 bytes a claim). | As a rule of validity: validity would depend on the time. A field in each row: about 2 bytes, by estimate. A walk: unbounded. |

A rule by which one claim keeps others, such as a link between two subjects, is one more kind of work in `Marking.finishWork`.

## What the tests found

- The seeded model failed 1 seed in 60. The model was wrong: it let a voided retraction withdraw claims. It then passed 600.
- Two stores with the same claims in different orders differed on 3 seeds in 400. A run's list of members lacks those that came to its act by a later tie, so we had missed its first report. The next 600 seeds passed.
- The history checker took a retraction for a young claim, since neither can expire. Under a total an old one no longer keeps its finding's witnesses.

## Figures

Three real nodes, one run each, on three cores of a very busy machine. N is 50,000, about 20 s of the traffic, so a marking's few seconds weigh far more than they would at 200 million.

    go run ./bench/expiry -nodes 3 -claims 25000 -total 50000 -reach -times 52 -episode 0 -rate 2500 -batch 20 -retractions 0.002 -runs 0.5

The first run had a plain log. Each row is the most on any node in ten seconds.

| Taken in | Held | Log, MB | Index, MB | Memory, MiB |
| --- | --- | --- | --- | --- |
| 2 N | 63,097 | 46.9 | 16.1 | 46 |
| 5 N | 65,189 | 49.8 | 17.3 | 48 |
| 10 N | 66,043 | 50.9 | 17.3 | 53 |
| 20 N | 63,645 | 49.8 | 18.2 | 51 |
| At rest | 45,484 | | | |

That is 0.91 N at rest, but 1.3 N just before a drop. A marking starts at 1.11 N and ran on a fifth of a core. At 6,000 claims a second on starved cores the store swung between 2.4 and 3.2 N.
So a marking now goes at full speed once 1% of the total has come since it began. Peaks were then 1.12 to 1.20 N, and up to 1.46 N in a minute when other work took the cores.

That second run had a packed log, whose bytes did not level off: [1460](../bugs/1460-dictionaries-outlive-their-claims.md).

Topic: Expiry
