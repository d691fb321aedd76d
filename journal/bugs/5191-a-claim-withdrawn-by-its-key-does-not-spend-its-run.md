# 5191. A claim that its key withdrew does not spend its run

Found by a model that tried to break the fix of 5001. An import of that claim's run counted 1, though the manual says that it is withdrawn too.

**Cause.** Only a claim that was itself retracted or voided spends its names.

**Not fixed yet.** Left to try: let withdrawal pass from name to name, at level 4.

Its case is in `test/open`.
