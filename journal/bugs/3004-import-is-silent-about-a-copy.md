# 3004. `import` did not say that a verification had not counted

Found by a model that tested the unchanged program from outside. A verifier's own Go panic was taken for a copy, and the command printed plain success.

**Cause.** It read `stands` only under `--json`.

**Fix.** It warns, with the node's reason, and names `--run`. The recipe and the example verifier give one.

**Test.** The script `import-copy-warns`.

Topic: Importing
