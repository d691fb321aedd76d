# 3010. A piped import attached the previous crash's input

Found by a model that tested the unchanged program from outside. Verifiers then fetched another bug's input.

**Cause.** `--attach` was read before the pipe, and a fuzzer writes its input after its report.

**Fix.** It is read once the file has ended.

**Test.** `TestEvidenceIsReadOnceItsLogHasEnded`.

Topic: Importing
