# 751. A running import stopped when its node refilled

**Found by** a model that tested the fix for 730, which caused it. A node came back empty 8,000 lines into 30,000 and refilled for 25 s. The import exited with 3.

**Cause.** Every line has the import's start as its `default_at`, which such a node refuses until it has refilled, and only a 429 was waited out.

**Fix.** The import says that it waits, and waits for that refusal as for a 429.

**Test.** `TestAnImportWaitsOutARefill`, which fails without the fix.

**Cost.** The wait has no limit.

Topic: Importing
