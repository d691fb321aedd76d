# Journal

Each entry records [a design decision](#design), [a measurement](#measurements) or [a bug](bugs.md): the problem, the options with their numbers, and the wrong guesses.
It tells of the code as it was then. One that a later entry reverses is marked as superseded. [docs/](../README.md#documentation) describes the product as it is,
and [the known issues](../docs/known-issues.md) list the bugs that are open.

## Read these first

1. [The block format](design/block-format.md): what a claim is, and why its id sorts after its parents'.
2. [Summarising ancestors](design/summarising-ancestors.md): an exact count with no walk.
3. [Counting standing claims](design/counting-what-stands.md): retractions and voids, worked out by readers.
4. [Pebble, or flat columns and sorted runs](design/indexes.md): why the index is our own.
5. [Two ways to every node](design/two-trees.md): how claims spread.
6. [Reconciling sets of ids](design/reconciling.md): why nodes agree.
7. [Second copies at keepers](design/keepers.md): what a 201 means.
8. [The size of the window](design/the-size-of-the-window.md): when a lab refuses.
9. [Expiry by cuts](design/expiry-by-cuts.md): how all nodes drop the same claims.
10. [Checking the promises from outside](design/checking.md): how all of that is tested.

[Old names and commits](design/old-names-and-commits.md) says where to find a package or a commit that an entry names.

<!-- `go run ./journal/index` writes the rest. -->

## Design

- [Finding similar crashes](design/finding-similar-crashes.md)

### Claims and records

- [A proof that a vendor can check with no node](design/a-proof-for-a-vendor.md) (superseded)
- [A reading of a clock is an interval](design/a-reading-is-an-interval.md)
- [A void names claims](design/a-void-names-claims.md)
- [The block format](design/block-format.md)
- [A default time that follows a retraction](design/default-time.md)
- [Who belongs to the lab](design/identity.md)
- [New blocks and records beside released ones](design/new-blocks-and-records.md)
- [One set of signature tables for a host](design/signature-tables-for-a-host.md)
- [The lab's time](design/the-labs-time.md)
- [Checking signatures eight at a time](design/vector-verifier.md)
- [Version 6 of a block: reports, keys and own time](design/version-6.md)
- [Making each view of the records from the last](design/views-that-share.md)

### Counting

- [A resolve lists what it closes](design/a-resolve-lists-what-it-closes.md)
- [A resolve names its claims](design/a-resolve-names-its-claims.md)
- [The time of the code under test](design/built-at.md)
- [Conclusions that rest on their roots](design/conclusions-rest-on-roots.md)
- [Counting methods](design/counting-methods.md)
- [Counting standing claims without a walk at ingest](design/counting-what-stands.md)
- [Dating a sighting by what its node had heard](design/dating-by-what-was-heard.md)
- [Dating runs and builds](design/dating-runs-and-builds.md)
- [Folding a large finding](design/folding-a-large-finding.md)
- [Joining findings that are one bug](design/joining.md)
- [Judging a root in its own finding](design/judging-a-root-at-home.md)
- [Offering `about`, `stands` and `resolve`](design/offering-about-and-resolve.md)
- [Saving a fold](design/saving-a-fold.md)
- [Sharing a chain between findings](design/sharing-a-chain.md)
- [Summarising ancestors](design/summarising-ancestors.md)
- [Two histories: a second look](design/two-histories.md)
- [A finding with more evidence than memory](design/vast-evidence.md)

### Expiry

- [A drop is final](design/a-drop-is-final.md)
- [A drop waits for a run from after its seal](design/a-drop-waits-for-a-run.md)
- [A finding that stays keeps its sightings](design/a-finding-keeps-its-steps.md)
- [A policy from a stale node](design/a-policy-from-a-stale-node.md)
- [A store that levels off](design/a-store-that-levels-off.md)
- [Age is lived time](design/age-is-lived-time.md)
- [A claim ages by the clock that dated it](design/aging-by-the-dating-clock.md)
- [Brief drops](design/brief-drops.md)
- [Cheaper collections](design/cheaper-collections.md) (superseded)
- [Crossing a cut](design/crossing-a-cut.md)
- [Expired claims that came back](design/expired-claims-that-came-back.md)
- [Expiring claims](design/expiring-claims.md) (superseded)
- [Expiry by cuts](design/expiry-by-cuts.md)
- [Expiry leaves the pool alone](design/expiry-leaves-the-pool-alone.md)
- [Expiry waits for the lab, and records what it has shown](design/expiry-waits-and-records.md)
- [Late copies of a run](design/late-copies-of-a-run.md) (superseded)
- [Remembering counts between cuts](design/remembering-counts.md)
- [Seal, then mark](design/seal-then-mark.md)
- [Taking old claims back](design/taking-old-claims-back.md) (superseded)
- [Taking room back](design/taking-room-back.md) (superseded)
- [Three long seeds on too few cores](design/three-starved-seeds.md)
- [Waiting for any absent node: a third try](design/waiting-for-any-absent-node.md)
- [Telling a watch that a finding has expired](design/watching-across-a-drop.md)
- [What each drop rests on](design/what-each-drop-rests-on.md)
- [What holds a number down stays](design/what-holds-a-number-down-stays.md)
- [What ten seeds of the long expiry test left open](design/what-ten-seeds-left.md)

### Importers, agents and the page

- [A bug is one thing](design/a-bug-is-one-thing.md)
- [A pager reports the present](design/a-pager-reports-the-present.md)
- [The node signs a proof](design/a-signed-proof.md)
- [A watch keeps its place, and a version only delays news](design/a-watch-keeps-its-place.md) (superseded)
- [An import says who ran the tool](design/an-import-says-who-ran-the-tool.md)
- [An unchanged file is the same requests](design/an-unchanged-file-is-one-request.md)
- [Attachments](design/attachments.md)
- [Naming crashes in C, C++, Rust and Go, and naming their runs](design/crash-logs-of-four-languages.md) (superseded)
- [Drawing a lineage](design/drawing-lineage.md)
- [Following every claim](design/following-every-claim.md)
- [Where its bug is in doubt, a crash's name splits](design/in-doubt-a-name-splits.md)
- [Gaps between the interfaces](design/interface-gaps.md)
- [Keeping a live page honest](design/live-page.md)
- [A crash's name depends on the log alone](design/names-from-the-log-alone.md) (superseded)
- [Publishing only what is listed](design/publishing-only-what-is-listed.md)
- [The guard against recalled facts](design/recalled-facts.md)
- [What makes two crashes one finding](design/sanitizer-logs.md) (superseded)
- [What makes two SARIF results one finding](design/sarif-identity.md)
- [Sharing out verifications](design/sharing-out-verifications.md)
- [The gravest work first](design/the-gravest-work-first.md)
- [What a log or a report cannot say](design/what-a-log-cannot-say.md) (superseded)
- [Three commands that misled](design/what-a-user-was-not-told.md)
- [What MCP costs a model](design/what-mcp-costs-a-model.md)

### Measuring speed

- [Huge pages](design/huge-pages.md)

### Publishing and load

- [A cheaper way in for publishes](design/a-lane-for-publishes.md)
- [A cheap publish](design/cheap-publish.md)
- [Cheap refusals](design/cheap-refusals.md)
- [Keeping one agent from stopping the rest](design/fair-shares.md)
- [Guarding every field against secrets](design/guarding-every-field.md)
- [How the HTTP API reads requests and bounds its memory](design/http-api.md)
- [Second copies at keepers](design/keepers.md)
- [Refusing on the lab's lag](design/overload.md) (superseded)
- [Paying for memory before it is taken](design/paying-for-memory.md)
- [Publishes give way before reads do](design/publishes-give-way.md)
- [Publishing under load, and when to refuse](design/publishing-under-load.md) (superseded)
- [What the mesh costs a claim, and what is left](design/second-copy-cost.md)
- [Serving agents in turn](design/serving-agents-in-turn.md)
- [Short queues in a flood](design/short-queues-in-a-flood.md)
- [Slow readers, frozen nodes and an import's answers](design/slow-and-frozen-callers.md)
- [What a flood of publishes costs](design/what-a-flood-of-publishes-costs.md)
- [Where a quiet publish waits](design/where-a-quiet-publish-waits.md)
- [Zones: a 201 that outlasts its site (bug 1022)](design/zones.md)

### Repair and readiness

- [A repair link that is pulled from one end keeps its watermark](design/a-link-that-is-pulled-from-one-end.md)
- [A retired survivor of a lost lab hands over](design/a-survivor-hands-over.md) (superseded)
- [Answering throughout a heal](design/answering-in-a-heal.md) (superseded)
- [Catching up faster](design/catching-up.md)
- [Ready, but outside the tree](design/cold-start.md)
- [What a backlog costs](design/cost-of-a-backlog.md)
- [Counting a node or a disk only on evidence](design/counting-only-on-evidence.md)
- [Empty disks found no lab, and a loss is one flag](design/founding-a-lab.md)
- [A read that first hears from the lab](design/fresh-reads.md)
- [Giving up on the wrong peer](design/giving-up-on-the-wrong-peer.md)
- [Sharing out a heal by turns](design/healing-by-turns.md)
- [Healing a long split](design/healing.md) (superseded)
- [How far a refill has got](design/how-far-a-refill-has-got.md)
- [Live work comes first, and late is not missing](design/live-work-comes-first.md)
- [800,000 orphans within 256 MiB](design/memory-for-orphans.md)
- [Named states for a pull, and one pass over the roster](design/named-states-for-pulls.md)
- [Four old views that no node can tell](design/old-views-that-look-the-same.md)
- [Receipts: a watermark that passes a backlog](design/receipts.md)
- [Reconciling sets of ids](design/reconciling.md)
- [When to pull, and when to be ready](design/repair-and-readiness.md) (superseded)
- [The slowest node in a heal](design/slowest-node-in-a-heal.md)
- [Standing back](design/standing-back.md)
- [Starting a thousand nodes on ten cores](design/starting-a-thousand-nodes.md)
- [Telling live claims from a backlog (not kept)](design/telling-live-claims-from-a-backlog.md) (superseded)
- [The tail of a heal, and covering one's own side](design/the-tail-of-a-heal.md)
- [What keeps a heal going (nothing kept)](design/what-keeps-a-heal-going.md) (superseded)
- [Where a heal's time goes](design/where-a-heals-time-goes.md)

### Running a lab

- [An upgrade that outran its records](design/an-upgrade-that-outran-its-records.md)
- [A backup only adds files](design/backups-that-only-add.md)
- [Containers and proxies](design/containers-and-proxies.md)
- [Two processes with one key](design/copied-nodes.md)
- [Draining a large pool](design/draining-a-large-pool.md)
- [Ephemeral nodes: the lab is its permanent ones (bug 1021)](design/ephemeral-nodes.md)
- [Every change up to 0.3.0](design/every-change-up-to-0.3.0.md)
- [Feature levels, and keeping old releases out](design/feature-levels.md)
- [A restore holds back the lab's reads](design/holding-reads-for-a-restore.md) (superseded)
- [How a backup tells a lost claim from an expired one](design/lost-or-expired.md)
- [A pager that can be killed and moved](design/paging.md) (superseded)
- [Passed calls](design/passed-calls.md)
- [Pending claims in a backup](design/pending-claims-in-a-backup.md)
- [When an export may replace the last one](design/replacing-an-export.md)
- [Seeing a sick machine from anywhere](design/seeing-a-sick-machine.md)
- [Feature level 4 is the floor](design/the-floor.md)
- [The operator says what the sites are, and when a lab begins](design/the-operator-says-the-sites.md)
- [Halving the operator's pages](design/the-operators-pages.md)
- [Upgrading a lab that has dropped claims](design/upgrading-a-collected-lab.md) (superseded)
- [Which claims wait for a backup](design/waiting-for-a-backup.md) (superseded)
- [An export says what it vouches for](design/what-an-export-vouches-for.md)
- [What backups rest on](design/what-backups-rest-on.md)
- [Who may call what](design/who-may-call-what.md)

### Spreading claims

- [A heap for each zone](design/a-heap-for-each-zone.md)
- [A wire that can grow](design/a-wire-that-grows.md)
- [An idle second tree, and what made a claim cheaper instead](design/an-idle-second-tree.md)
- [A window in place of the lab's lag](design/flow-control.md) (superseded)
- [A lossy link between sites](design/lossy-links.md)
- [Rebuilding the mesh round cursors and watermarks](design/mesh-rebuild.md)
- [Holding an overload back by the age of the watermarks](design/old-watermarks-in-an-overload.md)
- [Positions in place of keys](design/positions-in-place-of-keys.md)
- [When to leave an uplink, and which to take](design/silent-uplinks.md)
- [Watermarks under a slewed clock](design/slewed-clocks.md)
- [Smaller rules of the mesh and the store](design/smaller-rules-of-the-mesh-and-store.md)
- [Splitting second copies by their jobs](design/splitting-copies.md)
- [What breaks next: 10,000 nodes](design/ten-thousand-nodes.md)
- [The heal of a lab that is short of CPU](design/the-heal-of-a-starved-lab.md)
- [The pace of waves](design/the-pace-of-waves.md)
- [The size of the window](design/the-size-of-the-window.md)
- [Waves on a tree, or announce-then-pull on a mesh](design/tree-or-mesh.md) (superseded)
- [Two ways to every node](design/two-trees.md)
- [Waiting for room, before refusing](design/waiting-for-room.md)
- [The length of a wave](design/wave-length.md)
- [What "stored" and "drained" rest on](design/what-stored-and-drained-rest-on.md)
- [When both roots fall silent](design/when-both-roots-fall-silent.md)

### Structure

- [A generated reference](design/a-generated-reference.md)
- [Old names and commits](design/old-names-and-commits.md)
- [One JSON library, one backoff, one cache, and the usual words](design/one-library-and-usual-words.md)
- [One hash table, one reader of streams, one traffic package](design/one-of-each.md)

### Tests

- [A planted bug that was blamed by chance](design/a-planted-bug-blamed-by-chance.md)
- [A switch that broke every run of `-rules`](design/a-switch-that-broke-every-run.md)
- [Checking conclusions, resolves and expiry by cuts](design/checking-conclusions.md)
- [Checking what an answer says of itself](design/checking-coverage.md)
- [Checking the promises from outside](design/checking.md)
- [CI in three lanes](design/ci-in-three-lanes.md)
- [Corners that had no test](design/corners-that-had-no-test.md)
- [Rules that the second tree hid](design/rules-behind-two-trees.md)
- [Slewing a clock, and making a machine slow, in tests](design/slews-and-slow-machines.md)
- [Keeping the tests within ten minutes](design/ten-minutes-of-tests.md)
- [Tests that changed with their rules](design/tests-changed-with-their-rules.md)
- [Tests that fail now and then](design/tests-that-fail-now-and-then.md)
- [The simulation on any seed](design/the-simulation-on-any-seed.md)
- [Two replaced checks of the simulation](design/two-replaced-checks.md)

### The store

- [A decoder for one claim](design/a-decoder-for-one-claim.md)
- [A drop is one durable fact](design/a-drop-is-one-fact.md)
- [A seal's size is recorded, and btrfs names its mounting (bugs 7114, 7110, 3454, 7111)](design/a-seal-has-a-size.md)
- [A smaller index](design/a-smaller-index.md) (superseded)
- [An index of 119 bytes a claim](design/an-index-of-119-bytes.md)
- [The node's record of when it accepted claims](design/arrivals.md) (superseded)
- [Making ingest cheap](design/cheap-ingest.md)
- [Reads on a store far larger than memory](design/cold-reads.md)
- [A compressed log](design/compressed-log.md) (superseded)
- [Dictionaries of repeats](design/dictionaries-of-repeats.md)
- [Flushing the log](design/flushing-the-log.md)
- [Following citations backwards](design/following-citations-backwards.md)
- [A full store](design/full-store.md)
- [Gaps in a log](design/gaps-in-a-log.md)
- [Pebble, or flat columns and sorted runs](design/indexes.md)
- [Layouts and membership rules at feature level 3](design/layouts-at-level-3.md)
- [The log, and what happens when it is damaged](design/log-and-recovery.md)
- [Mending the index in place](design/mending-the-index.md)
- [Mending the log](design/mending-the-log.md)
- [One flush for a 201](design/one-flush-for-a-201.md)
- [One manifest](design/one-manifest.md)
- [One pipeline for every way in](design/one-way-in.md)
- [Packed claims: the codec and the log](design/packed-claims.md)
- [Packed claims: the wire](design/packed-wire.md)
- [Packing once, in fact](design/packing-once.md)
- [Readers without a lock](design/readers-without-a-lock.md)
- [The tally's share of a claim](design/reading-ahead.md)
- [Reads at 46 million claims](design/reads-at-46-million-claims.md)
- [Reads that cost what they return](design/reads-that-cost-what-they-return.md)
- [Sealed segments: the rival to packed claims](design/sealed-segments.md)
- [Search that ingest does not pay for](design/searching.md)
- [The calls that were slower than in the release](design/slower-reads.md)
- [Stored search filters, and a list for each count](design/stored-search-filters.md)
- [What each deleted file rests on](design/what-each-deleted-file-rests-on.md)

## Measurements

- [An outside test of ephemeral nodes and totals](measurements/an-outside-test-of-fleets-and-totals.md)
- [The open bugs, and the leads that nobody has tried](measurements/open-bugs.md)
- [Trying to break backups and the mending of the log](measurements/trying-to-break-backups-and-mending.md)

### Expiry

- [A cut of 160 million claims](measurements/a-cut-of-160-million-claims.md)

### Measuring speed

- [A leaf with a large store](measurements/a-leaf-with-a-large-store.md)
- [An honest headline](measurements/an-honest-headline.md)
- [The baseline](measurements/baseline.md)
- [What the fixes cost together](measurements/cost-of-the-fixes.md)
- [Where a claim's CPU went](measurements/cpu-per-claim.md)
- [A thousand nodes on one machine](measurements/crowded-machine.md)
- [Figures beside the third release](measurements/figures-beside-the-third-release.md)
- [Figures of earlier builds](measurements/figures-of-earlier-builds.md)
- [The figures of the first release](measurements/figures-of-the-first-release.md)
- [How speed is measured](measurements/measuring.md)
- [What the second round's speed work came to](measurements/second-round-figures.md)
- [The budget of a claim](measurements/the-budget-of-a-claim.md)
- [The limits of the live path](measurements/the-limits-of-the-live-path.md)
- [The writer in a refill](measurements/the-writer-in-a-refill.md)
- [What the third round's speed work came to](measurements/third-round-figures.md)
- [What packing costs](measurements/what-packing-costs.md) (superseded)
- [What the fixes of level 4 cost](measurements/what-the-fixes-of-level-4-cost.md)
- [What the mesh costs with short waves, on 100 and 1,000 nodes](measurements/what-the-mesh-costs.md)
- [What `verify` costs](measurements/what-verify-costs.md)
- [Where the time goes](measurements/where-the-time-goes.md)

### Reviews and whole-lab checks

- [A newcomer reads the short manual](measurements/a-newcomer-reads-the-short-manual.md)
- [A thousand nodes on real machines](measurements/a-thousand-nodes.md)
- [An outsider's record of failing labs](measurements/an-outsiders-record.md)
- [Checking the tests that were changed for level 4](measurements/checking-the-tests-changed-for-level-4.md)
- [Checking the tests that were changed for the new counts](measurements/checking-the-tests-changed-for-the-new-counts.md)
- [Damage to each file of a node](measurements/damage-to-each-file.md)
- [Reading the design as a newcomer](measurements/design-review.md)
- [Failures after the new store](measurements/failures-after-the-new-store.md)
- [The last check](measurements/final-check.md)
- [A newcomer's first days](measurements/first-days.md)
- [Every promise, and what held it](measurements/promise-list.md) (superseded)
- [The promises at feature level 3, and what checks each](measurements/promises-at-level-3.md)
- [Questions that only many machines can answer](measurements/questions-for-a-thousand-nodes.md)
- [Questions for a thousand nodes in three zones](measurements/questions-for-three-zones.md)
- [Reading the code against what it relies on](measurements/reading-against-sources.md)
- [On real machines](measurements/real-machines.md)
- [A review of the tests that changed after 48e8207f](measurements/review-of-tests-changed-for-recorded-facts.md)
- [A review of the tests that changed after cd7f4c3e](measurements/review-of-the-last-changed-tests.md)
- [The loose checks, read again](measurements/the-loose-checks-read-again.md)
- [The recorded check of level 4](measurements/the-recorded-check-of-level-4.md)
- [A thousand nodes in three zones](measurements/three-zones.md)
- [Tracing the outsider's alarms](measurements/tracing-the-outsiders-alarms.md)

### Spreading claims

- [Trying to break the faster live path](measurements/trying-to-break-the-faster-live-path.md)

### Tests

- [A first try whose code was lost](measurements/a-first-try-whose-code-was-lost.md)
- [Failures on the way to level 4](measurements/failures-on-the-way-to-level-4.md)
- [CI's failures on the way to level 5](measurements/failures-on-the-way-to-level-5.md)
- [CI's failures on the way to level 6](measurements/failures-on-the-way-to-level-6.md)
- [Fuzzing the decoders](measurements/fuzzing-the-decoders.md)
- [The simulation on fresh seeds](measurements/the-simulation-on-fresh-seeds.md)
- [The simulation, traced](measurements/the-simulation-traced.md)

### The store

- [Breaking the upgrade and the packed log](measurements/breaking-the-upgrade-and-the-packed-log.md)
- [Checking the changed tests, and two limits](measurements/checking-the-changed-tests.md)
- [The store against its targets](measurements/the-store-against-its-targets.md)
