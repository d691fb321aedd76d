# 3608. `fetch` printed a path that it did not write

Found by a model that tested the unchanged program from outside. The name had U+3164, which the terminal's output escapes.

**Cause.** Unicode counts four invisible fillers as letters, and a safe name kept every letter.

**Fix.** They become `_`.

**Test.** `TestASafeNameHasNoInvisibleLetter`, which fails without it.

Topic: The API, clients and the page
