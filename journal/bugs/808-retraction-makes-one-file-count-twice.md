# 808. A retraction made one file count twice

**Found by** a model that tested the clients. Ada and Bo imported one file with `--run job-17`, and Cy with no flag. When Ada retracted, the count rose from 1 to 2.

**Cause.** Only Ada's pair of claims tied the name to the file's own run ([432](432-named-run-and-its-copy.md)). Bo's named claim was a copy, so it had no second.

**Fix.** A named copy is now followed by each run of the file that every earlier giver of that name has too. Such a claim can stand only once all of those have withdrawn, and then the named claim stands as well. So it adds nothing to a count.

**What would not work,** by reasoning. Always sending the second claim counts two files of one job twice. Sending it whenever the file's run is in use does so after a retraction, if an agent between the two gave the name to another file.

**Test.** `import-runs.txtar`. Without the fix it found one `"count":1` for two findings.

**Cost.** For each result that is a copy under its `--run`: one read of its finding's claims, and a second claim. Such an import of 10,000 results took 11.0 s, where it took 1.3 s (one run each, on a busy machine). Other imports are as before.

**What is left**. If Cy imports before Bo, the count still rises. Once Ada has withdrawn, that is the open case of 432: a plain copy, and then the same file under a name. Bo could leave the name out, but another file of that job would then count beside his.
The same holds if Bo's file differs from Ada's, since no claim but hers ties his name to Cy's file. Across a split, or at the same moment as Ada, Bo does not see her pair and sends no second claim.

**Fixed** in [version 6 of a block](../design/version-6.md), by one claim that has both the name and the file, and ties them even once it is retracted. `import-runs.txtar` has it.

Topic: Importing
