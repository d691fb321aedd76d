# The open bugs, and the leads that nobody has tried

The open bugs come worst kind first, and most have a case in `test/open`. After them come tests that fail by chance, checks that are
looser than a promise, and limits that break none.

Numbers from 3000 were found by models that tested real processes, or read the code as they fixed it. The others, and those with a K, were gathered by
reading the journal and the manual at de97a1f. Those of them that have no case were not run again, so a later fix may have changed one.

| Kind | Bug | What goes wrong | Case |
| --- | --- | --- | --- |
| Wrong answer | [8653b](../design/a-resolve-names-its-claims.md) | A resolve names its finding's latest 32,768 claims. It hides a regression that an agent's own clock dates among the older ones, or a conclusion whose new root has the very date of an old one. | [8653b](../../test/open/8653b-a-resolve-goes-by-dates-where-it-has-no-names.py) |
| Wrong answer | [8501b](../bugs/8501-from-now-went-by-dates.md) | A new `watch --from now` skips a bug that only backdated claims confirm before its node has filled an empty disk. | [8501b](../../test/open/8501b-a-pager-from-now-skips-backdated-news-on-an-empty-disk.py) |
| Wrong answer | [9601](../bugs/9601-finds-in-methods-artifacts-and-similar.md) | After a resolve, one log that is imported under two methods' names gives two open methods. | [9601](../../test/open/9601-one-log-gives-two-open-methods.py) |
| Wrong answer | [9510](../design/expiry-by-cuts.md#a-review-of-remembered-counts) | By reading: after a drop has taken an old sighting, a late resolve from a node that never held it closes the finding, which that sighting would have kept open. | None |
| Wrong answer | [9700b](../bugs/9700-a-cut-hid-a-regression.md) | By reading: a cut may drop an origin's middle sighting that only one resolve closes. If that resolve is then retracted, and another closes the first and the last, the bug does not reopen. | None |
| Wrong answer | [9801](../design/passed-calls.md#what-a-test-found) | By reading: a rebuild misses its own 201 if the one other holder was wiped before it spread, and a caller that leaves just after a passed claim is signed can get a second id. | None |
| Wrong answer | 9802 | A keeper that was cut off still gave 202 for expired claims 80 s after the heal, where the others gave 410: [2 runs of 10, and 7 of at most 18 on 0.5.0](../bugs/7001-a-waiting-chain-that-crosses-nodes-outlasts-the-heal.md). The cause is unknown. | None |
| Hang or refusal | [8605](../bugs/8600-finds-in-the-imports-new-rules.md) | Each import of a log with 100,000 reports stores 100,000 claims again, and another agent's takes minutes. After that, on crowded cores, a list of findings got no answer in 45 s. | None |
| Hang or refusal | [3059](../bugs/3059-a-restore-ends-a-curator.md) | A lab that is founded again and restored forgets that a founder's agent is a curator. The restore only warns. | [3059](../../test/open/3059-a-restore-ends-a-curator.py) |
| Hang or refusal | [3102](../bugs/3102-the-heal-after-a-restart-feeds-itself.md) | After two fifths of a lab restart, the heal feeds itself: a minute later, under a load that took three quarters of the cores, they are full, and nodes that stayed up refuse reads. | [3102](../../test/open/long/3102-the-heal-after-a-restart-feeds-itself.py) |
| Hang or refusal | [3459](../bugs/3459-a-change-of-permanent-machines-strands-every-ephemeral-bundle.md) | Once the permanent machines have been replaced by the guide, no ephemeral bundle can join the lab. | [3459](../../test/open/3459-a-change-of-permanent-machines-strands-every-ephemeral-bundle.py) |
| Hang or refusal | [4218](../bugs/4218-with-one-of-two-dead-new-machines-give-no-201.md) | With one node of two dead, new machines take no claims and are no second copy, so a lab with three running hosts gives no 201. | [4218](../../test/open/4218-with-one-of-two-dead-new-machines-give-no-201.py) |
| Hang or refusal | [513](../bugs/513-moving-a-node-with-one-dead.md) | With one node of three dead, rebooting a second stops all reads until an operator retires the dead one. | [513](../../test/open/513-a-reboot-with-one-of-three-dead-stops-reads.py) |
| Hang or refusal | [1020](../bugs/1020-a-crash-and-a-new-address.md), [1302](../bugs/1302-killed-release-at-a-new-address.md) | A node that crashes and returns on a new machine at a new address, or is killed on 0.3.0 and upgraded in a new container, is never covered until `--moved`. Enough of them stop all reads. | [1020](../../test/open/1020-a-crash-and-a-new-address-leave-a-node-uncovered.py) |
| Hang or refusal | [005](../bugs/005-a-node-that-stayed-behind.md) | A restarted node whose marking takes longer than the step and the grace is never ready. Two of its sightings had no known cause. | [005](../../test/open/long/005-starved-node-stays-a-cut-behind.py) |
| Hang or refusal | [1303](../bugs/1303-disks-that-fill-together-stop-reads.md) | A node that falls over 64 MiB behind can still fill its disk and refuse reads. The margins were tuned on disks of at most 200 MiB. | [1303](../../test/open/long/1303-a-node-that-falls-far-behind-fills-its-disk.py) |
| Hang or refusal | [9701](a-cut-of-160-million-claims.md) | In 1 GiB with 3,000 IOPS, marking 160 million claims delays live claims by 2 to 7 s. No such cut was seen to end. | None |
| Hang or refusal | [1771](../bugs/1771-frequent-voids-held-up-every-drop.md) | Expiry stalls on busy cores or in a churning fleet: a cut outlasted a minute at 600,000 claims after the fix, and the horizon stood still through one round of replacements. | [1771](../../test/open/long/1771-a-cut-stalls-on-busy-cores.py) |
| Hang or refusal | [K30](../bugs/K30-a-batch-has-no-time-limit.md) | A batch that has been let in has no time limit (174 s on one seed), and may be stored in part if its caller leaves. | [K30](../../test/open/K30-a-batch-is-stored-in-part-if-its-caller-leaves.py) |
| Hang or refusal | [508](../bugs/508-long-split.md) | The brief's own ten-minute split took 138 s to heal on 1,000 nodes with a quarter of a core each, against 60. Before 0.3.0, 800 nodes with half a core took 57 s, and heals have since become slower. | [508](../../test/open/long/508-long-split.py) |
| Hang or refusal | [K32](../bugs/K32-a-cut-during-a-burst-stops-reads.md) | With no fault, a cut during a burst took up to 770 of 1,000 nodes out of service, refused 1,207 reads and delayed claims by 14.5 s, though `docs/expiry.md` says that reads go on. | [K32](../../test/open/long/K32-a-cut-during-a-burst-stops-reads.py) |
| Hang or refusal | [509](../bugs/509-heal-while-collecting.md) | 160 nodes on two cores had 132 digests 63 s after a split of 50 s, and all refused reads. | [509](../../test/open/long/509-heal-while-collecting.py) |
| Hang or refusal | [2061](../bugs/2061-a-slow-machine-at-the-first-root-slows-a-crowded-lab.md) | A slow disk at the first root made sound nodes stop being ready 51 times, with 7,000 answers of 429 and a p99 of 17 s. The cause is unknown. | [2061](../../test/open/long/2061-a-slow-root-slows-a-crowded-lab.py) |
| Hang or refusal | [K34](../bugs/K34-killing-a-tenth-delays-the-rest.md) | With a tenth of 1,000 nodes killed or cut off, the others' claims took 34 and 7.9 s to count, and 28 and 12 s after the return. | [K34](../../test/open/long/K34-killing-a-tenth-delays-the-rest.py) |
| Hang or refusal | [K35](../bugs/K35-a-machine-that-reboots-in-an-even-split-refuses-reads.md) | "Reads go on on both sides of an even split" fails in a heal whose new claims cite over 4,096 of the backlog, beside nodes of 0.3.0, and on a machine that reboots in the split. | [K35](../../test/open/K35-a-machine-that-reboots-in-an-even-split-refuses-reads.py) |
| Hang or refusal | [K36](../bugs/K36-replacing-a-crowded-fleet-refuses-reads.md) | Four of five runs that replaced 200 ephemeral machines failed, one by a leak that is fixed, and the rest probably for want of CPU. In one, healthy nodes refused 55 reads. The run that passed sent 2,816 claims. | [K36](../../test/open/long/K36-replacing-a-crowded-fleet-refuses-reads.py) |
| Hang or refusal | [510](../bugs/510-relays-released-slowly.md) | 800,000 relays of one root can take over 60 s to be released on a sixth of a core. | [510](../../test/open/long/510-relays-of-one-root-are-released-slowly.py) |
| Hang or refusal | [K47b](../bugs/K47b-a-refilled-node-refuses-an-overtaken-retry.md) | A retry from before its node's refill gets 410, if the claim went with the disk and its agent has since said the opposite. | [K47b](../../test/open/K47b-a-retry-from-before-a-refill-is-refused.py) |
| Hang or refusal | [K38b](../bugs/K38-a-drop-ends-an-export-or-a-list.md) | A drop between two pages ends a joined list, though every item of it is kept. | [K38b](../../test/open/K38b-a-drop-ends-a-joined-list.py) |
| Hang or refusal | [5880](../bugs/5880-a-pending-retraction-elsewhere-refuses-a-retry.md) | A retry from before its node's refill gets 410, though its agent has said nothing in that finding since. | [5880](../../test/open/5880-a-pending-retraction-elsewhere-refuses-a-retry.py) |
| Hang or refusal | [6141b](../bugs/6141-two-tests-took-a-refill-for-recorded.md) | A drain ends before its refilling holder has recorded its refill, so a crash then leaves a lab of two waiting for `found --again`. | [6141b](../../test/open/6141b-a-drain-ends-before-its-holder-has-recorded-its-refill.py) |
| Hang or refusal | [9602](../bugs/9601-finds-in-methods-artifacts-and-similar.md) | Of 20 attachments of 32 MiB at once on one node, 16 were refused. | None |
| Hang or refusal | [9803](three-zones.md#causes-as-far-as-the-records-show) | After a zone of 312 nodes was wiped, coverage stayed low until its last machine had refilled. No node was ready in a split, and agreement took over 102 s. The rule was not found. | None |
| Other | [7003b](../design/saving-a-fold.md#what-is-left) | A finding with ten million runs takes 35 s at its first read on a node and after a drop thins it, and over a minute to resolve. Watches wait meanwhile. | None |
| Other | [7003c](../design/reads-that-cost-what-they-return.md#what-is-left) | At 15 million claims, seven reads still take over a second cold. | None |
| Other | [7004b](../design/sharing-a-chain.md#what-is-left) | A chain that gains a root with the same run at each link still costs its square. | None |
| Other | [1013](../bugs/1013-watches-share-their-work.md) | 1,000 watchers on one core hardly recover from a burst: 30 s after an import of 40,000 claims they were still 26 s late. | [1013](../../test/open/long/1013-a-crowd-of-watches-stays-behind.py) |
| Other | [K33](../bugs/K33-200-million-claims-were-never-run.md) | The brief's 200 million claims have never been run. At 160 million in the manual's 1 GiB, a node took 1,245 to 1,280 of 1,333 claims a second with its memory still rising, and no cut was tried. | None |
| Other | [1030](../bugs/1030-no-policy-bounds-the-store.md), [1540](../bugs/1540-a-new-machine-escapes-reach.md) | `--total --reach` does not bound a store: retractions stay for good (2.5 times the total after 20 turnovers at 2%), so does a chain signed on refilling nodes, and a busy machine peaks at 1.46 times. | [1030](../../test/open/1030-retractions-outgrow-a-total.py) |
| Other | [006](../bugs/006-heal-and-overload-got-worse.md), [1120](../bugs/1120-a-crowded-lab-stores-half-in-an-overload.md) | A crowded lab at ten times its capacity stores 64 to 91% of it, and refuses some quiet publishes. In 006's case it stores about half of what 0.2.0 did. | [006](../../test/open/long/006-heal-and-overload-are-worse-than-the-release.py), [1120](../../test/open/long/1120-a-crowded-lab-stores-half-in-an-overload.py) |
| Other | [K37](../bugs/K37-the-onset-of-an-overload-refuses-reads.md) | An overload can refuse reads at its onset or in batches, and a node that falls behind stays behind until the load falls. | [K37](../../test/open/long/K37-the-onset-of-an-overload-refuses-reads.py) |
| Other | [8350](../bugs/8350-slow-jobs-still-make-more-pulls.md) | In the simulation, a lab whose jobs wait over 200 ms can make more pulls than a calm one: about four times as many at 1 s. The cause is not traced. | [8350](../../test/open/long/8350-slow-jobs-still-make-more-pulls.py) |
| Other | [1121](../bugs/1121-a-quiet-publish-waits-on-full-cores.md) | Where a flood fills every core, a quiet publish takes 0.6 s at p99, and a chain 4 s. | [1121](../../test/open/long/1121-a-quiet-publish-waits-on-full-cores.py) |
| Other | [1034](../bugs/1034-years-of-records.md) | Records are never dropped, and each change costs time in proportion to them: 110 ms at 208,000, with about 1 KB of memory each. Each new ephemeral machine adds one. | [1034](../../test/open/1034-records-are-never-dropped.py) |
| Other | [1944](../bugs/1944-some-scenarios-fail-on-a-few-seeds.md), [818](../bugs/818-overload-tests-fail-on-some-seeds.md) | `ALabWhoseQueuesAreInItsSockets` fails on about one seed in 30, and the overload scenarios on a few in 100. | [1944](../../test/open/long/1944-some-scenarios-fail-on-a-few-seeds.py), [818](../../test/open/long/818-overload-tests-fail-on-some-seeds.py) |
| Other | [K43](../bugs/K43-a-starved-heal-receives-too-many-bytes.md) | `TestHeal/tree` failed 37 of 45 runs on starved cores, by its bytes. | [K43](../../test/open/long/K43-a-starved-heal-receives-too-many-bytes.py) |
| Other | [4733](../bugs/4733-a-waiter-that-left-delays-a-finding.md) | `next` withholds a finding from its only verifier, for up to a whole patience, on behalf of an agent that asked once and left. | [4733](../../test/open/4733-a-finding-is-kept-for-a-verifier-that-has-left.py) |
| Other | [4924](../bugs/4924-conclusions-are-slower-to-evaluate.md) | The rules of level 4 make findings with conclusions slower to evaluate, so a new watch takes three to four times as long to name what stands. | [4924](../../test/open/long/4924-conclusions-are-slower-to-evaluate.py) |
| Test | [1920](../bugs/1920-a-view-under-the-next-address.md) | `TestAStackTraceKeepsEveryLine` had a CI run refused. Its message was lost, and 80 reruns passed. | None |
| Test | [5402](../bugs/5402-two-stages-of-ci-starve-each-other.md) | `TestExpiryThroughAllFaults` and `TestAvailability` fail if other work shares CI's machine. | None |
| Test | K41 | `TestSearchTakesIDsAsTheyArePasted` failed once in CI. | None |
| Test | K44 | `TestReadersLetAllElseRunAfterASlice` (1 in 400) got a sleep, `TestABackupCostsWhatIsNewAndChangesNoFile` now leaves out dictionaries, and `TestMemoryForEachOrphan` skips under the race detector. | None |
| Loose check | K45 | `copiesStay` still excuses the loss, with one disk, of a pending claim that had two copies and is older than the horizon. That rule went with 913's fix, so this checker would not see that loss return. The second checker would. | None |
| Loose check | K46 | Both checkers hold an answer to its `connected` only when that is full. So a false "4 of 5", as in 1945, shows only in the simulation, and a build with no receipts for ephemeral claims passed on real processes. | None |
| Loose check | K47 | CI does not run `test/outsider`, `TestAllFaultsTogether`, `TestAHundredNodes`, `TestProceduresUnderLoad`, `TestExpiryThroughDamagedLogs` or the ten-minute `TestHeal`. One of them was failing unnoticed (1341). | None |
| Loose check | K48 | `copyMayHaveOutlasted` excuses a stored claim that is pending again, without asking that it was ever pending. It would hide the return of 1900. | None |
| Loose check | K49 | Under a total, only the last far horizon is judged and "it cannot fail" in the fault tests. `judgeNotRaised` skips each finding with a void or a revoked agent, and `load` drops its lower bounds. | None |
| Loose check | K50 | `test/checker` judges a joined count by the claims that are left, and has no curator, so it cannot see 1780 or 1781 again. | None |
| Loose check | K51 | The second checker leaves out families that gain claims around a drop. Judging them gave eight alarms, which were not traced. | None |
| Loose check | K52 | In labs with wrong clocks the second checker allows a `default_at` to move by any whole number of seconds. That was added after K11. | None |
| Loose check | K53 | The second checker does not check `report`, signatures, drains, upgrades, full disks, slewed clocks, `fresh=true`, needless refusals, or heals of over about 10,000 claims. | None |
| Loose check | K54 | A feed may repeat a claim for any claim of its group, along links that were withdrawn and into other verdicts. `mayComeBack` does not ask when a void came, and nothing demands that a voided key stays. | None |
| Loose check | K55 | A refusal breaks no promise in the checker, so "every promise was kept" was said of runs in which no node answered for 40 s. | None |
| Loose check | K56 | Drains, power cuts, wrong clocks and slow disks under a policy run only on a changed build, so the real feed's skipping of returns never meets them. | None |
| Loose check | K57 | No fault test uses the default `void`, since all pass `--dated-only`. No planted bug has a wrong key, and no real node imports a retracted log again after expiry. | None |
| Loose check | K59 | CI runs 3 of the 14 open cases, and ignores their result. 2061's has never reached a verdict, and 510's last passed. | None |
| Loose check | K60 | Limits were set from failing runs: a crowded lab's slow root went from 300 ms to 475 and then 575, two more such limits are missed with no test, and one overload test leaves out its first 7 s. | None |
| Loose check | K61 | Tests that were weakened and not restored: a batch's time limit, a missing fall under `--from now`, the position of a 0.2.0 store, memory for reads of packed claims, the share of claims sent plain, and `TestAnyMajorityRestartsAndNoFewer`'s excuses. | None |
| Loose check | K62 | No review is recorded for the scripted planted cases and the move of two planted bugs (90db1573, 06b118f2), or for two simulated timings (eb339402, fa5ab2a9). Switched rules were tried on four seeds only. | None |
| Limit | K8 | A 202 `local` goes with its disk (3,607 did on 1,000 nodes), and acknowledged claims that cite it stay pending; after a rekey they can only be purged. | None |
| Limit | K9 | A lab with one permanent node gives 201 for one disk, however many ephemeral nodes it has, and in a lab of one node a flipped bit loses that claim. | None |
| Limit | K18 | One enrolled node can confirm second copies that it does not keep, falsify `connected` and `ready`, and force a final drop as far as `--at-least` with no grace. | None |
| Limit | K20 | Any one agent can resolve any finding, and so close it and its whole joined group for a pager with `--open`. The threat model does not list this. | None |
| Limit | K22 | `withhold` erases nothing and cannot hide a subject, a reader can test a guess at withheld evidence or a hashed path, and a quiet lab keeps the bytes long after expiry. | None |
| Limit | K24 | A stolen authority key cannot be replaced, and a revocation does nothing on the far side of a split. | None |
| Limit | K25 | Any process of the node's user that can reach its folder can supply signature tables under which any signature passes. | None |
| Limit | K26 | Hearsay that is republished as an observation counts, and a node's owner can speak for all its agents. | None |
| Limit | [9603](../bugs/9601-finds-in-methods-artifacts-and-similar.md) | A withheld claim's large attachment can still be read by its hash. | None |

## Leads

None of these has been shown on real processes. These come from the journal:

| Lead | What may go wrong |
| --- | --- |
| K65 | Ten times the peak, and 1,000 nodes on half a core, have no verdict. Samples show nodes catching up throughout, and digests first equal 57 s after the load. |
| K66 | One heal had not ended after 200 s, and 10 of 18,000 reads failed in a five-minute overload. Neither was traced. |
| K67 | Nobody from outside has tried the seven corner fixes, or the assembly decoder that reads peers' bytes, on real processes. Signing's constant time was never measured. |
| K68 | The Containerfile has never been built, and no memory limit or systemd sandbox has been enforced. Caches and request budgets do not shrink with the cgroup, so a small container may be killed. |
| K69 | Backups were not tried with a power cut under the folder, on a network file system, above 1.5 million claims, or with one claim damaged on every node. An upgrade was not tried with power cuts. |
| K70 | A drain lists the whole pool, and its memory with 800,000 orphans was not measured. A mass release ran on three nodes only. |
| K71 | A void that covers an agent's first and last report of a run, after expiry took those between, leaves the run to a copy. |
| K72 | Many batches of under 4 MiB on narrow lines have no pace, and one large batch there made its node refuse reads before it had one. |
| [864](../bugs/864-batch-item-followed-a-refused-one.md), [730](../bugs/730-late-retry-during-a-refill.md) | A retry may make a second claim after a restart forgets a refused clock, or on a machine that resumes from an old image. |
| [1001](../bugs/1001-delay-taken-for-a-wrong-clock.md) | No test reaches two wrong clocks in a row on one path. |
| [914](../bugs/914-password-after-a-masked-word.md) to 919 | Their reports were lost, so the fixes were made from the titles and may be of other faults. 914 is a published password. |
| K76 | MCP's bound of 10,000 tokens was never held against a real tokenizer, and a host may give its model each answer twice. |

These come from testers who read the code at de97a1f, and had no time to try them:

- **Store.** Most cases run with `GOMAXPROCS=2`, and the forked writer needs 4: refill or restore with 6 while a write fails. Kill a node within 10 s of a void under
  fast load, and resume a watch, a ranked list and `/v1/standing`. Nothing reads back a claim that is packed as it is published: send extreme bodies, kill, and verify.
  Move a log file away for one start, and see whether its dictionary is swept.
- **Counts.** After each kind of withdrawal or drop in a joined bug, a node that was asked all along must agree with one that has just restarted. Twenty watches with
  mixed thresholds, half of them stalled, must each get what one gets alone. Withdrawal is coded in both `counting` and `query`, so compare `stands` with `witnesses`.
  A retraction with `--at` may change a conclusion's numbers and not its `version`. When a run's first reporter retracts, a later copy may reopen the finding.
  A chain of conclusions by an agent with two keys looks quadratic.
- **Copies.** No node knows who has a second copy. Restart a publisher while its keeper is wiped, retired or moved into its zone, and then lose it.
- **Clients.** A batch's reply that an old nginx cuts is not retried.
- **Hosts.** On NFS, `verify` may run on a live node. A node reads its cgroup's limits only once.
- **Scale.** Labs of 100 nodes with a policy, zones and ephemeral nodes together, links with added delay, and a mixed lab under power cuts.

These come from those who tested the fixes:

- A refilled node may stop owing claims too early, if its keeper drains to others and is then wiped: `lacksLog` accepts an empty disk's watermark. Two models read it so.
- A file that de97a1f first imported, with a retraction in the middle, changed counts at its next import in 4 of 50 random files.
- Backdated claims that are published before or during a restore may expire before a backup. A restore that ends while its node catches up announces no run.
- A record that an I/O error refused after its file's rename may take effect at the next start.
- One flipped bit in `settings.toml` left a node running, and it was never seen ready.
- A finished rehearsal removes the mark that keeps a killed restore's snapshots from a forget.
- A node that was away as a restore began, and returns wiped during it, may have resolved bugs paged.
- One follower got 410 after a long split, and one pager skipped after a kill and an upgrade. Neither was traced.
- After damage to its pool, a node briefly gives 404 at full `connected` for its own pending claims.
- `diff` ignores pending claims, yet the manual uses it to decide when a survivor's disk may go.
- `echomem explain CLAIM` does not say that a fallen or copied conclusion does not stand.
- After a power cut in a split, `/v1/standing` once listed 8 findings that had not stood on that node.
- A disk that backdated claims have filled gives 507 until the next backup.
- A restore that is run again on a held lab skips the check for old releases.
- `keepIfClosed` depends on young claims, so nodes that mark at different moments may keep different resolves.
- `returns.go` and `total.go` in `test/checker` look only at a conclusion's roots, and so may raise a false alarm at level 4.
- `TestSwitchesChangeNothingWhileAllAreOn` once gave two traces, at 2906e82b. 3f450bef then took random names out of an order, and 300 runs have since given one trace.
- [5152](../bugs/5152-a-full-node-stays-full-if-its-commit-does-not-fit.md)'s node stayed short of room in one run of eight after its fix.
- After a lost lab is restored from an export, backups into its old folder call expired claims lost.
- On 14 starved cores, two fault tests ended with a watch whose last word on some findings was out of date. Their nodes were refusing lists as too slow, so it may only have been late.
- Under load, a `sort=count&open=true` list sometimes lacked a finding that matched before and after. That fits a dip between pages, and a direct test held.
- After a 410 in mid-stream, both clients may keep an id from which the `~` restart loses its place.
- One `finalize` succeeded a second after a node of 0.3.0 came back with a full disk, and that node stopped.
- If the first commit after a rebuild fails, each later drop may start another rebuild.
- In one recorded run, a `--changes` pager missed a count that went 4, 3, 4 within half a second, after it had started afresh with a warning.
- A node that learns in mid-run that its disk is old gives its start as `refilling_since`. An ephemeral node may lack an earlier import's claims, and not wait for them.
- A refilling node's own missing claims may crowd out word of another node's loss, in a large lab.
- `import --dry-run` accepts a line with its own `line`, which the import refuses.
- In [the last recorded check](the-recorded-check-of-level-4.md), a pager told fewer repeated rises of two findings than its node's watch did. It was not traced.
