# 3609. Output that ran into a crash log was published

Found by a model that tested the unchanged program from outside. `token=X` after a heading or a frame, or before a Go path, reached the body and once the subject.

**Cause.** The reader kept each line to its end.

**Fix.** A heading is kept as far as it has the sanitizers' own words and numbers, and a frame as far as its source or module. A relative Go path loses its first folder, unless that is its function's package. A Go function that output has touched refuses the report. Runs' names are unchanged. On 96 real logs and reports, every subject, body and run is as before.

Letters that run straight into a Go function's name, or into a path that stays absolute, cannot be told from it.

**Test.** `TestOutputThatRunsIntoALineIsNotPublished`, which fails with whole headings.

Topic: Importing
