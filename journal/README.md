# Journal

Each entry records [a bug](#bugs) or one design decision: the problem, the options with their numbers, and the wrong guesses. It tells of the code as it was then, and a
later entry may reverse it. [docs/](../README.md#documentation) describes the product as it is.

## Claims and records

- [The block format](block-format.md)
- [New blocks and records beside released ones](new-blocks-and-records.md)
- [Who belongs to the lab](identity.md)
- [A default time that follows a retraction](default-time.md)
- [The lab's time](the-labs-time.md)
- [Checking signatures eight at a time](vector-verifier.md)
- [Version 6 of a block: reports, keys and own time](version-6.md)

## Counting

- [Summarising ancestors](summarising-ancestors.md)
- [Counting standing claims without a walk at ingest](counting-what-stands.md)
- [Conclusions that rest on their roots](conclusions-rest-on-roots.md)
- [A finding with more evidence than memory](vast-evidence.md)
- [Offering `about`, `stands` and `resolve`](offering-about-and-resolve.md)
- [Two histories: a second look](two-histories.md)
- [The time of the code under test](built-at.md)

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
- [The node's record of when it accepted claims](arrivals.md)

## Publishing and load

- [How the HTTP API reads requests and bounds its memory](http-api.md)
- [A cheap publish](cheap-publish.md)
- [What the mesh costs a claim, and what is left](second-copy-cost.md)
- [Publishing under load, and when to refuse](publishing-under-load.md)
- [Refusing on the lab's lag](overload.md)
- [Paying for memory before it is taken](paying-for-memory.md)
- [Keeping one agent from stopping the rest](fair-shares.md)
- [Slow readers, frozen nodes and an import's answers](slow-and-frozen-callers.md)
- [A cheaper way in for publishes](a-lane-for-publishes.md)
- [Second copies at keepers](keepers.md)
- [Serving agents in turn](serving-agents-in-turn.md)
- [Zones: a 201 that outlasts its site (bug 1022)](zones.md)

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
- [The size of the window](the-size-of-the-window.md)

## Repair and readiness

- [Reconciling sets of ids](reconciling.md)
- [When to pull, and when to be ready](repair-and-readiness.md)
- [Ready, but outside the tree](cold-start.md)
- [Catching up faster](catching-up.md)
- [Healing a long split](healing.md)
- [Sharing out a heal by turns](healing-by-turns.md)
- [A repair link that is pulled from one end](a-link-that-is-pulled-from-one-end.md)
- [What a backlog costs](cost-of-a-backlog.md)
- [The slowest node in a heal](slowest-node-in-a-heal.md)
- [Named states for a pull, and one pass over the roster](named-states-for-pulls.md)
- [Answering throughout a heal](answering-in-a-heal.md)
- [Why a short heal stalled](giving-up-on-the-wrong-peer.md)
- [The tail of a heal, and covering one's own side](the-tail-of-a-heal.md)
- [Empty disks found no lab, and a loss is one flag](founding-a-lab.md)
- [A read that first hears from the lab](fresh-reads.md)
- [Four old views that no node can tell](old-views-that-look-the-same.md)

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
- [A drop is final](a-drop-is-final.md)
- [Expiry leaves the pool alone](expiry-leaves-the-pool-alone.md)
- [Seal, then mark](seal-then-mark.md)

## Running a lab

- [Feature levels, and keeping old releases out](feature-levels.md)
- [An upgrade that outran its records](an-upgrade-that-outran-its-records.md)
- [Upgrading a lab that has dropped claims](upgrading-a-collected-lab.md)
- [Seeing a sick machine from anywhere](seeing-a-sick-machine.md)
- [Two processes with one key](copied-nodes.md)
- [Draining a large pool](draining-a-large-pool.md)
- [A pager that can be killed and moved](paging.md)
- [When an export may replace the last one](replacing-an-export.md)

## Importers, agents and the page

- [What makes two crashes one finding](sanitizer-logs.md)
- [Naming crashes in C, C++, Rust and Go, and naming their runs](crash-logs-of-four-languages.md)
- [What makes two SARIF results one finding](sarif-identity.md)
- [The guard against recalled facts](recalled-facts.md)
- [Drawing a lineage](drawing-lineage.md)
- [Keeping a live page honest](live-page.md)
- [Gaps between the interfaces](interface-gaps.md)
- [Three commands that misled](what-a-user-was-not-told.md)
- [A crash's name depends on the log alone](names-from-the-log-alone.md)
- [Publishing only what is listed](publishing-only-what-is-listed.md)
- [What a log or a report cannot say](what-a-log-cannot-say.md)

## Tests

- [Checking the promises from outside](checking.md)
- [Checking what an answer says of itself](checking-coverage.md)
- [Checking conclusions, resolves and expiry by cuts](checking-conclusions.md)
- [Slewing a clock, and making a machine slow, in tests](slews-and-slow-machines.md)
- [Tests that fail now and then](tests-that-fail-now-and-then.md)
- [Keeping the tests within ten minutes](ten-minutes-of-tests.md)
- [Rules that the second tree hid](rules-behind-two-trees.md)
- [A planted bug that was blamed by chance](a-planted-bug-blamed-by-chance.md)
- [Two replaced checks of the simulation](two-replaced-checks.md)
- [A switch that broke every run of `-rules`](a-switch-that-broke-every-run.md)
- [Tests that changed with their rules](tests-changed-with-their-rules.md)
- [The simulation on any seed](the-simulation-on-any-seed.md)

## Reviews and whole-lab checks

- [On real machines](real-machines.md)
- [The last check](final-check.md)
- [Every promise, and what held it](promise-list.md)
- [A newcomer's first days](first-days.md)
- [Reading the design as a newcomer](design-review.md)
- [One hash table, one reader of streams, one traffic package](one-of-each.md)
- [Reading the code against what it relies on](reading-against-sources.md)

## Measuring speed

- [What the fixes cost together](cost-of-the-fixes.md)
- [How speed is measured](measuring.md)
- [The baseline](baseline.md)
- [Where a claim's CPU went](cpu-per-claim.md)
- [A thousand nodes on one machine](crowded-machine.md)
- [The figures of the first release](figures-of-the-first-release.md)
- [What the second round's speed work came to](second-round-figures.md)
- [What the third round's speed work came to](third-round-figures.md)

## Bugs

The hundreds give the kind: lost data (1), security (2), wrong answers from a node (3) or a connector (4), hangs (5) and the rest. Those from 700 on are of any kind. [The README](../README.md#known-issues) lists those that are open.

- [001: A full store that had collected stayed full](001-full-store-never-shrinks-its-index.md)
- [002. A peer that lacked nothing received 123,845 bytes](002-bytes-to-a-peer-that-lacked-nothing.md)
- [003. A batch on one side of an even split got 429](003-429-on-one-side-of-a-split.md)
- [004. Expired claims came back through nodes that were behind](004-expired-claims-come-back.md)
- [005. A node stayed a cut behind](005-a-node-that-stayed-behind.md)
- [006: A heal and an overload were worse than in the last release](006-heal-and-overload-got-worse.md)
- [101. Rekeying every machine, with a drain before each, lost the lab](101-rekeying-every-node.md)
- [102. `drain` succeeded with no other copy](102-drain-with-no-holder.md)
- [103. Machines that were drained together held for each other](103-drains-vouch-for-each-other.md)
- [104. After damage, `drain` passed over claims that were whole in the log](104-claims-left-out-by-damage.md)
- [105: A node vouched for a log file that it no longer had](105-lost-log-file.md)
- [106. A running node never heard that it was replaced](106-replaced-node-never-told.md)
- [107. Enrolling under a retired name stranded the old disk](107-retired-name-reused.md)
- [108. Under a policy, `drain` lost an old pending claim](108-old-pending-claim-lost-in-a-drain.md)
- [109. A drain between a collection and the next pull missed an old witness](109-drain-just-after-a-collection.md)
- [110. An export that was cut short behind a proxy passed for whole](110-export-cut-short-behind-a-proxy.md)
- [111. The guide's `archive` emptied the backup, and exited with 0](111-archive-emptied-the-backup.md)
- [112. A collection overtook an export, which exited with 0](112-export-overtaken-by-expiry.md)
- [113. A restore that stalled lost first witnesses to expiry](113-stalled-restore-lost-witnesses.md)
- [114. A restore evicted the founder that took it](114-restore-ended-the-new-labs-keys.md)
- [115. After a restore, `enrol node --replace` was refused for good](115-replace-refused-after-a-restore.md)
- [120: A power cut emptied the keys of a folder that had just been copied](120-copied-folder-not-flushed.md)
- [121: A flush failed at a start, and the node carried on](121-failed-flush-at-start.md)
- [122: With `lock` deleted, `verify` cut a live node's log](122-lost-lock.md)
- [123: `verify` erased the evidence of what it found](123-verify-changed-the-store.md)
- [124: Damage to the pool's last record dropped it without a word](124-pool-loses-its-last-record.md)
- [130. A damaged pending claim never came back from its holder](130-damaged-pending-claim.md)
- [131. A pending claim's second copy was lost, and never made again](131-pending-claims-second-copy.md)
- [132. The gauge stayed 0 when a pending claim's holder was retired](132-retired-holder.md)
- [133. A node that started on a full disk forgot a pending claim's one copy](133-start-on-a-full-disk.md)
- [134. A handover that met one error was never tried again](134-handover-never-tried-again.md)
- [140. A clock that was fast for seconds expired young claims](140-fast-clock-lone-node.md)
- [141. One host's fast clock outvoted the lab](141-fast-clock-shared-host.md)
- [142. A full node that was cut off dropped by its fast clock](142-fast-clock-full-disk.md)
- [143. A second `retain` reset the first one's flags](143-second-retain-reset-the-first.md)
- [144. A typo in `retain` deleted for good](144-a-typo-in-retain.md)
- [145. A split lost both witnesses](145-split-lost-both-witnesses.md)
- [146: An orphan that came just before a drop lost its parent](146-orphan-before-a-drop.md)
- [147. A claim that got 202 was dropped, if the pool already had it as a copy](147-copy-published-again.md)
- [150. The upgrade deleted what a loosened policy keeps](150-upgrade-pinned-a-loosened-horizon.md)
- [151. A restore that was run again lost witnesses](151-restore-run-again.md)
- [152. Two witnesses expired without the grace](152-grace-overlapped-at-least.md)
- [153. A node that came back dropped the parent that a peer waited for](153-returning-node-dropped-an-awaited-parent.md)
- [154. A publish that met a drop was pending for ever](154-publish-during-a-drop.md)
- [155. With every node retired, each was a lab of one](155-every-node-retired.md)
- [156. The gauge of single copies stayed 0 for claims taken during a rebuild](156-gauge-after-a-rebuild.md)
- [157. An orphan taken during a rebuild never got a second copy](157-pending-claim-of-a-rebuild.md)
- [158. A node that had heard of no drop took a claim on an expired parent](158-cut-off-node-takes-a-claim-on-an-expired-parent.md)
- [159. A drop did not wait for a node that was being rekeyed](159-drop-ignored-a-rekeyed-node.md)
- [160. Rekeying by the guide reset a node's settings](160-rekeying-resets-the-settings.md)
- [161. A revoked node that kept running was not told](161-revoked-node-keeps-acknowledging.md)
- [162. A restart forgot a parent that a pending claim waits for](162-restart-forgets-an-awaited-parent.md)
- [166. An old claim that comes while the lab marks can go, and return](166-a-late-old-claim-goes-and-returns.md)
- [170. A reinstalled node did not ask newer nodes for its pending claims](170-reclaim-misses-newer-nodes.md)
- [171. A drained node forgot its drain](171-a-drain-was-forgotten.md)
- [172. A drained node was the second copy of new claims](172-a-drained-node-vouched.md)
- [173. The gauge stayed 0 when the holder of stored claims was retired](173-gauge-after-a-retirement.md)
- [174. An old pending claim from a drain got no second copy again](174-a-drained-claims-second-copy.md)
- [175. A wiped node that was assumed ready never got its pending claims back](175-assume-ready-skipped-the-reclaim.md)
- [178. One full node ended the whole lab's grace](178-one-full-node-ended-the-labs-grace.md)
- [179. An export after damage replaced the good backup](179-an-export-after-damage-replaced-the-good-one.md)
- [186. A `retain` that had missed a `retain --all` reset `--at-least`](186-missed-end-of-a-policy.md)
- [187. Undoing a forced drop filled the other disks, which then deleted the rest](187-an-undo-filled-the-disk.md)
- [188. A drop's own write filled a nearly full disk, and that ended the grace](188-a-drop-fills-a-tight-disk.md)
- [189. Past 1,024 awaited parents, expired claims came back](189-joined-spans-brought-claims-back.md)
- [193. Once every disk was lost, an export emptied the backup](193-export-after-every-disk-is-lost.md)
- [194. A drain passed on the last copy of a pending claim as one that may expire](194-drain-passed-on-a-mere-copy.md)
- [195. An old pending claim had one copy, and every gauge was 0](195-old-pending-claim-had-one-copy.md)
- [196. A purge took stored claims that waited for a damaged ancestor](196-purge-behind-damage.md)
- [197. Damage that an upgrade found was not counted as a loss](197-damage-found-by-an-upgrade.md)
- [198. After a whole restore, one claim that was dated ahead kept exports refused](198-a-claim-dated-ahead-locks-the-export.md)
- [199. A node that knew of no loss replaced the last backup by an empty one](199-unflushed-node-exports-nothing.md)
- [201: Tab completion put another agent's command on the line](201-completion-puts-a-command-on-the-line.md)
- [202: Variation selectors, fillers and joiners were printed raw](202-invisible-characters-printed-raw.md)
- [203: In fish, a second Tab ran another agent's command](203-fish-evaluates-the-line.md)
- [210. A token that had ended went on through requests that it had opened](210-ended-token-in-open-requests.md)
- [211: A full node heeded neither a rekeying nor a withholding](211-full-node-ignores-records.md)
- [212. Rekeying a read-only agent let it publish](212-rekeying-let-a-reader-publish.md)
- [213. Restoring by the guide gave a revoked agent a working token](213-restore-revived-a-revoked-agent.md)
- [214. In a split, `revoke` and its kin reported plain success](214-authority-commands-hid-a-split.md)
- [215. What escapes a revocation, a void or a retirement](215-what-escapes-a-revocation.md)
- [216: Back showed a body that had been withheld](216-withheld-body-after-back.md)
- [220. A caller with no token locked every agent out](220-strangers-locked-agents-out.md)
- [221. Badly signed records took a node out of the lab](221-forged-records-held-the-registry.md)
- [222. Anybody who connected to the peer port got the node's enrolment](222-certificate-showed-an-enrolment.md)
- [230: A password in `--project` went into every subject](230-password-in-the-project.md)
- [231: Passwords in ordinary URLs were published](231-passwords-in-urls.md)
- [232: A secret was published although its rule said that it finds passwords](232-secret-rule-not-recognised.md)
- [233: A secret in quotes, or in a snippet, was published](233-quoted-or-shown-secret.md)
- [234: What a program printed before UBSan's line became part of the subject](234-output-runs-into-ubsans-line.md)
- [235: A UBSan report took any later stack in the log](235-ubsan-takes-a-later-stack.md)
- [236: A program's own log line was published as a fault](236-own-log-line-taken-for-a-fault.md)
- [237: Respelling made a whole token of one that had passed the guard](237-respelling-completes-a-token.md)
- [238: `pass=`, a token in a fragment, and a token as a URL's user were published](238-pass-fragment-and-user-token.md)
- [240: A Go program's log line published its secret](240-go-log-line-publishes-its-secret.md)
- [241: A registry's token was taken for a term of programming](241-registry-token-not-masked.md)
- [242. Rekeying a node gave its revoked agent a working token](242-rekeying-a-node-revived-its-revoked-agent.md)
- [243. Rekeying over about 150 nodes in one command stopped part way](243-rekeying-a-large-lab.md)
- [244. A publish on a reused connection was closed to make room](244-a-kept-connection-was-closed-in-its-second-lane.md)
- [245: Some random tokens in a URL's path were published](245-token-in-one-case.md)
- [246. `like` confirmed a part of a withheld URI](246-like-confirms-part-of-a-withheld-uri.md)
- [247. An ordinary rekeying warned that it reached only part of the lab](247-rekeying-warned-of-a-split.md)
- [250: Output after Rust's full backtrace was published as frames](250-output-after-a-stack.md)
- [251: Invisible characters reached a model through MCP's structured content](251-invisible-characters-in-structured-content.md)
- [253. A moved agent escaped its revocation](253-a-moved-agent-escaped-its-revocation.md)
- [301: A node that had lost a claim still made a majority](301-a-store-knows-what-it-has-lost.md)
- [302: A node on a recent snapshot made a majority](302-recent-snapshot.md)
- [303: A founder that had lost `records/learned` was a lab of one](303-lost-learned-records.md)
- [304. After every node was rekeyed, each answered as a whole lab](304-rekeyed-nodes-never-meet.md)
- [305: A copy of a running node was taken for the node](305-cloned-node.md)
- [306: A slewed clock hid a delayed link](306-slew-hides-a-delay.md)
- [307. A publish's reply claimed coverage that was nearly 7 s old](307-lapsed-coverage-in-a-reply.md)
- [308: 0.1.0 served a newer store wrongly](308-rollback-misreads.md)
- [309: Old answers that were stated as limits](309-three-limits-of-a-fresh-answer.md)
- [310. Reinstalled founders answer as the whole lab](310-reinstalled-founders-answer-as-the-whole-lab.md)
- [320. A retry of a claim whose time was moved was a new claim](320-retry-of-a-moved-claim.md)
- [321. A delayed first attempt stood after its retry was retracted](321-late-attempt-undoes-a-retraction.md)
- [322. A retry of a pending claim made a second one](322-retry-of-a-pending-claim.md)
- [323. Repeating a retraction with the advised `--at` withdrew nothing](323-the-advised-at.md)
- [324. On a machine with a wrong clock, a late retry was a second claim](324-retry-on-a-wrong-clock.md)
- [325. An agent's claims do not follow its own pending ones](325-own-pending-claims-were-not-followed.md)
- [326. After a refill, a retry of a resolve was a second resolve](326-retry-of-a-resolve-after-a-refill.md)
- [327. Withholding a resolve hid its finding's statement](327-withholding-a-resolve.md)
- [328. After a policy was loosened, a retry undid a retraction](328-retry-after-a-looser-policy.md)
- [329. Three faults in the fixes for retries](329-faults-in-the-fixes-for-retries.md)
- [330. Conclusions miscounted](330-conclusions.md)
- [331. A copy with an equal `at` raised half of the findings](331-copy-with-an-equal-time.md)
- [332. A backdated copy of one of two runs adds to the count](332-backdated-copy.md)
- [333. One claim from a fast clock tainted a healthy agent's](333-a-claim-from-next-year.md)
- [334. What a revoked key signed raised `cited` and lowered `own_evidence`](334-revoked-claims-moved-numbers.md)
- [335. One moved agent made `nodes` 2](335-moved-agent-raised-nodes.md)
- [336: `cve-` after a curly quote kept its lower case](336-cve-after-a-curly-quote.md)
- [340. A slow clock hid a witness](340-slow-clock-hid-a-witness.md)
- [341. A second witness split the count](341-second-witness-split-the-count.md)
- [342. After a drop, a void let a copy of a run count](342-void-let-a-copy-count.md)
- [343. A refilled node had no horizon](343-refilled-node-had-no-horizon.md)
- [344. Expired claims were announced again](344-expired-claims-announced-again.md)
- [350. A claim was explained from 20,000 of its roots](350-explain-stopped-at-20000-roots.md)
- [351. `explain` left out the strongest rival](351-strongest-rival-left-out.md)
- [352. An explanation mixed two moments](352-explanation-of-two-moments.md)
- [353. Nodes with one digest named different witnesses](353-witnesses-differed.md)
- [354. Withholding a witness removed the warning of shared evidence](354-withholding-hid-shared-evidence.md)
- [360. Paging by count skipped and repeated findings](360-paging-by-count.md)
- [361. "Newest first" was this node's order of acceptance](361-newest-first.md)
- [362. The pending list ended early after a restart](362-pending-cursor.md)
- [363. An empty filter listed everything](363-empty-filter.md)
- [364. A slow search with few matches gave 503 for good](364-search-could-not-end-its-page.md)
- [365. The page said that a full node held no findings](365-empty-page-called-an-empty-node.md)
- [366. A `prefix` cursor from before the upgrade was misread](366-old-prefix-cursor.md)
- [370. A watch resumed across a void rewrote history](370-watch-across-a-void.md)
- [371. A resumed watch gave times in 1970](371-event-dated-1970.md)
- [372. An overtaken rise kept its `synced_at`](372-overtaken-rise.md)
- [380. Publishes during a rebuild were checked against half an index](380-publishes-during-a-rebuild.md)
- [381. A watch resumed after a crash in a drop announced everything again](381-watch-after-an-undone-drop.md)
- [382. An open feed skipped expired claims in silence](382-open-feed-skipped-expired-claims.md)
- [383. `uncounted` left out borrowed derivations](383-borrowed-left-out-of-uncounted.md)
- [384. A node that acknowledged publishes was `silent`, and was retired](384-rebuilding-node-retired.md)
- [385. A wiped node was ready and empty while its peers waited for new keys](385-wiped-node-ready-beside-rekeyed-peers.md)
- [386. Rekeying the far side of a split made the small side ready](386-rekeying-made-the-small-side-ready.md)
- [387. A restore revoked an agent in good standing](387-a-restore-revoked-an-agent-in-good-standing.md)
- [388. A revocation repeated across a split ended the name's new key](388-a-repeated-revocation-ended-the-new-key.md)
- [389. The upgrade split a finding whose subject has `cve-` after a wide mark](389-upgrade-splits-a-respelt-subject.md)
- [390. A new node in a lab that is all retired is ready and empty](390-new-node-in-an-all-retired-lab.md)
- [401. `--from now` swallowed what rose while the node was down](401-from-now-and-a-node-that-is-down.md)
- [402. Under a policy, a quiet watch died at its node's restart](402-quiet-watch-dies-at-a-restart.md)
- [403. After a move, one fall was reported as fell, rose and fell](403-pager-events-older-than-an-answer.md)
- [404. A pager that was moved in a split reported falls that never happened](404-pager-moved-in-a-split.md)
- [405. Two pagers gave different events one key](405-two-pagers-one-key.md)
- [406. A finding expired and was found again, and neither was reported](406-pager-after-expiry.md)
- [407. A pager that was moved in a split paged a retracted finding again](407-pager-pages-a-retracted-finding.md)
- [408. The pager took a proxy's 404 for a fall](408-pager-and-a-proxys-404.md)
- [409. With `--open`, a moved pager paged a finding that had never fallen](409-open-pager-pages-with-no-rise.md)
- [410. MCP's guard missed evidence beneath an agent's own derivation](410-guard-and-evidence-beneath-derivations.md)
- [411. MCP's guard passed a URI as `search` had cut it](411-guard-and-a-cut-uri.md)
- [412. A refused `observe` skipped the guard when it was repeated](412-refused-observe-skips-the-guard.md)
- [413. MCP's guard missed a derivation after 25 other claims](413-guard-and-a-late-derivation.md)
- [414. MCP's guard forgot evidence that was withheld after it was read](414-guard-and-withheld-evidence.md)
- [415. A second `retract` over MCP said "stored" and withdrew nothing](415-when-a-repeated-call-is-new.md)
- [416. MCP's `retract` did nothing after a claim by another route](416-retract-after-another-route.md)
- [417. MCP refused an observation for good, once an equal one had expired](417-observe-after-expiry.md)
- [418. MCP did not tell later copiers that they do not count](418-later-copiers-not-told.md)
- [419. One MCP `resolve` published two, and named only one](419-resolve-published-twice.md)
- [420. A long list claimed the coverage of its last page](420-coverage-of-the-last-page.md)
- [421. After a lost reply and a long 429, `import` published a batch twice](421-batch-published-twice.md)
- [422. A failed import said `published: 0`, with 2,000 stored](422-failed-import-says-0.md)
- [423. A purge said 0, with 50 deleted](423-purge-says-0.md)
- [430: One SARIF file with a run for each build counted 2 or 3](430-one-report-with-several-runs.md)
- [431: Importing a file again brought back what was withdrawn](431-importing-again-undoes-a-retraction.md)
- [432: An author's `--run` and another's plain import counted 2](432-named-run-and-its-copy.md)
- [433: A copy that differed in colour or a time's zone counted again](433-colour-or-zone-renames-a-run.md)
- [434: A copy to which a CI step added a category or provenance counted again](434-a-ci-step-renames-a-run.md)
- [440: Real logs and reports were joined, split or skipped](440-reports-that-were-misnamed.md)
- [441: A relative `--root` joined two bugs, and split one](441-relative-root.md)
- [442: Different bugs inside a library's header were one finding](442-ubsan-in-a-library-header.md)
- [443: Two processes that crashed together gave one bug's kind with the other's stack](443-two-processes-crash-together.md)
- [444: Two results with one fingerprint shared a count](444-twins-share-a-count.md)
- [445: A space in a source path merged crashes](445-space-in-a-source-path.md)
- [446: A project's own folder named `sysdeps` merged crashes](446-own-folder-taken-for-libc.md)
- [447: A project's own `read` or `recv` merged crashes](447-own-function-taken-for-libc.md)
- [448: Objective-C methods lost their names](448-objective-c-methods.md)
- [449: One crash was two findings, for gcc and for clang](449-gcc-and-clang-split-a-crash.md)
- [450: Listing a submodule renamed every finding](450-submodule-renames-findings.md)
- [451: One repository or image got two names](451-two-names-for-one-project.md)
- [452: A tool's name kept its version](452-tool-name-keeps-its-version.md)
- [453: A repeated `results` member dropped results in silence](453-repeated-results.md)
- [454: A crash that came back in a growing log was skipped](454-regression-in-a-grown-log.md)
- [455: Two Go methods were one in a package with a dot](455-go-package-with-a-dot.md)
- [456: The tail of a leak report counted again](456-tail-of-a-leak-report.md)
- [457: A Go panic took the kind of the line before it](457-other-output-and-go-panics.md)
- [458: A Go panic after an unended line was skipped](458-go-panic-after-an-unended-line.md)
- [459: Two panics in optimised Rust were one finding](459-optimised-rust-panics.md)
- [460: A line of other output inside a Go stack renamed the crash](460-a-line-inside-a-go-stack.md)
- [461: A prefix on each line renamed or refused a report](461-line-prefixes.md)
- [462: A node that was catching up took no report](462-import-while-catching-up.md)
- [463: The start of a long log counted again](463-start-of-a-long-log.md)
- [464. MCP refused a true second observation once the first witness was withheld](464-withheld-hash-refuses-a-true-witness.md)
- [465: gcc and clang split a recursion](465-gcc-and-clang-split-a-recursion.md)
- [466. Agents that imported one folder of logs at once counted several times](466-one-folder-imported-at-once.md)
- [467. MCP's guard missed evidence that was read before it was withheld](467-guard-misses-what-was-withheld.md)
- [470. With a node down, a pager missed an expiry and the return after it](470-pager-misses-expiry-with-a-node-down.md)
- [471. A pager that was restarted after a fall lost the next rise](471-pager-restarted-after-a-fall.md)
- [472. A restarted pager missed a rise that a void made](472-pager-misses-a-rise-by-a-void.md)
- [473. `--from now` misjudged `--min-cited` and `--open` after waiting for its node](473-from-now-misjudges-cited-and-open.md)
- [474: Two files with one `--run` counted twice](474-one-named-run-counted-twice.md)
- [475: The guard took a deriver for the author of a log](475-guard-took-a-deriver-for-the-author.md)
- [476: `--suppressed` made one report count twice](476-suppressed-flag-renamed-a-run.md)
- [477: A receipt named the copy, and not the agent's own report](477-receipt-named-the-copy.md)
- [478: Rust's short and full backtraces split a panic](478-short-and-full-backtraces.md)
- [479: A voided result comes back once its claim has expired](479-voided-claim-returns-after-expiry.md)
- [480. The pager had no one way to tell which of two states was later](480-one-order-for-a-findings-states.md)
- [481. A stopped pager missed an expiry and the return after it](481-pager-misses-an-expiry-and-return.md)
- [482. A moved pager reported one fall twice](482-pager-reports-one-fall-twice.md)
- [483. A pager that was moved in a split paged again at the heal](483-pager-pages-again-at-a-heal.md)
- [484. Under a policy, a pager believed a side that lacked a fresh claim](484-pager-believes-a-side-that-lacks-a-claim.md)
- [485. A 404 from `explain` ended the pager](485-a-404-ended-the-pager.md)
- [486. `--from now` skips a backdated finding that comes while its node is down](486-from-now-skips-a-backdated-finding.md)
- [488: The summary said `stored` whatever became of a fault's later reports](488-summary-ignored-later-reports.md)
- [490. Two bugs that clang names apart became one finding](490-two-static-functions-under-one-name.md)
- [491. A crash from a pipe was dated before its fix](491-piped-crash-dated-before-its-fix.md)
- [492. `--from now` paged a false fall and rise](492-from-now-paged-a-standing-conclusion.md)
- [493. A copy of a C++ log counted again](493-a-logs-subject-changes.md)
- [496. After a policy is loosened, a pager misses a fall while a node is down](496-looser-policy-hides-a-fall.md)
- [501. A backlog never crossed a narrow link](501-heal-over-a-narrow-link.md)
- [502: One large claim took a node on a slow link out of the lab](502-large-claim-on-a-slow-link.md)
- [503. A backlog did not cross a link that only one end can open](503-backlog-on-a-one-way-link.md)
- [504. A node avoided a healthy peer for a stall of its own disk](504-shunning-for-its-own-stall.md)
- [505: A second change of address was not learned](505-second-change-of-address.md)
- [506. A machine installed after the founders retired never joined](506-late-bundle-never-joins.md)
- [507: An overloaded lab took more than it could spread](507-overload-collapse.md)
- [508. A long split outlasts the 60 s](508-long-split.md)
- [509. With a policy, 160 nodes do not agree within 60 s of a heal](509-heal-while-collecting.md)
- [510: Relays of one root are released slowly](510-relays-released-slowly.md)
- [511. After a drop, a rebuilt index made a sound disk pass for an old one](511-rebuild-under-a-policy.md)
- [512. A restart during the upgrade's rebuild made a sound disk pass for an old one](512-interrupted-upgrade.md)
- [513. With one node of three dead, moving a second stops all reads](513-moving-a-node-with-one-dead.md)
- [514. On a node that was cut off, a pending claim took 4 s](514-pending-claim-waits-twice.md)
- [515. A large pending claim never left a slow link](515-large-pending-claim-on-a-slow-link.md)
- [516. In a lab of two, one stalled disk makes the other node refuse every publish](516-one-stalled-disk-of-two-refuses-all-publishes.md)
- [517. After a heal, the healed nodes can crowd a slow one with comparisons](517-healed-nodes-crowd-a-slow-one.md)
- [520. A pool's handover started over and over on a narrow link](520-pool-over-a-narrow-link.md)
- [521. One bad link stopped `drain` for good](521-one-bad-link-stops-drain.md)
- [522. `drain` waited for the one peer that was refilling](522-drain-waits-for-a-refilling-peer.md)
- [523. After one slow answer, publishes waited 2 s beside healthy peers](523-one-hiccup-delays-the-hedge.md)
- [524. One restarted node with a full pool filled every other pool](524-one-full-pool-fills-all.md)
- [525. With full pools, an idle lab sent the same claims for ever](525-full-pools-resend.md)
- [526. One agent's refused orphans made other agents' publishes wait 2 s](526-refused-orphans-delay-others.md)
- [527. A lab that was all retired, and is rekeyed, waits for a machine that left long ago](527-rekeyed-lab-waits-for-a-retired-machine.md)
- [528. The drain of a duplicate node may never end](528-drain-of-a-duplicate.md)
- [530: The pool's compaction ate the disk](530-pool-compaction-eats-the-disk.md)
- [531: A full disk leaked a file each second](531-a-file-each-second.md)
- [532: A purge on a full disk failed, hid its claims, and was undone by a restart](532-purge-on-a-full-disk.md)
- [533: A node whose first refused write was a record never knew that it was full](533-full-disk-unseen.md)
- [534: One ENOSPC kept the rest of a rebuilt index in memory](534-rebuild-in-memory.md)
- [535: Frequent imports put off collection for ever](535-imports-put-off-expiry.md)
- [536. With `compress`, a policy did not free a full disk](536-compressed-full-disk.md)
- [540. Small relays of one large claim killed a node](540-relays-of-one-large-claim.md)
- [541. Many drains at once killed a node](541-many-drains.md)
- [542. Many lists of large bodies killed a node](542-large-pages.md)
- [543. Many slow watches killed a node](543-slow-watches.md)
- [544: `explain` of one finding killed a node](544-explain-of-a-vast-finding.md)
- [545: What a request can hold](545-what-a-request-can-hold.md)
- [546. A small batch could take 64 MiB](546-a-batch-takes-on-a-findings-text.md)
- [547. A reply over 64 MiB was refused for good](547-a-reply-over-its-share-was-refused-for-good.md)
- [548. A page kept text that it did not show](548-a-page-keeps-text-that-it-does-not-show.md)
- [549. One agent's flood of batches has its neighbours' publishes refused](549-a-flood-of-batches-has-neighbours-refused.md)
- [550: One slow disk made 19 healthy nodes refuse reads](550-slow-disk-at-the-root.md)
- [551. One legal batch made other nodes refuse work](551-one-large-batch.md)
- [552: A slew of one second refused most publishes](552-slew-refuses-publishes.md)
- [553: Cuts of 0.4 s gave 429 in an idle lab](553-brief-cuts-give-429.md)
- [554: Reads of a large store starved its intake](554-reads-starve-intake.md)
- [555. A slow reader of a batch's results kept the node's budget for publishes](555-slow-reader-keeps-the-body-budget.md)
- [556. A retry of a paced batch never got further](556-retry-of-a-paced-batch.md)
- [558. Long headers take a node past 1 GiB](558-long-headers.md)
- [560. A watch stopped delivering on findings with many runs](560-watch-on-rerun-findings.md)
- [561. `sort=count` gave 503 for good on an idle node](561-sort-by-count-refused.md)
- [562. A batch of observations with hashes took seconds](562-publish-walks-its-finding.md)
- [563. One agent's claims made another's finding impossible to explain](563-explanation-refused-for-good.md)
- [564: An explanation ignored its deadline](564-explain-ignored-its-deadline.md)
- [565. `explain` goes over every finding on its subject](565-explain-walks-its-subject.md)
- [566. An old subject's findings were sought among all newer ones](566-old-subject-sought-among-all-births.md)
- [570. The Go client hung for good on a stalled body](570-go-client-hangs-on-a-stall.md)
- [571. A Go stream never resumed behind an HTTP/2 proxy](571-dead-http2-connection.md)
- [572. A Python stream deadlocked in a forked child](572-python-stream-in-a-forked-child.md)
- [573. A pager that knew 30,000 findings crawled after a move](573-pager-crawls-after-a-move.md)
- [574. MCP never answered a batch that held a notification](574-batch-with-a-notification.md)
- [575. `import` waited three minutes for a frozen node](575-import-waited-longer-for-a-frozen-node.md)
- [601: One mistyped field refused a whole SARIF report](601-one-mistyped-field.md)
- [602: One bad line refused a whole JSON Lines file](602-one-bad-line.md)
- [603: A log that started with a JSON line was taken for SARIF](603-log-that-starts-with-json.md)
- [604: A throttled import did not say so](604-throttled-import-is-silent.md)
- [605: A report needed twice the stated memory](605-memory-of-a-report.md)
- [606. `cluster init` took members whose lab could never start](606-founders-on-adjacent-ports.md)
- [607. A setting in another letter case overrode the proper one](607-setting-in-another-case.md)
- [608. An operator's token of two lines never worked](608-operator-token-of-two-lines.md)
- [610. Python did not retry a reply that was cut in its headers](610-python-reply-cut-in-its-headers.md)
- [611. A node that went away midway gave exit 1, not 3](611-node-goes-away-midway.md)
- [612. One bad item failed a whole Go batch](612-one-bad-item-fails-a-go-batch.md)
- [613. Commands exited with 0 when their output could not be written](613-exit-0-with-nothing-written.md)
- [614. Both clients ignored `Retry-After` as a date](614-retry-after-as-a-date.md)
- [615. One NaN failed a whole Python batch](615-one-nan-fails-a-python-batch.md)
- [616. MCP answered some requests under another id](616-answer-under-another-id.md)
- [617. MCP said "catching up" of a ready node](617-catching-up-of-a-ready-node.md)
- [620. After a restart, `agents` said that nobody had published lately](620-recent-after-a-restart.md)
- [621. `prefix=C` listed `cve-bin-tool`](621-prefix-lost-its-case.md)
- [622. `q` ignored the start of an id under 8 digits](622-short-ids-in-a-search.md)
- [623. `like` folded only ASCII](623-like-folded-only-ascii.md)
- [624. A stalled batch was kept for 60 s](624-stalled-batch-kept-for-a-minute.md)
- [625. Slow readers were cut off, and stray paths got odd replies](625-slow-readers-and-stray-paths.md)
- [630: Four things that misled an operator](630-alerts-and-signals-that-misled.md)
- [631. Three slips in the MCP server](631-three-slips-in-mcp.md)
- [632: Eight slips on the page](632-slips-on-the-page.md)
- [633: Two tests of delay failed on some seeds](633-tests-of-delay-on-other-seeds.md)
- [634. With both roots frozen, claims took over 1,050 ms on some seeds](634-two-frozen-roots.md)
- [635. Five tests that passed by chance](635-tests-that-passed-by-chance.md)
- [640: The documents disagreed](640-documents-that-disagreed.md)
- [645. A clean Rust backtrace was refused as torn](645-rare-rust-symbols.md)
- [646. Two tests failed by chance in one run of CI](646-two-failures-by-chance.md)
- [650. Four steps of the guide could not be run again](650-steps-that-could-not-be-run-again.md)
- [651. `verify` says that a sound store of 0.2.0 has lost claims](651-verify-doubts-a-collected-store-of-the-release.md)
- [652. A node whose network flaps gives 429](652-flapping-link-gives-429.md)
- [653. Publishes got `local` beside a healthy peer](653-a-slow-peer-takes-a-publish-alone.md)
- [700. A copy of a C++ log, imported across a split, can count in another finding](700-a-copy-across-a-split.md)
- [701. Some Rust frames had two names, or lost their file](701-rust-frames-with-two-names.md)
- [702. Agents that piped in the same reports at once counted twice](702-piped-reports-imported-at-once.md)
- [710. A node that could not dial had no second copies](710-no-second-copy-without-dialling.md)
- [711. One wiped node stood for a retired lab that was partly rekeyed](711-wiped-node-of-a-partly-rekeyed-lab.md)
- [712. Small backlogs queued for turns at an idle peer](712-small-backlogs-queue-for-turns.md)
- [713. Large backlogs queue for turns on narrow lines](713-large-backlogs-queue-on-narrow-lines.md)
- [720. A pending retraction that is over 10 minutes ahead withdraws a later observation](720-pending-retraction-far-ahead.md)
- [721. A mistyped parent dated the rest of its batch in the far future](721-mistyped-parent-in-a-batch.md)
- [730. A late retry on a node that was refilling made a second claim](730-late-retry-during-a-refill.md)
- [731. In a refill, a late retry from a fast clock makes a second claim](731-late-retry-from-a-fast-clock.md)
- [740. One process counts twice if a part of its log is imported first](740-part-of-a-log-imported-first.md)
- [741. What came through a pipe was dated when the pipe closed](741-piped-lines-dated-at-the-close.md)
- [742. A program's own impl of a library's trait was left out of a crash's name](742-own-impls-taken-for-the-library.md)
- [743. A copy of a UBSan log counted again if its prefix had no space](743-a-prefix-that-touches-its-line.md)
- [744. A Go closure had two names, by whether its maker was inlined](744-an-inlined-closure-has-two-names.md)
- [745. Rust's stack overflow was skipped in silence](745-rust-overflow-skipped-in-silence.md)
- [746. A bracket in quotes split a Rust crash](746-a-bracket-in-quotes.md)
- [747. Other output took a Rust frame's source, and changed the subject](747-output-before-a-rust-frames-source.md)
- [748. Go bugs that faulted deep in a library were one finding](748-faults-deep-in-a-go-package.md)
- [749. Two classes' conversions were one finding](749-conversion-operators-join.md)
- [750. A static function's crash started a new finding at each edit](750-static-function-beside-methods.md)
- [751. A running import stopped when its node refilled](751-import-stops-in-a-refill.md)
- [752. Runs that share a process id counted once](752-runs-that-share-a-pid.md)
- [753. Importing a whole log again could undo a retraction](753-import-again-undoes-a-retraction.md)
- [754. A piped copy of a growing log counted again](754-piped-copy-takes-a-held-run.md)
- [755. A vendored build split a Go crash in a dependency](755-vendored-build-splits-one-crash.md)
- [760. A pager that was moved in a split took the far side's state for a later one](760-pager-takes-the-far-side-for-a-successor.md)
- [761. A pager with the state file of 0.2.0 paged a false fall](761-upgraded-pager-pages-a-false-fall.md)
- [762. `--from now` paged a false fall and rise of a conclusion whose roots were dated ahead](762-from-now-and-roots-dated-ahead.md)
- [763. `--from now` misjudged what stood if a witness was retracted while its node was down](763-from-now-heeded-later-retractions.md)
- [764. MCP's structured content kept backspace, form feed and carriage return](764-structured-content-kept-backspace-and-return.md)
- [765. A moved pager reported a false fall for a whole `--at-least` after a policy was loosened](765-one-loosening-taken-for-many.md)
- [770. gcc's static function was confused with public ones of its name](770-static-function-beside-public-ones.md)
- [771. Two conversions to a type with a scope were one fault in one log](771-conversions-to-a-scoped-type-in-one-log.md)
- [772. gcc's crashes in static functions of `Png` and `Gif` can be one finding, though clang has named both](772-static-functions-in-capital-namespaces-join.md)
- [780. A node that waited to undo a drop answered without the hidden claims](780-a-node-that-waited-to-undo-answered.md)
- [785. Once the horizon has passed a partial loss, an export replaces the backup](785-rolled-back-lab-replaces-a-backup.md)
- [790. A retraction between two nodes' markings brings a claim back](790-retraction-between-markings.md)
- [800. A finding that reached `--keep-count` by a retraction elsewhere was deleted](800-a-retraction-elsewhere-did-not-pin.md)
- [801. A kill during a refill locked `export`](801-a-kill-in-a-refill-locked-the-export.md)
- [802. A system library's symbols passed for the program's](802-system-library-symbols-join-bugs.md)
- [803. Recursions through a library were one finding](803-recursion-through-a-library-joins-bugs.md)
- [804. A panic with no stack at a fetched crate's line joined bugs](804-stackless-panic-in-a-crate-joins-bugs.md)
- [805. A crate fetched by git was taken for the program](805-git-crate-joins-and-splits.md)
- [806. A program checked out below `vendor` was taken for a library](806-checkout-below-vendor-is-a-library.md)
- [807. The Python client gave up on an upload that kept moving](807-python-gave-up-on-a-slow-upload.md)
- [808. A retraction made one file count twice](808-retraction-makes-one-file-count-twice.md)
- [809. A URL kept its password if its slashes were escaped, or it had no scheme](809-password-in-an-escaped-url.md)
- [815. Importing JSON Lines again undid a retraction](815-json-lines-again-undoes-a-retraction.md)
- [817. The Python client took a refusal for no answer](817-python-took-a-refusal-for-no-answer.md)
- [818. Two simulated overloads miss their limits on some seeds (open)](818-overload-tests-fail-on-some-seeds.md)
- [820. In Python, the parts of an explanation were never partial](820-python-parts-of-an-explanation-were-never-partial.md)
- [821. MCP took a pending claim for a failed publish](821-mcp-took-a-pending-claim-for-a-failed-publish.md)
- [822. A blank search listed everything](822-a-blank-search-listed-everything.md)
- [823. A line cannot name the finding of an earlier line](823-a-line-could-not-name-an-earlier-lines-finding.md)
- [824. A second report of an old run reopens a finding (open)](824-second-report-of-an-old-run-reopens.md)
- [830. A node that missed its peers' rekeying came back as a lab of one](830-node-that-missed-a-rekey.md)
- [831. A drain left behind the claims that a drop could still undo](831-a-drain-skipped-what-could-be-undone.md)
- [835. After every disk was lost, `export` could still replace the backup](835-export-after-total-loss-replaces-the-backup.md)
- [840. A pager's first start explained each finding that got a copy](840-first-start-explained-each-copied-finding.md)
- [841. A pager's first start walked the ancestry of untouched findings](841-first-start-walked-untouched-ancestry.md)
- [842. A piped crash is lost to a retraction that was dated ahead](842-piped-crash-lost-to-a-retraction-dated-ahead.md)
- [843. `--from now` missed a rise after a retraction that was dated ahead](843-rise-missed-after-a-retraction-dated-ahead.md)
- [844. A retracted crash from a pipe with `--run` came back, if its node was catching up](844-named-pipe-on-a-catching-up-node-came-back.md)
- [845. `--open --from now` paged a finding whose resolve was retracted twice](845-resolve-retracted-twice-paged.md)
- [850. A healthy lab's backups stopped for good](850-healthy-lab-stops-its-backups.md)
- [851. A damaged backup was never replaced](851-damaged-backup-is-never-replaced.md)
- [852. One retry let new claims make up for lost ones](852-one-retry-clears-the-lost-count.md)
- [853. After an upgrade from 0.2.0, exports were refused until the next drop](853-upgraded-lab-refuses-its-first-export.md)
- [854. After `retain --all`, an empty lab replaced the backup](854-retain-all-lets-a-backup-go.md)
- [855. `covers` passed files that it had not understood](855-covers-passes-what-it-cannot-read.md)
- [856. A large lab's export had no `top_count`](856-top-count-missing-in-a-large-lab.md)
- [860. A statement that was withheld while pending showed again](860-withheld-while-pending.md)
- [862. One lost disk took a pending claim whose node was down as the horizon passed](862-old-pending-claim-of-a-node-that-is-down.md)
- [863. A retry of a tied run during a refill makes a second claim](863-dated-retry-during-a-refill.md)
- [864. An item that had followed a refused one got a second id](864-batch-item-followed-a-refused-one.md)
- [865. A cursor from before a rebuild skipped claims](865-old-cursor-after-a-rebuild.md)
- [866. A retry of a dated resolve during a refill closed a finding again](866-dated-resolve-during-a-refill.md)
- [870. A longer grace, or a restart, deleted what tight followers kept for an undo](870-a-longer-grace-deleted-the-undo.md)
- [871. Claims filled a disk within the grace, and it was not freed after 30 s](871-claims-filled-a-disk-that-was-never-freed.md)
- [872. A right policy takes nearly full followers out of service for the grace](872-a-right-policy-stops-a-tight-lab.md)
- [880. A drain was refused for good after a drop that took nothing](880-a-drain-was-refused-after-an-empty-drop.md)
- [881. A drain that a drop overtook left the undo's claims behind](881-a-drop-overtook-a-drain.md)
- [882. Hidden members stopped a restored lab's reads](882-hidden-members-stopped-a-restored-lab.md)
- [883. A retried batch made a second resolve](883-a-retried-batch-made-a-second-resolve.md)
- [884. Lines on one finding imported slowly](884-lines-on-one-finding-imported-slowly.md)
- [890. An XPath was masked as a password](890-xpath-is-masked-as-a-password.md)
- [891. A leak with a whole stack was refused](891-whole-leak-stack-is-refused.md)
- [892. A vendored build split a dependency's panic again](892-vendored-goroutine-splits-again.md)
- [893. An inlined crate made the program's own crate a library](893-inlined-crate-makes-the-program-a-library.md)
- [894. Panics in two crates were one finding](894-two-crates-share-a-site.md)
- [895. Static and shared builds split one crash](895-static-and-shared-split-one-crash.md)
- [896. Overlapping imports of one job count twice after a retraction](896-overlapping-import-of-one-job-counts-twice.md)
- [900. Open piped logs used up their agent's reads](900-each-look-scanned-all-the-agents-claims.md)
- [901. A piped crash undid a retraction, if its node had just restarted](901-failed-look-undid-a-retraction.md)
- [902. A pager's first start walks a long chain that was withdrawn before it](902-first-start-walks-a-long-withdrawn-chain.md)
- [903. After a restart, a drain is refused for a drop that took nothing](903-a-restart-refuses-a-drain-for-an-empty-drop.md)
- [904. A longer grace did not hold on a node that was not ready](904-a-longer-grace-was-lost-on-an-unready-node.md)
- [905. After a longer grace, a policy as tight as the first frees no disk](905-a-tight-policy-frees-nothing-after-a-longer-grace.md)
- [906. The first grace again did not end a lengthened wait](906-the-first-grace-again-ended-no-wait.md)
- [907. Secrets in URLs were published again](907-url-secrets-published-again.md)
- [908. A late drop's wait was lengthened by the wrong amount](908-a-late-drop-was-timed-by-the-wrong-grace.md)
- [909. With no scheme, the end of a secret parameter was published](909-a-secret-parameter-with-an-at.md)
- [910. Adopting an absent node's copies filled two disks](910-adopting-copies-filled-the-disk.md)
- [911. After a split, an expired claim stayed pending for good](911-an-expired-claim-was-pending-for-good.md)
- [912. An adopted copy brought expired claims back](912-an-adopted-copy-brought-expired-claims-back.md)
- [913. A holder that returns can discard a pending claim's last copy](913-a-returning-holder-discards-the-last-copy.md)
- [914. A password was published after a masked word](914-password-after-a-masked-word.md)
- [915. Masking a message of 1 MB took 17 s or more](915-masking-a-long-message.md)
- [1001. Delay on links was taken for a wrong clock](1001-delay-taken-for-a-wrong-clock.md)
- [1002. Clients take the node's clock](1002-clients-take-the-nodes-clock.md)
- [1003, 1005. A page is delivered, refused for good, or retried](1003-a-page-is-delivered-refused-or-retried.md)
- [1004. Past 1.28 million records, an export could not be restored](1004-an-export-that-cannot-be-restored.md)
- [1006, 1007: a conclusion and what it rests on](1006-verdicts-and-their-grounds.md)
- [1008. A retraction whose parent was unknown was out of order](1008-retraction-of-an-unknown-parent.md)
- [1009. One item refused a whole batch](1009-one-item-refused-a-whole-batch.md)
- [1010, 1011: the page showed what was no longer so](1010-the-page-after-back-and-beside-a-banner.md)
- [1012. Under a policy, feeds repeated claims](1012-feeds-repeated-claims.md)
- [1013: watches share their work, and readers give way](1013-watches-share-their-work.md)
- [1020. A crash and a new address left a node uncovered](1020-a-crash-and-a-new-address.md)
- [1120. A crowded lab stores half of its capacity in a heavy overload (open)](1120-a-crowded-lab-stores-half-in-an-overload.md)
- [1121. A quiet publish waits where every core is full (open)](1121-a-quiet-publish-waits-on-full-cores.md)
- [1200. Excerpts of a process that goes on after an error counted twice](1200-excerpts-of-a-recovering-process.md)
- [1280. A copy counted again if the old program's import had not arrived](1280-copy-of-an-old-import-across-a-split.md)
- [1300. `--moved` did nothing once the copy had been started without it](1300-moved-came-too-late.md)
- [1301. A restart hid a full disk until the next publish](1301-a-restart-hides-a-full-disk.md)
- [1302. A killed node of 1a5a7f9 that is upgraded at a new address is not covered (open)](1302-killed-release-at-a-new-address.md)
- [1303. Disks that filled together could still stop reads](1303-disks-that-fill-together-stop-reads.md)
- [1304. A lab that loses every disk in the middle of an upgrade begins again (open)](1304-total-loss-in-a-mixed-lab.md)
- [1320. A void took honest claims of the same date](1320-a-void-took-honest-claims-of-the-same-date.md)
- [1321. Bearer tokens and cookies were published](1321-bearer-tokens-and-cookies.md)
- [1340. The scrubber read past the head, and took a sound index for corrupt](1340-the-scrubber-read-past-the-head.md)
- [1341. Damage leaves an expired claim pending for good](1341-damage-leaves-an-expired-claim-pending.md)
- [1390. `--from now` beside a wiped node skips a backdated finding (open)](1390-from-now-beside-a-wiped-node.md)
- [1400. The last release's import undoes a retraction (open)](1400-released-import-undoes-a-retraction.md)
- [1410. A node kept its first reason for not writing](1410-the-first-reason-hid-the-lasting-one.md)
