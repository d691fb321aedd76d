# 443: Two processes that crashed together gave one bug's kind with the other's stack

**Found by** a model that tested the importers.

**How it showed.** A log had heading A, heading B, stack A, stack B. B's kind was published with A's functions.

**Cause.** The next stack went to the latest heading. The rework for 0.3.0 noticed the second summary, which mended that order. Four others still made
a ghost: the log ends after stack A, or after A's summary; B starts inside A's "allocated by"; and A is UBSan's.

**Fix.** A report that starts before another's stack is published only if a summary bears it out. It is refused if the summary names the other's kind,
or a second stack comes with no title. The first report is refused with advice to set `log_path`, where it was told to build with `-g`.

**What did not work.** Pairing a stack with the `pc` in its heading could save both reports. It was not built: a double free and libFuzzer print no
`pc`, and the lines that give READ or WRITE cannot be paired at all.

**Test.** `TestNeighbours`, from "another's stack, and then the end of the log". Without the fix each gave `FPE a.c a < main`. A program that forks
and crashes twice was also run 120 times, with gcc and clang: the reports were mixed in every log, and were refused.

**Cost.** Both faults are refused, and the exit code is 1.

Topic: Importing
