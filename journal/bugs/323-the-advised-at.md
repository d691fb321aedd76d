# 323. Repeating a retraction with the advised `--at` withdrew nothing

Found by a model that tested the clients. A `retract` that found its node down exited with 3, and advised `--at TIME`. Repeated so, it was stored, but left standing an observation that was dated two minutes
ahead. If only the reply had been lost, the repeat was a second retraction.

The first attempt sent `default_at`, which follows the agent's other claims, and the advice was `at`, which does not. The command had no way to send `default_at` again. It now has `--default-at`, and advises that.
The clients' page gave the same bad advice, and Python's `Request` had no such field, so it has one now.

Letting an explicit `at` follow the agent's claims would have needed no flag. It would also bring retracted claims back whenever history is loaded again with its own times.

`TestScripts/repeat` takes the advice from the error and follows it. Without the fix the count stayed 1. The cost is one flag and one field.

Topic: Counting
