# A bug is one thing

A model that triaged with 0.5.0 met one overflow as four rows. A row with a joined count of 5 led to a page with a large 1. Two agents had tested the patch, and
`explain` said nothing of it, since `about` took only a claim's id. Two scanners that agreed had `methods` 0.

## Naming a finding in `about`

| Option | Result |
| --- | --- |
| The node picks one of the finding's claims | Not built. A retry on a node that has since got an earlier claim would make a second claim, and the one that was picked may expire. |
| A new field | Not built: a new payload version, for something that changes no count. |
| An id with a clock that no claim reaches, whose hash is the finding's id | Chosen. `about` never had to name a claim that exists, so old nodes take it, and one look-up finds it. |

Claims that name a claim must be found from the finding too. The index lists them by the id that they name, which it need not hold, so that takes a look-up for each claim
of the bug: about 3 µs. A list by `about` does them all, on each page. An explanation is on the path of every MCP search and publish, so it looks up the findings themselves, the witnesses that it quotes,
and every claim of as many findings as have 128 between them. It says `concerning_partial` if that was not all. The first version took the first 128 claims of a busy finding, which differ between nodes; the times below are its.
 To file such a claim under its finding at ingest would be exact and cheap to read, but would depend on which of the two arrived first.

## A group's witnesses

They come from the one evaluation of all the members' claims that gives the joined count, so the two cannot differ. Adding up the members' explanations in the page would have
listed a run that two subjects share twice. The old fields keep their meaning, and the group's are under `joined`.
A large group has no `own_evidence`, since the lists that make that cheap are kept for each finding.

Times in ms, the median of 21 calls (3 for a busy list) in one run on crowded cores:

| Store | Finding | `explain` before | After | Claims by `about` |
| --- | --- | --- | --- | --- |
| 1,000 claims | One claim | 0.5 | 0.7 | 0.5 |
| 1.2 million | One claim | 0.9 | 0.6 to 1.0 | 0.5 to 0.7 |
| 1.2 million | 100,000 claims | 11.8 | 13.0 to 15.3 | 333 to 854 |
| 1.2 million | Two of those, joined | | 13.5 | 639 |

A range is that of five such runs.

## The tool as the method

A method is no part of a run or a key, so a repeat is still known for one. 0.5.0's command imported two libFuzzer logs and a scan, and the findings were resolved. The same agent and another then imported them
with this release: each count stayed 1, and each open count 0. `methods` rose from 0 to 1, since an origin has the first method that any of its standing claims names.

## The page

Marks, the list of open findings and a finding's own page now all go by the group. The errors about inline styles came from `patch`, which set a style through the DOM for HTML elements, and as an attribute for those of a drawing.

Topic: Importers, agents and the page
