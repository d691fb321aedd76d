# Old names and commits

## Commits that are not in the history

Entries cite 159 commits that git does not have, such as d5bfaaa and 3a1cca5. All were steps of the work after 0.2.0 (6bb436f), which entered the history as one
commit, 8ea00bc. That commit's own files already cite every one of them. So `git show 8ea00bc` has the code that they led to, but a figure taken at one of them cannot be
taken again on the same code. What was tried and taken out between the two, as in [the tail of a heal](the-tail-of-a-heal.md), survives only as its entry.

## Packages that have moved

| At 1a5a7f9, under `internal` | Now |
| --- | --- |
| `importer`, `backup`, `load`, `demo` | The same, under `tools` |
| `sarif`, `sanitizer` | `tools/importer/sarif`, `tools/importer/crashlog` |
| `mcpserver`, `pager`, `nodediff` | `tools/mcp`, `tools/notify`, `tools/diff` |
| `store/standing` | `counting` |
| `store/query` | `query`, with `search`, `explain` and `watch` |
| The budgets and queues of `api` | `api/limit` |
| The lists in `rulelist_test.go` and `planted_test.go` | `testdata/rules.jsonl` and `testdata/planted.jsonl`, beside each package |

## Why, and what it cost

`store/query` had 50 files and 7,221 lines, and `Store` embedded it, so the store's methods included every read. Now the store knows no reader but one
observer of drops, which watches need.

We chose the seams by having the type checker list each name that would cross one.

| Part | Private names that it needs of the rest | Names that the rest needs of it | Decision |
| --- | --- | --- | --- |
| `watch` | 54 | 11 uses, nearly all of the mark of records | Moved, and that mark stayed |
| `explain`, with the evidence and the wording | 88 | 34 uses | No: lists and watches weigh evidence too |
| `explain` alone | 44 | 0 | Moved |
| `search` | 7 | 10 uses | Moved beneath `query`. It takes the index, and no view. |

The plan had been to split "by moving files only". That was a wrong guess: some 80 names had to be exported, so `query`'s surface is wide. The gain is that
nothing in `query` can reach a watch or an explanation. The store's tests judge it by its answers and also reach its private parts, so one test file gives
`Store` its readers' methods back.

A program over the syntax tree split each `if` whose first statement its condition does not read: 624 with the tests'. Where that statement declared a
name, a second pass checked that the wider scope hid no outer one.

Topic: Structure
