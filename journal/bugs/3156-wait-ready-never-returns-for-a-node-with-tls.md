# 3156. `wait_ready` never returns for a node with TLS

Found by a model that tested from outside. Once a node serves its API over TLS, as the manual tells, `wait_ready` loops for ever in silence, and with
it `upgrade_nodes`.

**Steps:** set tls_cert and tls_key on a node whose folder is /var/lib/echomem. When it is ready, run `wait_ready` from deploy/lab.sh. The case stands
in for ssh with a local shell. It needs openssl and curl.

**Right:** it returns, or fails and says why.

**Promise:** "To serve it beyond loopback, set `tls_cert` and `tls_key`", and "restart one node at a time with `upgrade_nodes`" (docs/operations.md);
"wait_ready NODE returns once the node answers reads" (deploy/lab.sh).

**Cause:** deploy/lab.sh, wait_ready (and drain): the address is always http://127.0.0.1:7400, and a node with a certificate serves HTTPS alone.

**Fix:** `wait_ready` and `drain` take the address and the scheme from the node's settings. The wait says why it goes on, and fails once nothing has
answered for two minutes. A node that answers has no limit, since a refill can take hours.

**Test:** `TestTheGuidesCopiesAreWholeOrChangeNothing`.

Topic: The API, clients and the page
