# 11004. Naming the rack as `host` throttles a heal past 60 s

A model found this on real processes. It is open. [Its case](../../test/open/11004-naming-the-rack-as-host-throttles-a-heal.py) is expected to fail.

Where `host` names the rack, as the manual advises, a node beside busy programs lets itself have 4% of a core for a heal, and misses the 60 s.

**Steps:** eight nodes have `host = 'rack1'`. One of them has a core to itself and four fuzzers, as on a machine of its own. A ninth node is cut off, and takes 400,000 claims,
which is one side's part of the brief's ten minutes. The split heals. CONTROL leaves each node's `host` as it was. It needs two cores, and better four.

**Right:** within 60 s that node holds them all. They cost it 4 s of CPU, and the kernel offers it a fifth of its core.

**Promise:** The claims do "fit through the processors". settings.md says of `host`: "Name the physical machine or the rack here".

**Cause:** node/cores.go:shareMachine takes all nodes of one `host` to share this machine's cores. pause/gate.go:floorFor divides those by their number, and a ready node
rests its backlog down to a quarter of that whenever it has waited for a core. A refill and a replay pass the same gate.

**Fix:** count only the nodes that are seen to share the cores, as by the boot id and the affinity. Or never rest below a quarter of a core while in a heal.

Topic: The API, clients and the page
