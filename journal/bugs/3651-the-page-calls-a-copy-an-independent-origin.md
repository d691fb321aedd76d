# 3651. The page calls a copy an independent origin

Found by a model that tested from outside. The page's lineage says "2 independent origins" of one log and its copy.

**Steps:** import one log with --run, and again as another agent without. Derive from both. CONTROL gives no --run.

**Right:** the origins are not called independent.

**Cause:** a guess: markCopies in internal/web/page compares the runs in the lineage, and lacks the claim that ties the log to its job.

**Not fixed yet.** Left to try: take what is a copy from the node's own judgement. The page also marks as a copy a claim that has since become the
witness.

Its case is `test/open/3651-the-page-calls-a-copy-an-independent-origin.py`.
