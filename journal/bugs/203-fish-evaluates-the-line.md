# 203: In fish, a second Tab ran another agent's command

**Found by** a model that followed up [201](201-completion-puts-a-command-on-the-line.md).

**How it showed.** The first Tab put the subject `CVE-2031-0042;touch ran` on the line, rightly quoted. The second, for the verdict, ran `touch ran`.

**Cause.** Cobra's script for fish reads the earlier words with `commandline -opc`, which takes their quotes off, and gives them to `eval`.

**Fix.** Such a subject is no longer offered (201), and that alone made the first case pass. It was not enough: an analyst who pastes the
subject in quotes and presses Tab reaches the same `eval`. So `completion fish` now puts `string escape` round those words, which also
completes the verdict of a subject with a space. The scripts for bash and zsh evaluate the words with their quotes on, and are unchanged.

**Test.** `TestFishDoesNotEvaluateTheWordsOnTheLine` runs the script in fish. Without the fix the output of the pasted `echo` came back as
the completion's directive: `math: Error: Unknown function 'an too / 32'`. The test also tells if a later Cobra words that line otherwise.

**Cost.** The tests need fish. A saved copy of the script must be made again.

Topic: The API, clients and the page
