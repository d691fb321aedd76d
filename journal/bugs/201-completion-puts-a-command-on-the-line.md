# 201: Tab completion put another agent's command on the line

**Found by** a model that tested the guards.

**How it showed.** An agent observed `CVE-2031-0042;touch ran;a` and the same with `;b`. In bash, `echomem explain CVE-2031`, Tab
and Enter ran `touch ran` as the analyst.

**Cause.** Completion had a list of four bad characters, and trusted the shell's script to quote the rest. Cobra's script for bash
quotes an offer only when it is the only one. Of several, readline inserts the common start as it is.

**Fix.** The list now says what is allowed: a letter or digit, then letters, digits, accents and `-_./:+@`, none of them invisible.
Every start of such a word is such a word, so the common start is safe too. The rule is in the program and not in the scripts,
because users have saved the old scripts, and those call the new program.

Spaces were weighed and left out. They run no command, but the common start `x --some-flag value` would become further arguments, and
`png heap-buffer-overflow` would become a subject and a verdict.

**Test.** `TestOnlyPlainWordsAreOffered`. Without the fix it was offered `a;b`, `a|b`, `--api=x`, `=ls`, `~root` and twenty more.

**Cost.** A subject with a space is no longer completed, and every imported subject has one. `echomem findings --prefix` lists them.

Topic: The API, clients and the page
