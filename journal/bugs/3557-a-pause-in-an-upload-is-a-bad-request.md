# 3557. A pause in an upload was refused as a bad request

Found by a model that tested the unchanged program from outside. A piped import lost its lines to a stall of 33 s.

**Cause.** The node answered its own time-out with 400, which clients take as final.

**Fix.** It gives 503 `too-slow`.

**Test.** `TestAStalledBodyIsGivenUpAfterOneWait` wanted the 400, and now wants 503 after the same wait.

Topic: Importing
