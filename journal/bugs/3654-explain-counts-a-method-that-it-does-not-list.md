# 3654. Explain counts a method that it does not list

Found by a model that tested from outside. The page and `explain` say "2 methods" beside witnesses that show one.

**Steps:** one agent observes with a method. Another observes with none, and then with a second. CONTROL leaves out the claim with none.

**Right:** the witnesses show as many methods as the finding counts.

**Cause:** a witness is shown by its first claim, but counted by the first method that it names.

**Fix:** a finding's witness is shown with the method that its origin counts towards. That costs one more read for each witness that named its method
late.

**Test:** `TestEachWitnessShowsTheMethodThatItCountsTowards`, which failed before.

Topic: Counting
