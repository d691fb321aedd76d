# Keeping a live page honest

## The problem

The page was tried by keyboard, at phone width and against a node that stalled. It had some twenty faults with four causes. Each
has a test in `internal/web/reading_test.go` or `using_test.go`.

| Cause | What it did |
| --- | --- |
| The view was patched by position | When the list reordered, the focused link became another finding, and Enter opened the wrong one. |
| One loop read the status and the view, and then slept ten times as long as they took | One answer of 3 s froze the page for 30 s, under a green dot. |
| The list's order was worked out in the browser, by bisecting on `min_count` | `min=abc` made the threshold NaN, and the search never ended. |
| Wide things scrolled sideways | The second origin of 101 parents, and on a phone the evidence, lay out of sight with no sign. |

## Choices

Only the chosen options were built. The others were turned down by reasoning.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Focus in a moving list | Freeze the list while it has the focus; replace it and focus again; patch by key | Patch by key. A frozen list shows old counts, and focusing again makes a screen reader repeat the link every 2 s. A browser drops the focus of an element that is moved, so the other rows are moved round it. |
| Pace | Back off after a slow answer; a fixed pause | A fixed pause of 2 s, with one reading in flight. The node now bounds each agent's reads, so the page need not guess at its load. The status has its own loop, and a view that is 2 s overdue raises a banner. |
| Back | The browser's own restoring; keep the last views | Keep 30, by history entry. The browser restores the scroll before the view has been fetched, so it lands at the top. A kept view also gives Back something to show, dated, while the node is down. |
| The short id | A new index on hashes; print the id's start | Print the start: the clock and four digits of the hash. `GET /v1/ids?after=` then finds it, and no node pays for an index. It is 21 characters where it was 10. |
| A wide lineage | Shrink; scroll; lay it out sideways; list it | One origin's sibling observations become one box. What still needs a scale under 0.8 becomes a nested list, which also serves phones. Sideways helps a wide lineage and ruins a deep one. |
| 1,500 relays | Read every page; say what is on this one | The heading gives the finding's own total, and a row says "on this page". Reading all pages every 2 s has no bound. |
| Invisible characters | A list; Unicode's properties | Controls, format characters, default-ignorables and every space but U+0020. A joiner is spared after a non-ASCII letter, or Persian and emoji would be unreadable. So two non-Latin subjects that differ only by a joiner can still look alike. |

Topic: Importers, agents and the page
