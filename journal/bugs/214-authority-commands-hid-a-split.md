# 214. In a split, `revoke` and its kin reported plain success

Found by a model that tested the operator's tools.

At 2 of 4 nodes, `revoke`, `void`, `withhold`, `enrol` and `retire` printed their usual line and no warning. The revoked agent, on the other side, still got 201.

They warned only if no peer at all had confirmed the record, and passed an empty view to the code that warns of a partial one. Now they warn whenever the node covers less than its roster. They ask for the
status once more first, since retiring or revoking the missing node may have made the lab whole. The words are their own, because the usual warning is about counts.

Without the fix, `partial.txtar` failed with "no match for `reaches only part of the lab`". The cost is one call. A split that is under 5 s old does not show in coverage yet.

Topic: Running a lab
