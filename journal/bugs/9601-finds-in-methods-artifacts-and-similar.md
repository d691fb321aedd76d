# 9601. What a test of methods, artifacts and `similar` found

Found by a model that tested one real node from outside. Each history was run once, and those of methods at feature levels 4 and 5, on a store that 0.5.0 had begun.

| Bug | What goes wrong | Why it stays |
| --- | --- | --- |
| 9601 | After a resolve, one log that its agent imports under two names gives two open methods. Forgetting `--method` is enough, now that an import has a default. `methods` is not raised. | [Since fixed](9601-one-log-gives-two-open-methods.md). |
| 9602 | Of 20 agents that attached 32 MiB at once, 16 got 429 until the command gave up, within 5 s. An upload takes three times its size from the budget for publishes. The node peaked at 276 MB under 60 uploads, and a small publish took 75 ms meanwhile. | It is a clear refusal, and bounds the memory. |
| 9603 | A withheld claim no longer shows its large attachment's hash, but whoever noted that can still read the file through any node. | Other claims may have attached the same file, and nothing indexes them. |

A method is only a name. Agents that give `--method asan` and one that takes the default count as two methods, where 0.5.0 counted one.

**What held.** No repeat or copy raised `methods` past one for each origin or run, reopened a resolved finding, or brought back a retracted run. A retracted log counts again under a new `--run`, as in 0.5.0.
Paths out of the store, wrong hashes, a read-only token's upload and a file with a token in it were refused. A missing, altered or linked file was named and not written. A full store refused the attachment, published nothing and left no part.
An HTTP store's redirect was not followed, its errors and short replies wrote no file, and its password was in no message or log.
`similar` matched no withheld body, by words, claim, relay or finding, or after a restart, and no finding that had expired.

Topic: Importing
