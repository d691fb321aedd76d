# The open bugs, and the leads that nobody has tried

The open bugs come worst kind first, and most have a case in `test/open`. After them come tests that fail by chance, checks that are
looser than a promise, and limits that break none.

Numbers from 3000 were found by models that tested real processes, or read the code as they fixed it. The others, and those with a K, were gathered by
reading the journal and the manual at de97a1f. Those of them that have no case were not run again, so a later fix may have changed one.

| Kind | Bug | What goes wrong | Case |
| --- | --- | --- | --- |
| Loss | [145](../bugs/145-split-lost-both-witnesses.md) | While a tenth of the lab or less is cut off past the grace, the rest can drop a lone witness, so a bug that two agents saw counts 1. | [145](../../test/open/long/145-a-tenth-that-is-cut-off-loses-its-second-witness.py) |
| Loss | [1022b](../bugs/1022b-a-lab-of-one-site-moves-machines-with-no-zone.md) | A lab that was founded with `--one-site`, and moves machines to a second site with no zone, gives 201s that are lost with that site. | [1022b](../../test/open/1022b-a-lab-of-one-site-moves-machines-with-no-zone.py) |
| Loss | [11600b](../bugs/11600b-two-first-uploads-at-once-tear-the-file.md) | If two agents attach the same new file at once to a store that writes in place, and the later upload breaks off, the confirmed file is torn. | [11600b](../../test/open/11600b-two-first-uploads-at-once-tear-the-file.py) |
| Loss | [12100b](../bugs/12100b-a-piped-stream-saves-only-the-lines-in-hand.md) | If the node is away, a piped import of JSON Lines saves only the lines in hand, and those that wait in the pipe are lost. | [12100b](../../test/open/12100b-a-piped-stream-saves-only-the-lines-in-hand.py) |
| Loss | [12211b](../bugs/12211b-201s-whose-holders-crash-at-once-expire-in-no-backup.md) | If both holders of a 201 are cut off and crash within about 7 s of it, and the lab makes a cut meanwhile, it can expire before any backup has it. | [12211b](../../test/open/12211b-201s-whose-holders-crash-at-once-expire-in-no-backup.py) |
| Wrong answer | [8653b](../bugs/8653b-a-resolve-goes-by-dates-where-it-has-no-names.md) | A resolve hides a regression that an agent's clock dates before the finding's latest 32,768 sightings, or a conclusion whose new root has the very date of an old one. | [8653b](../../test/open/8653b-a-resolve-goes-by-dates-where-it-has-no-names.py) |
| Wrong answer | [9510b](../bugs/9510b-a-late-resolve-closes-what-a-thinned-flood-kept-open.md) | Once a cut has thinned a finding with over 128 old plain sightings, a resolve from a node that was cut off can hide a regression that it never held. | [9510b](../../test/open/9510b-a-late-resolve-closes-what-a-thinned-flood-kept-open.py) |
| Wrong answer | [9601b](../bugs/9601b-one-log-under-another-run-gives-two-open-methods.md) | A log that is imported again under both another method and another `--run` raises `open_methods`, so `--min-methods 2` can page for one tool. | [9601b](../../test/open/9601b-one-log-under-another-run-gives-two-open-methods.py) |
| Wrong answer | [9700c](../bugs/9700c-a-thinned-flood-keeps-a-retracted-resolve-in-force.md) | Once a cut has thinned a finding with over 128 old plain sightings, retracting a mistaken resolve may not reopen the bug. | [9700c](../../test/open/9700c-a-thinned-flood-keeps-a-retracted-resolve-in-force.py) |
| Wrong answer | [9801c](../bugs/9801c-a-holder-that-is-assumed-ready-lets-a-rebuild-deny-its-201.md) | A rebuilding node gives 404 for its own 201 if the other holder was wiped and started with `--assume-ready`. | [9801c](../../test/open/9801c-a-holder-that-is-assumed-ready-lets-a-rebuild-deny-its-201.py) |
| Wrong answer | [11006b](../bugs/11006b-a-retry-through-a-guest-gets-a-second-id.md) | A request that is retried while its wiped node passes calls, and the first attempt's other holder is down, can get a second id that does not stand. | [11006b](../../test/open/11006b-a-retry-through-a-guest-gets-a-second-id.py) |
| Wrong answer | [11117b](../bugs/11117b-an-echo-counts-once-the-peer-that-showed-it-is-a-minute-dead.md) | Once the peers that showed a finding through a rebuilding node have been down for a minute, an observation whose only evidence is that finding's id counts as a witness. | [11117b](../../test/open/11117b-an-echo-counts-once-the-peer-that-showed-it-is-a-minute-dead.py) |
| Wrong answer | [11314](../bugs/11314-a-node-that-missed-a-drop-reopens-a-resolved-bug.md) | Under a total, a node that missed a drop, or a restore, can bring back sightings from before the far horizon, and so reopen a resolved bug. | [11314](../../test/open/11314-a-node-that-missed-a-drop-reopens-a-resolved-bug.py) |
| Wrong answer | [11314b](../bugs/11314b-a-returning-node-reopens-a-resolved-flood.md) | A node that missed the cut which thinned a finding with over 128 old plain sightings reopens that bug on its return, if it was resolved meanwhile. | [11314b](../../test/open/11314b-a-returning-node-reopens-a-resolved-flood.py) |
| Wrong answer | [11315b](../bugs/11315b-a-restore-reopens-a-resolved-flood.md) | A restore reopens a resolved bug if a cut had thinned its more than 128 old plain sightings before the resolve. | [11315b](../../test/open/11315b-a-restore-reopens-a-resolved-flood.py) |
| Wrong answer | [11405](../bugs/11405-a-copy-makes-the-guard-refuse-the-agent-that-ran-the-tool.md) | MCP's echo guard refuses the agent that ran the tool, if another agent's copy of its log came first. `report` with `mine` still counts. | [11405](../../test/open/11405-a-copy-makes-the-guard-refuse-the-agent-that-ran-the-tool.py) |
| Wrong answer | [11415](../bugs/11415-from-now-pages-what-was-confirmed-before-its-start-on-a-node-that-was-down.md) | `watch --from now` pages what the lab confirmed before its start, if its node was down then. Such a page has `in_doubt`. | [11415](../../test/open/11415-from-now-pages-what-was-confirmed-before-its-start-on-a-node-that-was-down.py) |
| Wrong answer | [11416b](../bugs/11416b-a-resolve-whose-answer-the-host-lost-closes-a-regression.md) | If an MCP host loses the answer to `resolve` after it was sent, the model's retry is a second resolve, which closes a regression that came between. | [11416b](../../test/open/11416b-a-resolve-whose-answer-the-host-lost-closes-a-regression.py) |
| Wrong answer | [11615b](../bugs/11615b-with-no-messages-a-low-result-is-critical-by-its-rules-name.md) | With `--no-messages`, `next` rates a SARIF result by its rule's name and not its score, so a low one can come first. | [11615b](../../test/open/11615b-with-no-messages-a-low-result-is-critical-by-its-rules-name.py) |
| Wrong answer | [11802b](../bugs/11802b-a-moved-pager-undoes-a-fall-by-its-condition.md) | A pager that is moved to the small side of a split pages again a bug that had fallen by its `--if`. | [11802b](../../test/open/11802b-a-moved-pager-undoes-a-fall-by-its-condition.py) |
| Wrong answer | [11901b](../bugs/11901b-the-open-list-has-a-member-of-a-resolved-bug.md) | Without `--joined`, `findings --open` still lists a member of a joined bug that was resolved through another member. | [11901b](../../test/open/11901b-the-open-list-has-a-member-of-a-resolved-bug.py) |
| Wrong answer | [11903b](../bugs/11903b-mcps-explain-hides-a-joined-witnesss-changed-verdict.md) | MCP's `explain` does not say that a witness of a joined bug has changed its verdict under another member's subject. | [11903b](../../test/open/11903b-mcps-explain-hides-a-joined-witnesss-changed-verdict.py) |
| Wrong answer | [12102b](../bugs/12102b-a-killed-pagers-command-outlasts-the-next-ones-wait.md) | If a killed pager's `--exec` runs on for over 5 minutes, it can deliver a rise after the next pager has delivered the fall. | [12102b](../../test/open/long/12102b-a-killed-pagers-command-outlasts-the-next-ones-wait.py) |
| Wrong answer | [12103c](../bugs/12103c-faults-in-a-static-memcpy-beneath-cgo-confirm-each-other.md) | In a statically linked Go program, different bugs beneath one cgo call confirm each other if both fault in `memcpy`. | [12103c](../../test/open/12103c-faults-in-a-static-memcpy-beneath-cgo-confirm-each-other.py) |
| Wrong answer | [12104b](../bugs/12104b-a-direct-leak-hides-a-cycle-that-shares-a-caller.md) | An import leaves out a leaked cycle if its log has an unrelated direct leak too, with a warning, so its second witness is not counted. | [12104b](../../test/open/12104b-a-direct-leak-hides-a-cycle-that-shares-a-caller.py) |
| Wrong answer | [12109b](../bugs/12109b-a-threshold-of-over-eight-misses-a-regression.md) | A stopped pager whose threshold needs over eight sightings can miss a fall and the regression after it. | [12109b](../../test/open/12109b-a-threshold-of-over-eight-misses-a-regression.py) |
| Wrong answer | [12113b](../bugs/12113b-a-node-that-is-slow-twice-lets-an-echo-past-mcps-guard.md) | If its node is slow on two calls in a row, MCP's guard passes evidence that was recalled from beneath a derivation, so an echo counts. | [12113b](../../test/open/12113b-a-node-that-is-slow-twice-lets-an-echo-past-mcps-guard.py) |
| Wrong answer | [12119b](../bugs/12119b-overflows-that-are-cut-before-the-allocation-confirm-each-other.md) | Different overflows with one reader confirm each other, with no warning, if their logs end before they say who allocated the memory. | [12119b](../../test/open/12119b-overflows-that-are-cut-before-the-allocation-confirm-each-other.py) |
| Wrong answer | [12207](../bugs/12207-a-looser-policy-lets-a-retired-node-reopen-a-fixed-bug.md) | After any loosening of a policy with a total, a retired or ephemeral node that starts again reopens a fixed, expired bug, and it stays open. | [12207](../../test/open/12207-a-looser-policy-lets-a-retired-node-reopen-a-fixed-bug.py) |
| Wrong answer | [13053b](../bugs/13053b-a-fast-agents-retry-after-a-wipe-undoes-a-retraction.md) | If an agent's clock is fast, a request that it retries while its wiped node passes calls can get a second id, and undo its retraction. | [13053b](../../test/open/13053b-a-fast-agents-retry-after-a-wipe-undoes-a-retraction.py) |
| Wrong answer | [13100](../bugs/13100-a-short-freeze-keeps-its-links-and-makes-old-watermarks-young.md) | A machine that freezes with its clocks for under 5 s, as a split begins, makes other nodes claim more coverage than they have for that long. | [13100](../../test/open/13100-a-short-freeze-keeps-its-links-and-makes-old-watermarks-young.py) |
| Wrong answer | [13154](../bugs/13154-a-saved-pipe-reopens-a-bug-that-was-fixed-meanwhile.md) | Importing the file in which an interrupted pipe's crashes were saved reopens a bug that was resolved meanwhile. | [13154](../../test/open/13154-a-saved-pipe-reopens-a-bug-that-was-fixed-meanwhile.py) |
| Wrong answer | [13253](../bugs/13253-a-restore-reopens-a-bug-that-a-cut-thinned-before-finalize.md) | A restore reopens a resolved bug that a cut thinned before feature level 6. | [13253](../../test/open/13253-a-restore-reopens-a-bug-that-a-cut-thinned-before-finalize.py) |
| Wrong answer | [13302b](../bugs/13302b-a-void-misses-restored-pending-claims-whose-holders-are-down.md) | After a restore, `void --after` exits with 0 and leaves a pending claim that later counts, if the nodes that now hold it are down. | [13302b](../../test/open/13302b-a-void-misses-restored-pending-claims-whose-holders-are-down.py) |
| Wrong answer | [13402b](../bugs/13402b-a-null-write-in-a-shared-library-beneath-cgo-never-meets-itself.md) | Two runs of one null-pointer crash in a shared library beneath cgo become two findings, so the second witness is not counted. | [13402b](../../test/open/13402b-a-null-write-in-a-shared-library-beneath-cgo-never-meets-itself.py) |
| Wrong answer | [13403b](../bugs/13403b-an-abort-beneath-cgo-never-meets-itself.md) | Two runs of one abort beneath cgo become two findings unless it is a failed assert, so the second witness is not counted. | [13403b](../../test/open/13403b-an-abort-beneath-cgo-never-meets-itself.py) |
| Wrong answer | [13450](../bugs/13450-a-fast-agents-retry-undoes-a-retraction-after-a-lost-disk.md) | After a lost disk, a late retry from an agent whose clock is 2 minutes fast still undoes its retraction, at a stand-in and at home; so it does in 0.6.0. | [13450](../../test/open/13450-a-fast-agents-retry-undoes-a-retraction-after-a-lost-disk.py) |
| Wrong answer | [13451](../bugs/13451-a-looser-policy-lets-a-voided-resolve-be-made-again.md) | Once `retain --all` has taken the horizon back, repeating a voided `resolve --at` that a total dropped gets a new id and closes the bug again; 0.6.0 refused the first. | [13451](../../test/open/13451-a-looser-policy-lets-a-voided-resolve-be-made-again.py) |
| Wrong answer | [13500](../bugs/13500-a-salvage-reopens-an-expired-bug-that-was-seen-again.md) | Under a total, `salvage` makes an expired fixed bug confirmed and open, also after a further cut, if one agent has seen it again; 0.6.0 does the same. | [13500](../../test/open/13500-a-salvage-reopens-an-expired-bug-that-was-seen-again.py) |
| Hang or refusal | [11004](../bugs/11004-naming-the-rack-as-host-throttles-a-heal.md) | Naming the rack as `host` throttles a heal past 60 s. | [11004](../../test/open/11004-naming-the-rack-as-host-throttles-a-heal.py) |
| Hang or refusal | [11604b](../bugs/11604b-impatient-callers-never-move-a-new-node-off-a-hung-disk.md) | If every caller gives up within 30 s, a new node goes on passing publishes to a peer whose disk hangs, and none is taken. | [11604b](../../test/open/11604b-impatient-callers-never-move-a-new-node-off-a-hung-disk.py) |
| Hang or refusal | [12002](../bugs/12002-a-root-that-few-can-dial-keeps-a-waiting-chain-past-the-heal.md) | If most nodes reach the first root only through another, a waiting chain that crosses nodes is released a link at a time and outlasts the 60 s on idle cores. | [12002](../../test/open/long/12002-a-root-that-few-can-dial-keeps-a-waiting-chain-past-the-heal.py) |
| Hang or refusal | [13501](../bugs/13501-a-salvage-that-is-run-again-takes-3-s-for-each-far-finding.md) | Under a total, an interrupted `salvage` that is run again waits 3 s for each far finding while the lab refuses reads, and then reopens fixed bugs; 0.6.0 takes 1 s in all. A one-line fix is in the docstring. | [13501](../../test/open/13501-a-salvage-that-is-run-again-takes-3-s-for-each-far-finding.py) |
| Hang or refusal | [11109](../bugs/11109-passed-lists-were-refused-while-counts-fell.md) | Passed lists are refused while counts fall. | [11109](../../test/open/11109-passed-lists-are-refused-while-counts-fall.py) |
| Hang or refusal | [13102](../bugs/13102-a-fast-clock-keeps-a-refill-out-through-a-split.md) | A wiped node whose clock is merely a minute fast stays out through a split that begins during its refill, so its half stops reading; 0.6.0 admits it. | [13102](../../test/open/13102-a-fast-clock-keeps-a-refill-out-through-a-split.py) |
| Hang or refusal | [13201b](../bugs/13201b-an-expired-void-refuses-a-new-resolve.md) | Once an agent's voided resolve has expired, its new resolve with a fix from that time gets 410, and another agent must make it. | [13201b](../../test/open/13201b-an-expired-void-refuses-a-new-resolve.py) |
| Hang or refusal | [13452](../bugs/13452-a-wiped-node-with-a-slow-clock-stays-out-through-a-split.md) | A wiped node whose clock is 3 s slow stays out through a split that begins during its refill, so its half stops reading: 9 of 9 runs, against 4 of 10 in 0.6.0. | [13452](../../test/open/13452-a-wiped-node-with-a-slow-clock-stays-out-through-a-split.py) |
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

These come from those who made and tested the fixes of level 6:

- 12211: a small side's 201s may expire in no backup if the lab's first backup or policy comes after the split, or if that side drops by `retain --now`.
- 8553: a lab whose pools were nearly full may fail, openly, to restore some pending claims. One try did not show it: seven full pools gave all 2,643 back.
- 12200: `void --after` may miss a claim if the named claim came late and the node's clock was slow too.
- 12101: a sighting that the node refuses for now can fall behind its file's resolve, and reopen the bug at the next import.
- 11302: a pending resolve that was signed below level 6 closes nothing if its parent's id is later than its date.
- 9510, 9700b: past the far horizon, or below level 6, a late or retracted resolve can still close what a dropped sighting kept open.
- 11306: under a total, a stale copy of a resolved conclusion that had wholly expired may return as open until the next cut.
- 13201: a looser policy that takes the horizon back past the fix may let a voided resolve be made again.
- 12109: a fuzzer saw pagers with `--joined --open` miss 9 of 127 regressions, and 10 of 56 on 0.6.0. The three that were read had backdated resolves, and may never have fallen.
- 11802: a pager that is moved to the small side of a split may page again a bug that had fallen by a retracted link.
- 12102: a killed pager's command that has become another user may lose its lock early, so its report comes out of order.
- 13000: `watch --from now` can page an old joined bug, marked `in_doubt`, if its group is over 64 KiB and is read over 1 s after the first start.
- 11707: `GET /v1/findings/ID/standing?if=` holds the condition to its count alone, so a caller other than the pager can be paged by one machine.
- N3: an empty node that took a 202 itself and then restarts may pass on a 404 for that claim until it has spread.
- 11103: if a passed request followed a retraction, and its node lacks both, a retry gets another id, though no count changes.
- 11005: a resolve with only `at` shows no age, so its retry after a refill may make a second claim.
- 11206: a retry across a rekey may make a second claim if the first has expired, or has yet to reach the node.
- 12209: a drained keeper that returns on an old image is not taken for a new disk, so a refilled node may stop owing too soon.
- 13100: a clock that is slow by more than a freeze may hide that freeze, so that peers claim more coverage than they have.
- 8551: any token gets a signature for a proof that counts less than its node does, though `verify` prints both counts.
- 11414: on a node that is cut off, `import --mine` of another agent's report exits with 0 and only a warning, so two true runs count once.
- 11407: a backdated JSON line may turn another agent's equal one into a copy, with neither told.
- 11601: a JSON line that was imported below level 6 counts again if its time is spelt in another way.
- 11204: a dated JSON line that comes through a pipe does not wait for a refill, and so may be published again if 0.5.0 imported it.
- 13153: on a new node that has met no peer, a log of under an hour misses a far horizon that is younger still.
- 12103: `similar` may be sure that two different crashes beneath one cgo call are the same.
- 13402: two bugs in one helper of a shared library confirm each other if they touch the same address beneath the same Go callers.
- 13405: another test's bubble that runs at the same time may get into the name of a `synctest` deadlock, so its witnesses do not meet.
- 11616: a wild write that AddressSanitizer calls a read of its shadow is not rated critical.
- 12111: in `next`, an agent that held two findings before they were joined counts as two workers until it asks again.
- 11904: during a rebuild the page's header was seen to say "0 of 3 nodes", and its lists of nodes and agents wait.
- 11605: in a group's folder with no setgid bit, an attachment may be readable by every local user.
- 13300: if a dead machine has no zone and the others have one, publishes get 202 until `upgrade finalize --one-site` is run again at level 6.
- 13302: every void reads all pools, which was not timed in a large lab, and a frozen node adds up to 10 s.
- 11102: after a takeover, a shown claim that a full pool or disk keeps out may hold up calls for a minute.
- 11108: the minute for which a node says that it is refilling after a takeover may hold up imports of older files.
- 11609: behind nginx, an upload to the store of artifacts fails unless it ends within about a minute.
- 13151: a store of artifacts that remembers a miss for over 40 s refuses each new file's first try.
- 13202: while a machine is dead, an MCP resolve whose first call got no answer before a refill is refused until it is given another body.
- 11412: with `--if`, what rose while a pager was stopped waits for up to three calls for each newer verdict.
- 11308, N21: a cut still loads a large finding whole if it crosses the far horizon, is a flood with a resolve, or loses a step with evidence.
- 11850: a conclusion with over 1,024 kinds of roots and at most 256 runs is still counted by a walk.
- 13254: a cut of an oversized group of 10,000 links was seen to take 7.1 s of CPU, against 1.1 s in 0.6.0, once each on a busy machine.
- 13251: repeats over 50 subjects were seen to leave 4,800 of 5,660 claims under `--claims 300`, where 0.6.0 leaves 401, though publishes recovered.
- 13252: a finding is taken for a flood by all its agents' sightings together, where the manual speaks of one agent's repeats.
- 12211: while half of a lab is away, the list of unshared claims grows without bound, and is scanned twice a second under the mesh's lock.
- 11001: in one seed of its simulation, the rest of a large pool was seen to take 26 s to go, where the others take 4.5 to 9 s.
- 11419: the search for secrets was seen to take 11 s for 32 MiB of unlabelled hashes in base 64.
- N31: seed 5 of the simulation failed on 0.6.0 and passes now, and nobody knows why.
- 13250: `TestExpiryThroughDamagedLogs -long` failed once on a crowded machine, and its message was lost.
- 11308: its test has no finding that is both joined and resolved, and so missed a planted bug there.
- 13251: no test has a finding with exactly 128 old plain sightings, and marking's model takes that rule from the product.
- 11005: the checker takes any later id for a request with a `default_at`, and nothing checks how soon a stream delivers.
- Untested: `finalize` with ephemeral nodes (11211), a fault during a drop's writes to the manifest (11003), waiting for returning nodes on full disks (12000), and going back from index version 22 (11611).
