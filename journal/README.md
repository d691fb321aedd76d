# Journal

Each entry records one design decision: the problem, the options with their numbers, and the wrong guesses. It tells of the code as it was then, and a
later entry may reverse it. [docs/](../README.md#documentation) describes the product as it is.

## Claims and records

- [The block format](block-format.md)
- [New blocks and records beside released ones](new-blocks-and-records.md)
- [Who belongs to the lab](identity.md)
- [A default time that follows a retraction](default-time.md)
- [The lab's time](the-labs-time.md)
- [Checking signatures eight at a time](vector-verifier.md)

## Counting

- [Summarising ancestors](summarising-ancestors.md)
- [Counting standing claims without a walk at ingest](counting-what-stands.md)
- [Conclusions that rest on their roots](conclusions-rest-on-roots.md)
- [A finding with more evidence than memory](vast-evidence.md)
- [Offering `about`, `stands` and `resolve`](offering-about-and-resolve.md)

## The store

- [The log, and what happens when it is damaged](log-and-recovery.md)
- [Flushing the log](flushing-the-log.md)
- [A compressed log](compressed-log.md)
- [Pebble, or flat columns and sorted runs](indexes.md)
- [A smaller index](a-smaller-index.md)
- [Readers without a lock](readers-without-a-lock.md)
- [Making ingest cheap](cheap-ingest.md)
- [The tally's share of a claim](reading-ahead.md)
- [Search that ingest does not pay for](searching.md)
- [The calls that were slower than in the release](slower-reads.md)
- [A full store](full-store.md)
- [One pipeline for every way in](one-way-in.md)
- [Reads on a store far larger than memory](cold-reads.md)

## Publishing and load

- [How the HTTP API reads requests and bounds its memory](http-api.md)
- [A cheap publish](cheap-publish.md)
- [What the mesh costs a claim, and what is left](second-copy-cost.md)
- [Publishing under load, and when to refuse](publishing-under-load.md)
- [Refusing on the lab's lag](overload.md)
- [Keeping one agent from stopping the rest](fair-shares.md)
- [Slow readers, frozen nodes and an import's answers](slow-and-frozen-callers.md)
- [A cheaper way in for publishes](a-lane-for-publishes.md)
- [Second copies at keepers](keepers.md)

## Spreading claims

- [Waves on a tree, or announce-then-pull on a mesh](tree-or-mesh.md)
- [Rebuilding the mesh round cursors and watermarks](mesh-rebuild.md)
- [The length of a wave](wave-length.md)
- [When to leave an uplink, and which to take](silent-uplinks.md)
- [A lossy link between sites](lossy-links.md)
- [What breaks next: 10,000 nodes](ten-thousand-nodes.md)
- [Two ways to every node](two-trees.md)
- [A window in place of the lab's lag](flow-control.md)
- [Waiting for room, before refusing](waiting-for-room.md)
- [Old watermarks in an overload](old-watermarks-in-an-overload.md)
- [An idle second tree, and what made a claim cheaper instead](an-idle-second-tree.md)
- [A wire that can grow](a-wire-that-grows.md)
- [Watermarks under a slewed clock](slewed-clocks.md)

## Repair and readiness

- [Reconciling sets of ids](reconciling.md)
- [When to pull, and when to be ready](repair-and-readiness.md)
- [Ready, but outside the tree](cold-start.md)
- [Catching up faster](catching-up.md)
- [Healing a long split](healing.md)
- [Sharing out a heal by turns](healing-by-turns.md)
- [What a backlog costs](cost-of-a-backlog.md)
- [The slowest node in a heal](slowest-node-in-a-heal.md)
- [Named states for a pull, and one pass over the roster](named-states-for-pulls.md)
- [Answering throughout a heal](answering-in-a-heal.md)
- [Why a short heal stalled](giving-up-on-the-wrong-peer.md)
- [The tail of a heal, and covering one's own side](the-tail-of-a-heal.md)

## Expiry

- [Expiry by cuts](expiry-by-cuts.md)
- [What ten seeds of the long expiry test left open](what-ten-seeds-left.md)
- [Expired claims that came back](expired-claims-that-came-back.md)
- [Three long seeds on too few cores](three-starved-seeds.md)
- [How a cut crosses the lab](crossing-a-cut.md)
- [A policy from a stale node](a-policy-from-a-stale-node.md)
- [Brief drops](brief-drops.md)
- [Telling a watch that a finding has expired](watching-across-a-drop.md)
- [Expiring claims](expiring-claims.md), before cuts
- [Taking room back](taking-room-back.md)
- [Cheaper collections](cheaper-collections.md), before cuts
- [Late copies of a run](late-copies-of-a-run.md)
- [Taking old claims back](taking-old-claims-back.md), before cuts

## Running a lab

- [Feature levels, and keeping old releases out](feature-levels.md)
- [An upgrade that outran its records](an-upgrade-that-outran-its-records.md)
- [Upgrading a lab that has dropped claims](upgrading-a-collected-lab.md)
- [Seeing a sick machine from anywhere](seeing-a-sick-machine.md)
- [Two processes with one key](copied-nodes.md)
- [Draining a large pool](draining-a-large-pool.md)
- [A pager that can be killed and moved](paging.md)

## Importers, agents and the page

- [What makes two crashes one finding](sanitizer-logs.md)
- [Naming crashes in C, C++, Rust and Go, and naming their runs](crash-logs-of-four-languages.md)
- [What makes two SARIF results one finding](sarif-identity.md)
- [The guard against recalled facts](recalled-facts.md)
- [Drawing a lineage](drawing-lineage.md)
- [Keeping a live page honest](live-page.md)
- [Gaps between the interfaces](interface-gaps.md)
- [Three commands that misled](what-a-user-was-not-told.md)

## Tests

- [Checking the promises from outside](checking.md)
- [Checking what an answer says of itself](checking-coverage.md)
- [Checking conclusions, resolves and expiry by cuts](checking-conclusions.md)
- [Slewing a clock, and making a machine slow, in tests](slews-and-slow-machines.md)
- [Tests that fail now and then](tests-that-fail-now-and-then.md)
- [Keeping the tests within ten minutes](ten-minutes-of-tests.md)
- [Rules that the second tree hid](rules-behind-two-trees.md)

## Reviews and whole-lab checks

- [On real machines](real-machines.md)
- [The last check](final-check.md)
- [Every promise, and what held it](promise-list.md)
- [A newcomer's first days](first-days.md)
- [Reading the design as a newcomer](design-review.md)
- [One hash table, one reader of streams, one traffic package](one-of-each.md)
- [Reading the code against what it relies on](reading-against-sources.md)

## Measuring speed

- [How speed is measured](measuring.md)
- [The baseline](baseline.md)
- [Where a claim's CPU went](cpu-per-claim.md)
- [A thousand nodes on one machine](crowded-machine.md)
- [The figures of the first release](figures-of-the-first-release.md)
- [What the second round's speed work came to](second-round-figures.md)
- [What the third round's speed work came to](third-round-figures.md)
