# 441: A relative `--root` joined two bugs, and split one

**Found by** a model that tested the importers.

**How it showed.** The project `ferry` has `util.py` and `ferry/util.py`. With `--root ferry`, a result in the second was counted for the first.

**Cause.** The flag's relative spelling was cut from relative locations too. That served a scan from the folder above, and nothing tells the two cases
apart.

**Fix.** A relative root means only its absolute path, as the manual says. If locations start with its name, a warning gives the flag for the other
case, `--rebase ferry=`.

**Test.** `TestOneBugHasOneSubject`, with `--root ./src` and `src/a.c`. Without the fix the path was `a.c`. The row that asserted the cut now uses
`--rebase`.

**Cost.** Whoever scanned from the folder above must change the flag.

Topic: Importing
