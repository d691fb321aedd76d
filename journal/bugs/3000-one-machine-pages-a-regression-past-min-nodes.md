# 3000. One machine pages a regression past `--min-nodes`

Found by a model that tested from outside. After a resolve, two agents of one machine page a pager that has --min-nodes 2.

**Steps:** the triage page's pager runs with --min-nodes 2. Agents on two nodes see a bug, it pages, and it is resolved. Two agents of a third node,
and nobody else, then report it again.

**Right:** no page, since all that has been seen since the resolve comes from one machine. Once a second machine sees it, it pages.

**Promise:** "Add `--min-nodes 2` so that one broken machine cannot page anybody, or `--min-methods 2` to wait for a second tool." (docs/triage.md)

**Cause:** under open=true only the count is the open one. `nodes` and `methods` still count the witnesses from before the resolve
(internal/tools/notify/state.go, selection.reachedBy, and the node's threshold and list filter alike).

**Fix.** From feature level 4 on, a resolved finding has `open_nodes` and `open_methods`, and open lists, watches and pagers go by them.
See [dating runs and builds](../design/dating-runs-and-builds.md).

**Test.** `TestAnOpenThresholdGoesByTheOpenNodesAndMethods`, `TestAnOpenSelectionGoesByTheOpenNodesWhereThereAreAny`.

Topic: Watches and the pager
