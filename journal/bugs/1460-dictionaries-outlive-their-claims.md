# 1460. Dictionaries pile up in a small store that drops often

Found by a model, in [the run that measured `--total`](../design/a-store-that-levels-off.md). After a million claims under a total of 50,000, a node's log had 38 dictionaries, each
in two files: 30 MB, beside 18 MB of claims. Its memory had risen from 41 to 242 MiB. With a plain log, disk and memory stayed level.

**Cause, by reading.** After a drop, the survivors of a file are packed again with a new dictionary, since the old one is the text of claims that have gone. Retractions and their ancestors
stay for good, so each such file keeps its dictionary. The cache of dictionaries is bounded, at 80 MiB, but the files are not.

Fixed: the claims of an old dictionary that under 6 MiB of frames use are packed again with the current one, and a deleted dictionary leaves memory. See `TestAFewSurvivorsOfEachDropKeepNoDictionaryOfTheirOwn`.
A reclaim also finishes a small file now, though the next drop is waiting. In the same run, cut to 300,000 claims, the log's peaks stayed between 31 and 42 MB and memory near 80 MiB.
That is only a little under a plain log's: with a drop every few seconds, packing and reclaiming lag. An overloaded run at 5,000 claims a second, before that last change, peaked at 158 MB.

Topic: The store
