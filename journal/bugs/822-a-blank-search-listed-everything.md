# 822. A blank search listed everything

Found by a model that tested the clients. `echomem findings --search ' '` listed every finding, as a script would that joins two unset variables.

**Cause.** The node refused a blank `subject`, `prefix` or `verdict`, but not a blank `q`.

**Fix.** It refuses that too, for every client.

**Test.** `search.txtar` saw the command succeed without the fix.

**Cost.** A `q` of only spaces is now a 422, as an empty one already was.

Topic: The API, clients and the page
