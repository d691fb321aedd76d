# Joining findings that are one bug

In a trial with real fuzzer runs, three agents reached one missing bound through three callers. That made three findings of count 1, and nothing paged.
A derivation over the three had count 0. [docs/concepts.md](../../docs/concepts.md#joining-findings) has the rules that came of it. This entry says why they are so, and how they are worked out.
Where an option has no figures, it was reasoned about and not built.

## What the rules had to settle

| Question | Choice | Why not the other |
| --- | --- | --- |
| Who can join? | Two nodes, or a curator | One agent could otherwise join two lone findings, and page anybody. |
| Does a retraction in one member reach the others? | No | The plain reading of "one reckoning" says yes. An agent that takes back a bad log would then lose its good one, and the joined count could be 0 beside a count of 1. Keys stay in their finding too. |
| Does a resolve? | Yes | It is one bug with one fix. The cost is that to link an old open finding to a resolved one closes it in joined lists. |
| `prefix=b&joined=true`, where the oldest member is `a` | The oldest member that matches | To give nothing would miss a page. To give `a` would break the filter and the order by subject. |
| Which subject does a link have? | The lesser | The first claim's would differ between nodes. |

## Where groups live

| Option | For | Against |
| --- | --- | --- |
| The writer keeps groups and joined counts | Lists by joined count would be cheap | A void can part any number of groups, and the writer notes only what nothing can change. |
| Readers keep the whole graph in memory | No walk | Memory follows the links, and any one agent can make millions. |
| **A table of links by subject, which readers walk** | A claim with no link costs one comparison | A read of a large group costs a walk, unless that is kept. |

The table has a second list for the links that two enrolments or a curator have stated. Only those are walked, so one agent's links slow no count. It also lists
those links' claims. The last of them names an edition of the graph, under which walks are kept, up to 8 MiB.

A group's count is the ordinary reckoning over one merged dossier, in which each claim has the number of its member. Only retractions and keys look at that.
So runs, reports, conclusions and resolves needed no second set of rules, and a further claim extends the kept reckoning. To work out each member's fates first
and then judge the runs again would have been a whole reckoning for each claim that a watch follows.

The index lists findings by their own counts, so a joined list also goes over all findings of linked subjects. Readers keep that list and bring it up to date from the rows.

## Watches and the pager

A joined watch still remembers nothing. A claim on a linked subject is a short scan, as a retraction beneath conclusions already was: it compares the group's leader
before and after. Other claims take the old path, and share their effects with all watches. The seeded test found two gaps in which findings to compare:

- A new finding that is older than its group takes the lead, and the former leader was not looked at, since the new one had no group before.
- A drop can pass the lead to a finding that lost nothing, and a drop's scan began below all of those.

The pager orders states by their versions, and takes one that rests on less for old news. A version over the group's members shrinks when the group parts,
so that fall would have waited for an answer from the whole lab, which is for ever if one node is dead. A joined version therefore covers all that links connect
which could ever have held, and those links. Past 1,024 such subjects it covers only the group, and such a fall waits only for a pager that has moved: see [a watch keeps its place](a-watch-keeps-its-place.md).

When an older finding joins a bug that has paged, the watch gives a fall and a rise. The pager tells neither. It keeps the finding that it reported as a stand-in, and asks after it
at each event of its group. We first thought of renaming the pager's memory silently. But if the link is then retracted, a second bug at the threshold would never
have paged. That case changes no count of the leader's, so the watch needed `regroups=true`.

## Expiry

A curator's link has count 1, so nothing kept it. The marking now keeps the witnesses of a link that holds if a claim about either subject stays. It runs last, since it keeps only
claims of the link's own finding. The seeded model fails at once without it. To keep all of a link's claims would let one that is repeated daily grow past a total.

## Costs

The machine had a load of 150 to 300 on 32 cores, so shares of a profile are good and times are high. The shares are of the joining code, in `BenchmarkReads/mixed`
and `BenchmarkIngestADay`, for claims and reads that use no link. Each rests on 150 to 900 samples.

| | In a store with no link | Beside 1,000 links |
| --- | --- | --- |
| Indexing a claim | No sample | No sample |
| A finding | No sample | 0.3% |
| A list | 0.2% | 1.8% |
| A watch | No sample | 0.3% |
| `explain`, which also looks for links that do not hold and for subjects that are alike | 2.8% | 4.4% |

`BenchmarkJoined`, in two runs. The last two columns have one each.

| | 3 subjects | 256, with 100 claims each | 5,000 groups of 3 | 50,000 groups of 3 |
| --- | --- | --- | --- | --- |
| Read a member | 0.05 ms | 0.5 ms | 0.03 ms | 0.02 ms |
| Take another link, and then read a member | 0.2 to 0.4 ms | 2.9 to 3.7 ms | 0.3 ms | 0.2 ms |
| `explain` | 0.2 to 0.3 ms | 7 to 11 ms | 0.2 ms | 0.1 ms |
| A joined page | 0.1 to 0.2 ms | 3 to 5 ms | 6 ms | 1.4 s for the first after a start or a drop |
| A joined page by count | 0.3 ms | 12 to 14 ms | 0.5 s | Cut off at 2 s, with a cursor |
| A joined watch, for each claim on a linked subject | 0.06 to 0.1 ms | 0.4 to 0.5 ms | 0.1 ms | 0.07 ms |

A ranking first went over all linked findings for each band of counts, and the last column was measured so. It now goes over them once, and again only for the bands that they reach.

## Left as it is

- Joined watches do not share their work on linked subjects, so a crowd of them on one busy group costs each the time above.
- A link names subjects in today's spelling, so it cannot reach a finding that an early release spelt otherwise.
- On a node that does not know when it accepted a group's claims, `watch --from now --joined` takes the group for new. That adds a page, and misses none.
- `next` and `--keep-count` went by a finding's own count, until [a test of the loop](../bugs/1780-expiry-reopened-and-lost-joined-bugs.md).

Topic: Counting
