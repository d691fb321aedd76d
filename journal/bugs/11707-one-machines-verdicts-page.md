# 11707. One machine's verdicts page in spite of `--min-nodes 2`

A model testing real processes had two agents of one machine call a crash exploitable. It was paged, since `--if` went by the count alone.

The pager now holds the condition to `--min-nodes` too, in its watch and with a second question. That costs one call for each answer that stands.
The node's own rule stays: a pager of 0.6.0 does not watch the verdict's nodes, and would miss the page when the second one came.

`TestAConditionNeedsAsManyNodesAsTheThreshold` shows it.

Topic: Watches and the pager
