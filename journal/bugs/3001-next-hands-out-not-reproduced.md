# 3001. The recipe for `next` handed out `not-reproduced` as work

Found by a model that tested the unchanged program from outside. It had no input to fetch, and its bug was confirmed and resolved.

**Cause.** The recipe gave no verdict, and the same page tells verifiers to observe that one.

**Fix.** The recipe and the tutorial give `--verdict reported`. `next` with no verdict still offers every open finding, as its reference says.

**Test.** The finder's script runs the page's command, and holds. The tutorial's test runs the new command, but no lasting test plants that verdict.

Topic: The API, clients and the page
