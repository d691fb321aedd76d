# What MCP costs a model

A model that tried 0.5.0 counted 23,000 tokens for the list of tools, and 5,300 for ten findings. The aim was a third of each.
The tokens here are those of the `o200k_base` encoding, for the list as JSON and for a result's text.

## The list

| Output schemas | Tokens |
| --- | --- |
| Whole, in 0.5.0 | 22,997 |
| Whole, with a joined bug's fields | 24,937 |
| None | 4,703 |
| An answer's own fields, with each description given once | 6,807 |

The last was chosen. Some hosts pass on structured content only if a tool has a schema, and `explain`'s fields say what each number means. Whole schemas spelt out a claim and a finding's numbers
wherever one was nested. What a model reads to make a call, the descriptions and the arguments, is unchanged. The fields of a nested claim are no longer described.

## Ten findings

| Findings | 0.5.0 | A line each |
| --- | --- | --- |
| ASan crashes with 1 to 3 witnesses | 3,725 for the 3 that fitted in an answer | 1,525 |
| Scanner results | 3,288 | 1,406 |
| A short subject, a verdict and one URI | 3,032 | 1,339 |

All are under a third of 5,300, but the plainest fall only to 44% of what they took. Most of a line is its two ids. Short ids were not tried, since every tool would have to look them up. To leave out the claim's id would
make each relay cost an `explain`. A search with three findings or fewer is nearly always for one subject, where the evidence is wanted, so it answers as it did.

A search still makes one `explain` for each finding, for its rivals and a witness. The median of 21 took 5.3 ms before and 6.1 after with 1,000 claims, and 6.2 and 7.7 with 1.2 million, in one run each on crowded cores.

Topic: Importers, agents and the page
