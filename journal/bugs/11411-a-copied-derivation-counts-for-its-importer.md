# 11411 and 11418. An import says more than its flag

A model testing real processes found it. `import --copy` signed a third party's conclusions as the importer's own, and they counted (11411). `--mine` kept `ECHOMEM_RUN`, so each job made an old log a new run (11418).

**Cause.** `--copy` marked only observations and refused only resolves. `SetAuthor` took the variable's run even where a flag was given.

**Fix.** `--copy` refuses derivations and retractions too. With a flag, neither variable is read.

**Cost.** A job that gave `--mine` and relied on `ECHOMEM_RUN` must leave out the flag, or give `--run`.

**Test.** The script `import-author`.

Topic: Importing
