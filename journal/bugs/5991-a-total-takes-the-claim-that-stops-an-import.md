# 5991. A total takes a claim that stopped an import

> Superseded in part by [An import says who ran the tool](../design/an-import-says-who-ran-the-tool.md).

Found by a model that tried to break the fix of [5191](5191-a-claim-withdrawn-by-its-key-does-not-spend-its-run.md). A line was skipped, since it repeated a claim that a key had withdrawn. The far horizon took that claim, and the unchanged file then counted 1. Before that fix it counted at once.

**Cause.** A total keeps the withdrawn claims that spend a name, and this one spends none.

**An attempt that failed.** We had a drop keep each observation with a run that its key withdraws. The case held. But one retraction then keeps every later run of that key for good: under `--total 50` a node held all of 300 such claims, and without the change none. So it was not kept.

**Not fixed yet.** Left to try: keep them within a share of the total, as voided claims are.

Its case is in `test/open`.

Topic: Expiry
