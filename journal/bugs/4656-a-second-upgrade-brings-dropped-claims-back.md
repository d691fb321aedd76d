# 4656. Going back a release brings dropped claims back

Found by a model that tried to break the fix of [3309b](3309b-a-stray-of-the-last-releases-drop-comes-back.md). A node that once had damage was upgraded, taken back and upgraded again, and dropped claims returned on every node.

**Cause,** by reading. The spare records stay in the log until the next drop. Going back before that has the earlier release rebuild the index, and that accepts them.

**Still open.** Left to try: drop them from the log at the start that finds them, which needs a commit of the index.

Its case is `test/open/4656-a-second-upgrade-brings-dropped-claims-back.py`.
