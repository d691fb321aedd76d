# 1041. An import lost what triage needs

Found by a model that triaged 40 libFuzzer runs. A use after free was published without where it was freed, and 9 of its 12 frames were libFuzzer's or the C library's.
Its evidence looked like the log's hash, and was not. `import` took no evidence, and adding the input by `observe`, which has no run, made one log count 3.

**Cause.** The reader stops at the end of the stacks that name a fault, and the body was made of the same frames.

**Fix.** A second reader, `memoryHistory`, sees the same lines and feeds only the body, so no subject or run can change. Of a title it keeps only the sanitizer's own words.
Each stack ends at the program's outermost frame. `import` takes `-e` and `--attach`.

The file's SHA-256 is a piece of evidence of its own. On the same piece as the run's URI it would have made two copies of a log, with different lines round them, differ as evidence.

The 38 logs of the tests give the same subjects and runs as before. Of 23 variants of a log, as editors save them, the one with no-break spaces lost a title at first.

**Tests.** `TestATextSaysWhoFreedTheMemoryAndLeavesOutStartUp` and `attach.txtar`.

**Cost.** A log of 20,000 reports, 23 MB, took 2.2 to 2.5 s of CPU on a busy machine, and takes 2.5 to 2.6 s. Parsing the later stacks of every repeat, and not only of the first, took 3.4 s.

Topic: Importing
