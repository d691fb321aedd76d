# Bugs, by status and area

An entry is open while [the table of open bugs](measurements/open-bugs.md) links to it. That table also has the few that have no entry. A closed one was fixed, went with the rule that it was in, or is now a limit that the manual states.
A model sorted the older entries into areas, by their words and titles.

<!-- `go run ./journal/index` writes the rest. -->

## Open

### Backups and exports

- [11315b. A restore reopens a resolved bug if a cut had thinned its more than 128 old plain sightings before the resolve](bugs/11315b-a-restore-reopens-a-resolved-flood.md)
- [12211b. If both holders of a 201 are cut off and crash within about 7 s of it, and the lab makes a cut meanwhile, it can expire before any backup has it](bugs/12211b-201s-whose-holders-crash-at-once-expire-in-no-backup.md)
- [13302b. After a restore, `void --after` exits with 0 and leaves a pending claim that later counts, if the nodes that now hold it are down](bugs/13302b-a-void-misses-restored-pending-claims-whose-holders-are-down.md)
- [K38. A drop ends an export or a paged list](bugs/K38-a-drop-ends-an-export-or-a-list.md)
- [3059. A restore ends a curator in silence](bugs/3059-a-restore-ends-a-curator.md)
- [13253. A restore reopens a resolved bug that a cut thinned before feature level 6](bugs/13253-a-restore-reopens-a-bug-that-a-cut-thinned-before-finalize.md)
- [13500. Under a total, `salvage` makes an expired fixed bug confirmed and open, also after a further cut, if one agent has seen it again; 0.6.0 does the same](bugs/13500-a-salvage-reopens-an-expired-bug-that-was-seen-again.md)
- [13501. Under a total, an interrupted `salvage` that is run again waits 3 s for each far finding while the lab refuses reads, and then reopens fixed bugs; 0.6.0 takes 1 s in all](bugs/13501-a-salvage-that-is-run-again-takes-3-s-for-each-far-finding.md)

### Clocks

- [1001. Delay on links was taken for a wrong clock](bugs/1001-delay-taken-for-a-wrong-clock.md)

### Counting

- [11416b. If an MCP host loses the answer to `resolve` after it was sent, the model's retry is a second resolve, which closes a regression that came between](bugs/11416b-a-resolve-whose-answer-the-host-lost-closes-a-regression.md)
- [11901b. Without `--joined`, `findings --open` still lists a member of a joined bug that was resolved through another member](bugs/11901b-the-open-list-has-a-member-of-a-resolved-bug.md)
- [8653b. A resolve hides a regression that an agent's clock dates before the finding's latest 32,768 sightings, or a conclusion whose new root has the very date of an old one](bugs/8653b-a-resolve-goes-by-dates-where-it-has-no-names.md)
- [9601b. A log that is imported again under both another method and another `--run` raises `open_methods`, so `--min-methods 2` can page for one tool](bugs/9601b-one-log-under-another-run-gives-two-open-methods.md)
- [K47b. A refilled node refuses an overtaken retry](bugs/K47b-a-refilled-node-refuses-an-overtaken-retry.md)
- [730. A late retry on a node that was refilling made a second claim](bugs/730-late-retry-during-a-refill.md)
- [864. An item that had followed a refused one got a second id](bugs/864-batch-item-followed-a-refused-one.md)
- [4924. Conclusions are slower to evaluate](bugs/4924-conclusions-are-slower-to-evaluate.md)
- [5880. A pending retraction in another finding refuses a retry](bugs/5880-a-pending-retraction-elsewhere-refuses-a-retry.md)
- [11405. MCP's echo guard refuses the agent that ran the tool, if another agent's copy of its log came first](bugs/11405-a-copy-makes-the-guard-refuse-the-agent-that-ran-the-tool.md)

### Expiry

- [11314b. A node that missed the cut which thinned a finding with over 128 old plain sightings reopens that bug on its return, if it was resolved meanwhile](bugs/11314b-a-returning-node-reopens-a-resolved-flood.md)
- [13201b. Once an agent's voided resolve has expired, its new resolve with a fix from that time gets 410, and another agent must make it](bugs/13201b-an-expired-void-refuses-a-new-resolve.md)
- [9510b. Once a cut has thinned a finding with over 128 old plain sightings, a resolve from a node that was cut off can hide a regression that it never held](bugs/9510b-a-late-resolve-closes-what-a-thinned-flood-kept-open.md)
- [9700c. Once a cut has thinned a finding with over 128 old plain sightings, retracting a mistaken resolve may not reopen the bug](bugs/9700c-a-thinned-flood-keeps-a-retracted-resolve-in-force.md)
- [K32. A cut during a burst stops reads](bugs/K32-a-cut-during-a-burst-stops-reads.md)
- [005. A node stayed a cut behind](bugs/005-a-node-that-stayed-behind.md)
- [145. A split lost both witnesses](bugs/145-split-lost-both-witnesses.md)
- [509. With a policy, 160 nodes do not agree within 60 s of a heal](bugs/509-heal-while-collecting.md)
- [1030. No policy bounded the store](bugs/1030-no-policy-bounds-the-store.md)
- [1540. A chain of summaries from new machines escaped reach](bugs/1540-a-new-machine-escapes-reach.md)
- [1771: Frequent voids held up every drop](bugs/1771-frequent-voids-held-up-every-drop.md)
- [11314. Under a total, a node that missed a drop, or a restore, can bring back sightings from before the far horizon, and so reopen a resolved bug](bugs/11314-a-node-that-missed-a-drop-reopens-a-resolved-bug.md)
- [12207. After any loosening of a policy with a total, a retired or ephemeral node that starts again reopens a fixed, expired bug, and it stays open](bugs/12207-a-looser-policy-lets-a-retired-node-reopen-a-fixed-bug.md)
- [13451. Once `retain --all` has taken the horizon back, repeating a voided `resolve --at` that a total dropped gets a new id and closes the bug again; 0.6.0 refused the first](bugs/13451-a-looser-policy-lets-a-voided-resolve-be-made-again.md)

### Importing

- [11615b. With `--no-messages`, `next` rates a SARIF result by its rule's name and not its score, so a low one can come first](bugs/11615b-with-no-messages-a-low-result-is-critical-by-its-rules-name.md)
- [12100b. If the node is away, a piped import of JSON Lines saves only the lines in hand, and those that wait in the pipe are lost](bugs/12100b-a-piped-stream-saves-only-the-lines-in-hand.md)
- [12103c. In a statically linked Go program, different bugs beneath one cgo call confirm each other if both fault in `memcpy`](bugs/12103c-faults-in-a-static-memcpy-beneath-cgo-confirm-each-other.md)
- [12104b. An import leaves out a leaked cycle if its log has an unrelated direct leak too, with a warning, so its second witness is not counted](bugs/12104b-a-direct-leak-hides-a-cycle-that-shares-a-caller.md)
- [12119b. Different overflows with one reader confirm each other, with no warning, if their logs end before they say who allocated the memory](bugs/12119b-overflows-that-are-cut-before-the-allocation-confirm-each-other.md)
- [13402b. Two runs of one null-pointer crash in a shared library beneath cgo become two findings, so the second witness is not counted](bugs/13402b-a-null-write-in-a-shared-library-beneath-cgo-never-meets-itself.md)
- [13403b. Two runs of one abort beneath cgo become two findings unless it is a failed assert, so the second witness is not counted](bugs/13403b-an-abort-beneath-cgo-never-meets-itself.md)
- [8600 to 8605. Finds in the import's new rules](bugs/8600-finds-in-the-imports-new-rules.md)
- [9601. What a test of methods, artifacts and `similar` found](bugs/9601-finds-in-methods-artifacts-and-similar.md)
- [13154. Importing the file in which an interrupted pipe's crashes were saved reopens a bug that was resolved meanwhile](bugs/13154-a-saved-pipe-reopens-a-bug-that-was-fixed-meanwhile.md)

### Running a lab

- [1302. A killed node of 1a5a7f9 that is upgraded at a new address is not covered](bugs/1302-killed-release-at-a-new-address.md)
- [3459. A change of permanent machines strands every ephemeral bundle](bugs/3459-a-change-of-permanent-machines-strands-every-ephemeral-bundle.md)
- [11109. Passed lists are refused while counts fall](bugs/11109-passed-lists-were-refused-while-counts-fell.md)

### Tests

- [K43. A starved heal receives too many bytes (open)](bugs/K43-a-starved-heal-receives-too-many-bytes.md)
- [818. Two simulated overloads miss their limits on some seeds (open)](bugs/818-overload-tests-fail-on-some-seeds.md)
- [1920: The page showed a view under the next address](bugs/1920-a-view-under-the-next-address.md)
- [1944. Some simulated scenarios fail on a few seeds in 100 (open)](bugs/1944-some-scenarios-fail-on-a-few-seeds.md)
- [5402. Two stages of CI starve each other on a busy machine](bugs/5402-two-stages-of-ci-starve-each-other.md)
- [6141. Two tests took a refill for recorded](bugs/6141-two-tests-took-a-refill-for-recorded.md)

### The API, clients and the page

- [11006b. A request that is retried while its wiped node passes calls, and the first attempt's other holder is down, can get a second id that does not stand](bugs/11006b-a-retry-through-a-guest-gets-a-second-id.md)
- [11117b. Once the peers that showed a finding through a rebuilding node have been down for a minute, an observation whose only evidence is that finding's id counts as a witness](bugs/11117b-an-echo-counts-once-the-peer-that-showed-it-is-a-minute-dead.md)
- [11600b. If two agents attach the same new file at once to a store that writes in place, and the later upload breaks off, the confirmed file is torn](bugs/11600b-two-first-uploads-at-once-tear-the-file.md)
- [11604b. If every caller gives up within 30 s, a new node goes on passing publishes to a peer whose disk hangs, and none is taken](bugs/11604b-impatient-callers-never-move-a-new-node-off-a-hung-disk.md)
- [11903b. MCP's `explain` does not say that a witness of a joined bug has changed its verdict under another member's subject](bugs/11903b-mcps-explain-hides-a-joined-witnesss-changed-verdict.md)
- [12113b. If its node is slow on two calls in a row, MCP's guard passes evidence that was recalled from beneath a derivation, so an echo counts](bugs/12113b-a-node-that-is-slow-twice-lets-an-echo-past-mcps-guard.md)
- [13053b. If an agent's clock is fast, a request that it retries while its wiped node passes calls can get a second id, and undo its retraction](bugs/13053b-a-fast-agents-retry-after-a-wipe-undoes-a-retraction.md)
- [K30. A batch has no time limit](bugs/K30-a-batch-has-no-time-limit.md)
- [914. A password was published after a masked word](bugs/914-password-after-a-masked-word.md)
- [4733. A waiter that has left delays a finding](bugs/4733-a-waiter-that-left-delays-a-finding.md)
- [11004. Naming the rack as `host` throttles a heal past 60 s](bugs/11004-naming-the-rack-as-host-throttles-a-heal.md)
- [13450. After a lost disk, a late retry from an agent whose clock is 2 minutes fast still undoes its retraction, at a stand-in and at home; so it does in 0.6.0](bugs/13450-a-fast-agents-retry-undoes-a-retraction-after-a-lost-disk.md)

### The mesh

- [1022b. A lab that was founded with `--one-site`, and moves machines to a second site with no zone, gives 201s that are lost with that site](bugs/1022b-a-lab-of-one-site-moves-machines-with-no-zone.md)
- [9801c. A rebuilding node gives 404 for its own 201 if the other holder was wiped and started with `--assume-ready`](bugs/9801c-a-holder-that-is-assumed-ready-lets-a-rebuild-deny-its-201.md)
- [K34. Killing a tenth of a lab delays the rest (open)](bugs/K34-killing-a-tenth-delays-the-rest.md)
- [K35. Reads do not always go on in an even split (open)](bugs/K35-a-machine-that-reboots-in-an-even-split-refuses-reads.md)
- [K36. Replacing a crowded fleet refuses reads (open)](bugs/K36-replacing-a-crowded-fleet-refuses-reads.md)
- [K37. The onset of an overload refuses reads (open)](bugs/K37-the-onset-of-an-overload-refuses-reads.md)
- [006: A heal and an overload were worse than in the last release](bugs/006-heal-and-overload-got-worse.md)
- [508. A long split outlasts the 60 s](bugs/508-long-split.md)
- [510: Relays of one root are released slowly](bugs/510-relays-released-slowly.md)
- [513. With one node of three dead, moving a second stops all reads](bugs/513-moving-a-node-with-one-dead.md)
- [1020. A crash and a new address left a node uncovered](bugs/1020-a-crash-and-a-new-address.md)
- [1120. A crowded lab stores half of its capacity in a heavy overload (open)](bugs/1120-a-crowded-lab-stores-half-in-an-overload.md)
- [1121. A quiet publish waits where every core is full (open)](bugs/1121-a-quiet-publish-waits-on-full-cores.md)
- [2061. A slow machine at the first root slows a crowded lab (open)](bugs/2061-a-slow-machine-at-the-first-root-slows-a-crowded-lab.md)
- [3102. The heal after a restart feeds itself](bugs/3102-the-heal-after-a-restart-feeds-itself.md)
- [4218. With one of two dead new machines give no 201](bugs/4218-with-one-of-two-dead-new-machines-give-no-201.md)
- [8350. Slow jobs still make more pulls (open)](bugs/8350-slow-jobs-still-make-more-pulls.md)
- [12002. If most nodes reach the first root only through another, a waiting chain that crosses nodes is released a link at a time and outlasts the 60 s on idle cores](bugs/12002-a-root-that-few-can-dial-keeps-a-waiting-chain-past-the-heal.md)
- [13100. A machine that freezes with its clocks for under 5 s, as a split begins, makes other nodes claim more coverage than they have for that long](bugs/13100-a-short-freeze-keeps-its-links-and-makes-old-watermarks-young.md)
- [13102. A wiped node whose clock is merely a minute fast stays out through a split that begins during its refill, so its half stops reading; 0.6.0 admits it](bugs/13102-a-fast-clock-keeps-a-refill-out-through-a-split.md)
- [13452. A wiped node whose clock is 3 s slow stays out through a split that begins during its refill, so its half stops reading: 9 of 9 runs, against 4 of 10 in 0.6.0](bugs/13452-a-wiped-node-with-a-slow-clock-stays-out-through-a-split.md)

### The store

- [K33. 200 million claims were never run](bugs/K33-200-million-claims-were-never-run.md)
- [1034. Years of records slowed every change](bugs/1034-years-of-records.md)
- [1303. Disks that filled together could still stop reads](bugs/1303-disks-that-fill-together-stop-reads.md)

### Watches and the pager

- [11802b. A pager that is moved to the small side of a split pages again a bug that had fallen by its `--if`](bugs/11802b-a-moved-pager-undoes-a-fall-by-its-condition.md)
- [12102b. If a killed pager's `--exec` runs on for over 5 minutes, it can deliver a rise after the next pager has delivered the fall](bugs/12102b-a-killed-pagers-command-outlasts-the-next-ones-wait.md)
- [12109b. A stopped pager whose threshold needs over eight sightings can miss a fall and the regression after it](bugs/12109b-a-threshold-of-over-eight-misses-a-regression.md)
- [1013: watches share their work, and readers give way](bugs/1013-watches-share-their-work.md)
- [11415. `watch --from now` pages what the lab confirmed before its start, if its node was down then](bugs/11415-from-now-pages-what-was-confirmed-before-its-start-on-a-node-that-was-down.md)

## Closed

### Backups and exports

- [K2. A loss stops failing backups once the horizon passes it](bugs/K2-a-loss-stops-failing-backups.md)
- [K4. Drops go on during a restore](bugs/K4-drops-go-on-during-a-restore.md)
- [K6. An export succeeds without claims that only two lost disks held](bugs/K6-an-export-after-two-disks-are-lost.md) (superseded)
- [K63. Reads during a restore showed half of it](bugs/K63-reads-during-a-restore.md)
- [K7. A backdated claim can expire between two backups](bugs/K7-a-backdated-claim-misses-every-backup.md)
- [K74. The lab may pack with a restore's dictionary](bugs/K74-the-lab-packs-with-a-callers-dictionary.md)
- [110. An export that was cut short behind a proxy passed for whole](bugs/110-export-cut-short-behind-a-proxy.md)
- [111. The guide's `archive` emptied the backup, and exited with 0](bugs/111-archive-emptied-the-backup.md)
- [112. A collection overtook an export, which exited with 0](bugs/112-export-overtaken-by-expiry.md)
- [113. A restore that stalled lost first witnesses to expiry](bugs/113-stalled-restore-lost-witnesses.md)
- [114. A restore evicted the founder that took it](bugs/114-restore-ended-the-new-labs-keys.md)
- [115. After a restore, `enrol node --replace` was refused for good](bugs/115-replace-refused-after-a-restore.md)
- [151. A restore that was run again lost witnesses](bugs/151-restore-run-again.md)
- [179. An export after damage replaced the good backup](bugs/179-an-export-after-damage-replaced-the-good-one.md)
- [193. Once every disk was lost, an export emptied the backup](bugs/193-export-after-every-disk-is-lost.md)
- [198. After a whole restore, one claim that was dated ahead kept exports refused](bugs/198-a-claim-dated-ahead-locks-the-export.md)
- [199. A node that knew of no loss replaced the last backup by an empty one](bugs/199-unflushed-node-exports-nothing.md)
- [387. A restore revoked an agent in good standing](bugs/387-a-restore-revoked-an-agent-in-good-standing.md)
- [785. Once the horizon has passed a partial loss, an export replaces the backup](bugs/785-rolled-back-lab-replaces-a-backup.md)
- [801. A kill during a refill locked `export`](bugs/801-a-kill-in-a-refill-locked-the-export.md)
- [835. After every disk was lost, `export` could still replace the backup](bugs/835-export-after-total-loss-replaces-the-backup.md)
- [850. A healthy lab's backups stopped for good](bugs/850-healthy-lab-stops-its-backups.md)
- [851. A damaged backup was never replaced](bugs/851-damaged-backup-is-never-replaced.md)
- [852. One retry let new claims make up for lost ones](bugs/852-one-retry-clears-the-lost-count.md)
- [853. After an upgrade from 0.2.0, exports were refused until the next drop](bugs/853-upgraded-lab-refuses-its-first-export.md)
- [854. After `retain --all`, an empty lab replaced the backup](bugs/854-retain-all-lets-a-backup-go.md)
- [855. `covers` passed files that it had not understood](bugs/855-covers-passes-what-it-cannot-read.md)
- [856. A large lab's export had no `top_count`](bugs/856-top-count-missing-in-a-large-lab.md)
- [882. Hidden members stopped a restored lab's reads](bugs/882-hidden-members-stopped-a-restored-lab.md)
- [1004. Past 1.28 million records, an export could not be restored](bugs/1004-an-export-that-cannot-be-restored.md)
- [1580: A forget deletes the last sound snapshot](bugs/1580-a-forget-deletes-the-last-sound-snapshot.md)
- [3050. `restore --latest` takes the run that ended last](bugs/3050-latest-takes-the-run-that-ended-last.md)
- [3051. A repaired backup does not restore](bugs/3051-a-repaired-backup-does-not-restore.md)
- [3053. A restore makes a lab require zones that its nodes lack](bugs/3053-a-restore-is-silent-about-zones.md)
- [3058. One snapshot from the future ends all forgetting](bugs/3058-a-future-snapshot-ends-forgetting.md)
- [3200. A backup takes lost claims for expired](bugs/3200-a-backup-takes-lost-claims-for-expired.md)
- [3252. A restore pages bugs that were resolved](bugs/3252-a-restore-pages-resolved-bugs.md)
- [3400. A rekey ends the wait for a restore](bugs/3400-a-rekey-ends-the-wait-for-a-restore.md)
- [3401. An upgrade ends the wait for a restore](bugs/3401-an-upgrade-ends-the-wait-for-a-restore.md)
- [3402. A restore skips a damaged claim as held](bugs/3402-a-restore-skips-a-damaged-claim.md)
- [3403. A backup passes a loss while any node is down](bugs/3403-a-backup-passes-a-loss-while-a-node-is-down.md)
- [3404. A replaced founder founds the lab](bugs/3404-a-replaced-founder-founds-the-lab.md)
- [3406. A restore passes though its node was emptied midway](bugs/3406-a-restore-into-a-node-that-is-emptied.md)
- [3408. A backup passes though its node was emptied meanwhile](bugs/3408-a-backup-of-a-node-that-is-emptied.md)
- [3409. `covers` passes an export with a damaged claim](bugs/3409-covers-passes-a-damaged-export.md)
- [3452. An ephemeral node ends the wait for a restore](bugs/3452-an-ephemeral-node-ends-the-wait-for-a-restore.md)
- [3527. A restored lab drops what the lost one kept](bugs/3527-a-restored-lab-drops-what-the-lost-one-kept.md)
- [3528. A drop in the middle of a restore strands the rest](bugs/3528-a-drop-in-the-middle-of-a-restore-strands-the-rest.md)
- [3611. An agent's dictionaries make each backup kill the node](bugs/3611-an-agents-dictionaries-kill-the-node.md)
- [3612. One agent's restores take a gigabyte](bugs/3612-one-agents-restores-take-a-gigabyte.md)
- [3614. A backup's file of a wrong size crashes a restore](bugs/3614-a-file-of-a-wrong-size-crashes-a-restore.md)
- [3620. Any agent ended the wait for a restore](bugs/3620-any-agent-ends-the-wait-for-a-restore.md)
- [3700. An old copy ends the wait for a restore](bugs/3700-an-old-copy-ends-the-wait-for-a-restore.md)
- [3729. A harmless refill kept two snapshots for good](bugs/3729-a-refill-keeps-snapshots-for-good.md)
- [3730. A backup takes a rolled-back disk's claims for expired](bugs/3730-a-backup-of-a-rolled-back-disk.md)
- [4061. An unbroken majority excuses a lost sites claims](bugs/4061-an-unbroken-majority-excuses-a-lost-sites-claims.md)
- [4062. The last release's restore always fails on a new node](bugs/4062-the-last-releases-restore-always-fails-on-a-new-node.md)
- [4063. Backups and restores across two releases gave advice that could not work](bugs/4063-backups-across-two-releases.md)
- [4064. The last release's forget deletes a doubted snapshot](bugs/4064-the-last-releases-forget-deletes-a-doubted-snapshot.md)
- [4065. Only one run fails after a loss of old claims](bugs/4065-only-one-run-fails-after-a-loss-of-old-claims.md)
- [4067. Runs that overlap pile up](bugs/4067-overlapping-runs-pile-up.md)
- [4068. One stale run makes a false loss](bugs/4068-a-stale-run-makes-a-false-loss.md)
- [4070. An export replaces the last copy of a revocation](bugs/4070-a-lost-revocation-passes.md)
- [4072. A drop in the middle of a run tears the snapshot](bugs/4072-a-drop-tears-a-snapshot.md)
- [4073. Restore latest calls a doubting snapshot whole](bugs/4073-restore-latest-calls-a-doubting-snapshot-whole.md)
- [4150. An overtaken run repeats a snapshot from before it began](bugs/4150-a-run-repeats-an-older-snapshot.md)
- [4152. A broken pipe, or another restore, ends a hold too soon](bugs/4152-a-hold-ends-too-soon.md)
- [4153. Half of a restore is still served after some faults](bugs/4153-what-a-hold-does-not-cover.md)
- [4154. A split during a restore pages resolved bugs](bugs/4154-a-split-during-a-restore-pages-resolved-bugs.md)
- [4155. A second folder's runs fail with nothing lost](bugs/4155-a-second-folder-fails-for-good.md)
- [4156. After an upgrade every backup fails](bugs/4156-after-an-upgrade-every-backup-fails.md)
- [4157. A node that was cut off for a restore pages its history](bugs/4157-a-node-that-was-cut-off-for-a-restore-pages-its-history.md)
- [4158. A node of the last release serves half a restore](bugs/4158-a-node-of-the-last-release-serves-half-a-restore.md)
- [4159. A stalled restore stops all reads with no alert](bugs/4159-a-hold-shows-in-no-alert.md)
- [4160. A killed restore pages resolved bugs after 30 s](bugs/4160-a-killed-restore-pages-resolved-bugs-after-30-s.md)
- [4161. After a restore the other backup fails for good](bugs/4161-after-a-restore-the-other-backup-fails-for-good.md)
- [4162. One restore ends the hold of another](bugs/4162-one-restore-ends-the-hold-of-another.md)
- [4163. A torn snapshot of an old node still reopens a bug](bugs/4163-a-torn-snapshot-of-an-old-node-still-reopens-a-bug.md)
- [4219. An old image ends the wait for a restore](bugs/4219-an-old-image-ends-the-wait-for-a-restore.md)
- [4220. Beside old empty nodes an old copy ends the wait](bugs/4220-beside-old-empty-nodes-an-old-copy-ends-the-wait.md)
- [4271. A heal during a restore is taken for history](bugs/4271-a-heal-during-a-restore-is-taken-for-history.md)
- [4301. Unlived claims fill a restored lab's total](bugs/4301-unlived-claims-fill-a-restored-labs-total.md)
- [4320. A snapshot could take its records from another node](bugs/4320-records-from-another-opening.md)
- [4590. A rekeyed machine on an old image still ends a lost lab's wait for its restore](bugs/4590-a-rekeyed-old-image-ends-the-wait-for-a-restore.md)
- [4591. A killed restore that is run again without --dir exits 0 in silence, and the lab refuses reads for good](bugs/4591-a-restore-run-again-without-dir-leaves-the-lab-held.md)
- [4592. After --forget-older-than, running a killed restore again never ends its hold](bugs/4592-a-restore-run-again-after-a-forget-leaves-the-lab-held.md)
- [4593. A pager whose node was down during a restore misses live bugs that are dated within the restore's span](bugs/4593-a-node-that-was-down-for-a-restore-misses-live-pages.md)
- [4594. A finished restore's hold comes back from a repaired machine after going back a release, and stops all reads](bugs/4594-a-finished-restores-hold-comes-back-after-going-back.md)
- [4595. After any restore, each new ephemeral machine puts off the whole lab's expiry](bugs/4595-after-any-restore-each-new-machine-puts-off-expiry.md)
- [4653. A backup during a split ends the wait for claims that it lacks](bugs/4653-a-backup-during-a-split-ends-the-wait.md)
- [4710. A second run after a forget serves half a restore](bugs/4710-a-rerun-after-a-forget-serves-half-a-restore.md)
- [4711. A folder that moves on never ends its hold](bugs/4711-a-folder-that-moves-on-never-ends-its-hold.md)
- [4712. Another folder, or a restore, ends the wait for a backup](bugs/4712-another-folder-ends-the-wait-for-a-backup.md)
- [4750. A rerun from an older copy ends a restore's hold](bugs/4750-an-older-copy-of-the-folder-ends-a-restores-hold.md)
- [4753. A rerun with `--latest` leaves the hold of a folder of one snapshot](bugs/4753-latest-does-not-end-the-hold-of-a-one-snapshot-folder.md)
- [5110. A backup under fast clocks stops expiry](bugs/5110-a-backup-under-a-fast-clock-stops-expiry.md)
- [5111. After a restore, a backdated claim misses the next backup](bugs/5111-after-a-restore-a-backdated-claim-misses-the-next-backup.md)
- [5112. After a restore, an export misses a lost backdated claim](bugs/5112-after-a-restore-an-export-misses-a-lost-backdated-claim.md)
- [5113. A node that was cut off for a restore misses a backdated bug](bugs/5113-a-cut-off-node-misses-a-backdated-bug.md)
- [5131. After a restore, backdated claims miss the backup](bugs/5131-after-a-restore-backdated-claims-miss-the-backup.md)
- [5132. An export misses a lost claim that was called stored](bugs/5132-an-export-misses-a-lost-stored-claim.md)
- [5170. A failed backup ends a restore's wait](bugs/5170-a-failed-backup-ends-a-restores-wait.md)
- [5530. `restore --abandon` leaves a lost lab without reads](bugs/5530-abandon-leaves-a-lost-lab-without-reads.md)
- [5532. Exports fail after a restore through a node of de97a1f](bugs/5532-exports-fail-after-a-restore-through-an-old-node.md)
- [5533. Going back a release and forward again makes backups fail](bugs/5533-going-back-and-forward-makes-backups-fail.md)
- [5931. A retry after a refill hides a lost claim from exports](bugs/5931-a-retry-after-a-refill-moves-the-note-back.md)
- [6020. A claim that was given up stops exports again](bugs/6020-a-claim-that-was-given-up-stops-exports-again.md)
- [6022. A restart forgets all but eight missing claims](bugs/6022-a-restart-forgets-all-but-eight-missing-claims.md)
- [6023. A power cut takes the list of stored claims](bugs/6023-a-power-cut-takes-the-list-of-stored-claims.md)
- [6024. Exports fail if the upgraded node was down for a restore](bugs/6024-exports-fail-if-the-upgraded-node-was-down-for-the-restore.md)
- [6052. The noted claim that was given up stops exports](bugs/6052-the-noted-claim-that-was-given-up-stops-exports.md)
- [6054. A restart just after a restore forgets a missing claim](bugs/6054-a-restart-just-after-a-restore-forgets-a-missing-claim.md)
- [A stripped proof passes plain `verify` (the rest of 8551)](bugs/8551-a-stripped-proof-passes-plain-verify.md)
- [11200 and 11216. One flipped bit ends every salvage](bugs/11200-one-flipped-bit-ends-every-salvage.md)

### Clocks

- [3258b. Two fast clocks of five drop young claims in a split](bugs/3258b-two-fast-clocks-of-five-drop-young-claims-in-a-split.md)
- [K15. A wrong clock that nobody outvotes](bugs/K15-a-wrong-clock-that-nobody-outvotes.md)
- [140. A clock that was fast for seconds expired young claims](bugs/140-fast-clock-lone-node.md)
- [141. One host's fast clock outvoted the lab](bugs/141-fast-clock-shared-host.md)
- [142. A full node that was cut off dropped by its fast clock](bugs/142-fast-clock-full-disk.md)
- [306: A slewed clock hid a delayed link](bugs/306-slew-hides-a-delay.md)
- [324. On a machine with a wrong clock, a late retry was a second claim](bugs/324-retry-on-a-wrong-clock.md)
- [325. An agent's claims do not follow its own pending ones](bugs/325-own-pending-claims-were-not-followed.md)
- [329. Three faults in the fixes for retries](bugs/329-faults-in-the-fixes-for-retries.md)
- [333. One claim from a fast clock tainted a healthy agent's](bugs/333-a-claim-from-next-year.md)
- [340. A slow clock hid a witness](bugs/340-slow-clock-hid-a-witness.md)
- [491. A crash from a pipe was dated before its fix](bugs/491-piped-crash-dated-before-its-fix.md)
- [552: A slew of one second refused most publishes](bugs/552-slew-refuses-publishes.md)
- [721. A mistyped parent dated the rest of its batch in the far future](bugs/721-mistyped-parent-in-a-batch.md)
- [731. In a refill, a late retry from a fast clock makes a second claim](bugs/731-late-retry-from-a-fast-clock.md)
- [741. What came through a pipe was dated when the pipe closed](bugs/741-piped-lines-dated-at-the-close.md)
- [842. A piped crash is lost to a retraction that was dated ahead](bugs/842-piped-crash-lost-to-a-retraction-dated-ahead.md)
- [3060. A new runner dates its first claim by its image](bugs/3060-a-new-runner-dates-its-first-claim-by-its-image.md)
- [3257. A void skips what is dated just before it](bugs/3257-a-void-skips-what-is-dated-just-before-it.md)
- [3258. Two fast clocks of five misdate a right node in a split](bugs/3258-two-fast-clocks-of-five-misdate-a-right-node-in-a-split.md)
- [3261. A fast node misdates claims as it restarts](bugs/3261-a-fast-node-misdates-claims-as-it-restarts.md)
- [3266. A lone host that stays fast drops young claims](bugs/3266-a-lone-host-that-stays-fast-drops-young-claims.md)
- [3267. Clocks that step back hide a regression](bugs/3267-K11-clocks-that-step-back-hide-a-regression.md)
- [3507. A boot with fast clocks drops young claims](bugs/3507-a-boot-with-fast-clocks-drops-young-claims.md)
- [3508. A slow clock at boot dates 201s that expire at once](bugs/3508-a-slow-clock-at-boot-dates-201s-that-expire-at-once.md)
- [3554. A slow reply backdates claims](bugs/3554-a-slow-reply-backdates-claims.md)
- [4001. A new disk ends the hold on a slow clock's 201s](bugs/4001-a-new-disk-ends-the-hold-on-a-slow-clocks-201s.md)
- [4002. Of two slow clocks one hold is forgotten](bugs/4002-of-two-slow-clocks-one-hold-is-forgotten.md)
- [4003. A slow node that boots twice loses its claim](bugs/4003-a-slow-node-that-boots-twice-loses-its-claim.md)
- [4004. One slow claim stops all expiry](bugs/4004-one-slow-claim-stops-all-expiry.md)
- [4007. A host that boots slow each day stops expiry](bugs/4007-a-host-that-boots-slow-each-day-stops-expiry.md)
- [4012. Two slow clocks of five lose a majority's 201s](bugs/4012-two-slow-clocks-of-five-lose-a-majoritys-201s.md)
- [4033. A refill on a fast clock refuses retractions](bugs/4033-a-refill-on-a-fast-clock-refuses-retractions.md)
- [4036. Dead machines' clocks outvote the running ones](bugs/4036-dead-machines-clocks-outvote-the-running-ones.md)
- [4069. A forget believes a slow clock over the lab's](bugs/4069-a-forget-believes-a-slow-clock.md)
- [4183. A replaced host with a slow clock loses its 201s](bugs/4183-a-replaced-host-with-a-slow-clock-loses-its-201s.md)
- [4184. An old --now vouches for a later slow clock](bugs/4184-an-old-now-vouches-for-a-later-slow-clock.md)
- [4185. A restart makes nodes differ on whether a step has stood](bugs/4185-a-restart-makes-nodes-differ-on-whether-a-step-has-stood.md)
- [4189. One restart lets dead clocks vote again](bugs/4189-one-restart-lets-dead-clocks-vote-again.md)
- [4193. Restarts keep a right clock refused](bugs/4193-restarts-keep-a-right-clock-refused.md)
- [4300. A clock that stood still dates claims that expire early](bugs/4300-a-clock-that-stood-still-dates-claims-that-expire-early.md)
- [4321. A fast clock forgets the whole history](bugs/4321-a-fast-clock-forgets-everything.md)
- [4652. A slow majority forgets its dates](bugs/4652-a-slow-majority-forgets-its-dates.md)
- [4670. A copy is dated before its moved original](bugs/4670-a-copy-is-dated-before-its-moved-original.md)
- [4677. Moved dates ratchet minutes ahead](bugs/4677-moved-dates-ratchet-ahead.md)
- [5092. A slow clock reopened a bug for old code](bugs/5092-a-slow-clock-reopens-a-bug-for-old-code.md)
- [5098. A line with an early built_at was refused for good](bugs/5098-a-line-with-an-early-built-at-is-refused-for-good.md)
- [5150. A date just before an ongoing void escapes it](bugs/5150-a-date-just-before-an-ongoing-void-escapes-it.md)
- [5901. A refused line at the end of a round was dated anew](bugs/5901-a-refused-line-at-the-end-of-a-round-was-dated-anew.md)
- [5990. A refused first round was dated anew](bugs/5990-a-refused-first-round-was-dated-anew.md)

### Counting

- [3352b. A resolve dated by its fix hides that fix](bugs/3352b-a-resolve-dated-by-its-fix-hides-that-fix.md)
- [K13. A lab that is not finalized keeps old counts](bugs/K13-a-lab-that-is-not-finalized-keeps-old-counts.md)
- [K71. A void leaves a run to a copy](bugs/K71-a-void-leaves-a-run-to-a-copy.md)
- [320. A retry of a claim whose time was moved was a new claim](bugs/320-retry-of-a-moved-claim.md)
- [321. A delayed first attempt stood after its retry was retracted](bugs/321-late-attempt-undoes-a-retraction.md)
- [322. A retry of a pending claim made a second one](bugs/322-retry-of-a-pending-claim.md)
- [323. Repeating a retraction with the advised `--at` withdrew nothing](bugs/323-the-advised-at.md)
- [326. After a refill, a retry of a resolve was a second resolve](bugs/326-retry-of-a-resolve-after-a-refill.md)
- [327. Withholding a resolve hid its finding's statement](bugs/327-withholding-a-resolve.md)
- [330. Conclusions miscounted](bugs/330-conclusions.md)
- [331. A copy with an equal `at` raised half of the findings](bugs/331-copy-with-an-equal-time.md)
- [332. A backdated copy of one of two runs adds to the count](bugs/332-backdated-copy.md) (superseded)
- [334. What a revoked key signed raised `cited` and lowered `own_evidence`](bugs/334-revoked-claims-moved-numbers.md)
- [335. One moved agent made `nodes` 2](bugs/335-moved-agent-raised-nodes.md)
- [336: `cve-` after a curly quote kept its lower case](bugs/336-cve-after-a-curly-quote.md)
- [341. A second witness split the count](bugs/341-second-witness-split-the-count.md)
- [353. Nodes with one digest named different witnesses](bugs/353-witnesses-differed.md)
- [354. Withholding a witness removed the warning of shared evidence](bugs/354-withholding-hid-shared-evidence.md)
- [383. `uncounted` left out borrowed derivations](bugs/383-borrowed-left-out-of-uncounted.md)
- [389. The upgrade split a finding whose subject has `cve-` after a wide mark](bugs/389-upgrade-splits-a-respelt-subject.md)
- [720. A pending retraction that is over 10 minutes ahead withdraws a later observation](bugs/720-pending-retraction-far-ahead.md)
- [863. A retry of a tied run during a refill makes a second claim](bugs/863-dated-retry-during-a-refill.md)
- [866. A retry of a dated resolve during a refill closed a finding again](bugs/866-dated-resolve-during-a-refill.md)
- [883. A retried batch made a second resolve](bugs/883-a-retried-batch-made-a-second-resolve.md)
- [1006, 1007: a conclusion and what it rests on](bugs/1006-verdicts-and-their-grounds.md)
- [1008. A retraction whose parent was unknown was out of order](bugs/1008-retraction-of-an-unknown-parent.md)
- [1320. A void took honest claims of the same date](bugs/1320-a-void-took-honest-claims-of-the-same-date.md)
- [3011. A joined bug's regression was missing from `next` and `explain`](bugs/3011-joined-regression-is-not-offered.md)
- [3012. A copy with an older `--built-at` closes a regression](bugs/3012-a-copy-with-an-older-built-at-closes-a-regression.md)
- [3013. A proof cannot be read before it is sent](bugs/3013-a-proof-cannot-be-read-before-it-is-sent.md)
- [3202. `next` did not offer a joined bug whose other witness fell with its root](bugs/3202-next-misses-a-fallen-conclusions-group.md)
- [3253. A lost 202 that is sent again undoes its retraction](bugs/3253-a-lost-202-that-is-sent-again-undoes-its-retraction.md)
- [3265. A resolve from a fast clock hides a regression](bugs/3265-1002-a-resolve-from-a-fast-clock-hides-a-regression.md)
- [3350. One job counts twice through conclusions](bugs/3350-one-job-counts-twice-through-conclusions.md)
- [3351. A conclusion outlives its retracted parent](bugs/3351-a-conclusion-outlives-its-retracted-parent.md)
- [3352. `--built-at` hides a fix that did not work](bugs/3352-built-at-hides-a-fix-that-did-not-work.md)
- [3353. A conclusion from an old log reopens a fixed bug](bugs/3353-a-conclusion-from-an-old-log-reopens-a-fixed-bug.md)
- [3356. A moved agent's claims are listed child first](bugs/3356-a-moved-agents-claims-are-listed-child-first.md)
- [3359. A run's own reporter is called its copier](bugs/3359-a-runs-own-reporter-is-called-its-copier.md)
- [3570. A local claim sent again with its `at` is a second](bugs/3570-a-local-claim-sent-again-with-its-at-is-a-second.md)
- [3606. A stranger's proof took gigabytes to refuse](bugs/3606-a-strangers-proof-takes-gigabytes.md)
- [3654. Explain counts a method that it does not list](bugs/3654-explain-counts-a-method-that-it-does-not-list.md)
- [3743. A conclusion stands on a parent that has fallen](bugs/3743-a-conclusion-stands-on-a-parent-that-has-fallen.md)
- [4008. A returning node's old relay reopens a fixed bug](bugs/4008-a-returning-nodes-old-relay-reopens-a-fixed-bug.md)
- [4037. After an image a retry undoes its retraction](bugs/4037-after-an-image-a-retry-undoes-its-retraction.md)
- [4191. A void of three resolves reopens a fixed bug](bugs/4191-a-void-of-three-resolves-reopens-a-fixed-bug.md)
- [4672. The retry of a moved observation is a second claim after an unlink](bugs/4672-a-moved-retry-after-an-unlink.md)
- [4678. A dated resolve is swallowed after its retraction](bugs/4678-a-dated-resolve-is-swallowed-after-its-retraction.md)
- [5001. A keyed observation got 201, and was not stored](bugs/5001-a-keyed-observation-gets-201-and-is-not-stored.md)
- [5032. A conclusion's numbers changed under one version](bugs/5032-a-conclusions-numbers-change-under-one-version.md)
- [5034. Each conclusion from a hot crash read it whole](bugs/5034-each-conclusion-from-a-hot-crash-reads-it-whole.md)
- [5095. A retry undid a retraction once a group had parted](bugs/5095-a-retry-undoes-a-retraction-once-a-group-has-parted.md)
- [5097. A fast resolve hides a conclusion](bugs/5097-a-fast-resolve-hides-a-conclusion.md)
- [5151. A batch's moved resolve hides its later regression](bugs/5151-a-batchs-moved-resolve-hides-its-later-regression.md)
- [5500. A retraction of another agent's claim got 201](bugs/5500-a-retraction-of-anothers-claim-gets-201.md)
- [5935. A batch's moves in one finding kept another open](bugs/5935-one-findings-moves-kept-another-open.md)
- [5965. On a refilling node, a fast resolve hid a sighting](bugs/5965-a-refilling-node-let-a-fast-resolve-hide-a-sighting.md)
- [Resolves and voids across an upgrade, and equal dates](bugs/8650-resolves-across-an-upgrade-and-equal-dates.md)
- [8700 to 8704. What a test of folded findings found](bugs/8700-what-a-test-of-folded-findings-found.md)
- [Two attempts of a resolve made two claims](bugs/9500-two-attempts-of-a-resolve-made-two-claims.md)
- [A resolve lists a sighting from after its fix (10920)](bugs/10920-a-resolve-lists-a-sighting-from-after-its-fix.md)
- [A pending resolve that is retried across `finalize` is two resolves (11202, 10500)](bugs/11202-a-pending-resolve-retried-across-finalize.md)
- [11213. Each root loaded its whole group](bugs/11213-each-root-loaded-its-whole-group.md)
- [A pending resolve does not close even its parent (11302)](bugs/11302-a-pending-resolve-closes-nothing.md)
- [11307. Each claim of a large finding read all its resolves](bugs/11307-each-claim-of-a-large-finding-read-its-resolves.md)
- [A resolve in a batch closes the wrong sightings (11311, 11312, and the rest of 9500)](bugs/11311-a-resolve-in-a-batch-closes-the-wrong-sightings.md)
- [11705. `compare` calls a log independent of its own copy](bugs/11705-compare-calls-a-log-independent-of-its-copy.md)
- [11850. Conclusions cost the square of their roots](bugs/11850-conclusions-cost-the-square-of-their-roots.md)
- [12200, 12201, 12202, 12204 and 13302: `void` exited 0 and left claims](bugs/12200-void-exited-0-and-left-claims.md)

### Expiry

- [3255b. A drop raises methods and pages](bugs/3255b-a-drop-raises-methods-and-pages.md)
- [3309b. A stray of the last release's drop comes back](bugs/3309b-a-stray-of-the-last-releases-drop-comes-back.md)
- [K1. A node drops its agents' claims before a peer has had them](bugs/K1-a-node-drops-its-agents-claims-before-a-peer-has-had-them.md)
- [K12. A copy of an expired report counts](bugs/K12-a-copy-of-an-expired-report-counts.md) (superseded)
- [K27. A full node of 0.3.0 stops an upgraded node's reads](bugs/K27-a-full-node-of-0-3-0-stops-an-upgraded-nodes-reads.md)
- [K5. A side that is cut off drops by a policy that was loosened](bugs/K5-a-side-that-is-cut-off-drops-by-a-policy-that-was-loosened.md)
- [001: A full store that had collected stayed full](bugs/001-full-store-never-shrinks-its-index.md)
- [004. Expired claims came back through nodes that were behind](bugs/004-expired-claims-come-back.md)
- [108. Under a policy, `drain` lost an old pending claim](bugs/108-old-pending-claim-lost-in-a-drain.md)
- [143. A second `retain` reset the first one's flags](bugs/143-second-retain-reset-the-first.md)
- [144. A typo in `retain` deleted for good](bugs/144-a-typo-in-retain.md)
- [146: An orphan that came just before a drop lost its parent](bugs/146-orphan-before-a-drop.md)
- [147. A claim that got 202 was dropped, if the pool already had it as a copy](bugs/147-copy-published-again.md)
- [150. The upgrade deleted what a loosened policy keeps](bugs/150-upgrade-pinned-a-loosened-horizon.md)
- [152. Two witnesses expired without the grace](bugs/152-grace-overlapped-at-least.md)
- [153. A node that came back dropped the parent that a peer waited for](bugs/153-returning-node-dropped-an-awaited-parent.md)
- [154. A publish that met a drop was pending for ever](bugs/154-publish-during-a-drop.md)
- [158. A node that had heard of no drop took a claim on an expired parent](bugs/158-cut-off-node-takes-a-claim-on-an-expired-parent.md)
- [166. An old claim that comes while the lab marks can go, and return](bugs/166-a-late-old-claim-goes-and-returns.md)
- [178. One full node ended the whole lab's grace](bugs/178-one-full-node-ended-the-labs-grace.md)
- [186. A `retain` that had missed a `retain --all` reset `--at-least`](bugs/186-missed-end-of-a-policy.md)
- [187. Undoing a forced drop filled the other disks, which then deleted the rest](bugs/187-an-undo-filled-the-disk.md)
- [188. A drop's own write filled a nearly full disk, and that ended the grace](bugs/188-a-drop-fills-a-tight-disk.md)
- [189. Past 1,024 awaited parents, expired claims came back](bugs/189-joined-spans-brought-claims-back.md)
- [328. After a policy was loosened, a retry undid a retraction](bugs/328-retry-after-a-looser-policy.md)
- [342. After a drop, a void let a copy of a run count](bugs/342-void-let-a-copy-count.md)
- [343. A refilled node had no horizon](bugs/343-refilled-node-had-no-horizon.md)
- [535: Frequent imports put off collection for ever](bugs/535-imports-put-off-expiry.md)
- [536. With `compress`, a policy did not free a full disk](bugs/536-compressed-full-disk.md)
- [605: A report needed twice the stated memory](bugs/605-memory-of-a-report.md)
- [780. A node that waited to undo a drop answered without the hidden claims](bugs/780-a-node-that-waited-to-undo-answered.md)
- [790. A retraction between two nodes' markings brings a claim back](bugs/790-retraction-between-markings.md)
- [800. A finding that reached `--keep-count` by a retraction elsewhere was deleted](bugs/800-a-retraction-elsewhere-did-not-pin.md)
- [831. A drain left behind the claims that a drop could still undo](bugs/831-a-drain-skipped-what-could-be-undone.md)
- [870. A longer grace, or a restart, deleted what tight followers kept for an undo](bugs/870-a-longer-grace-deleted-the-undo.md)
- [871. Claims filled a disk within the grace, and it was not freed after 30 s](bugs/871-claims-filled-a-disk-that-was-never-freed.md)
- [872. A right policy takes nearly full followers out of service for the grace](bugs/872-a-right-policy-stops-a-tight-lab.md)
- [880. A drain was refused for good after a drop that took nothing](bugs/880-a-drain-was-refused-after-an-empty-drop.md)
- [881. A drain that a drop overtook left the undo's claims behind](bugs/881-a-drop-overtook-a-drain.md)
- [903. After a restart, a drain is refused for a drop that took nothing](bugs/903-a-restart-refuses-a-drain-for-an-empty-drop.md)
- [904. A longer grace did not hold on a node that was not ready](bugs/904-a-longer-grace-was-lost-on-an-unready-node.md)
- [905. After a longer grace, a policy as tight as the first frees no disk](bugs/905-a-tight-policy-frees-nothing-after-a-longer-grace.md)
- [906. The first grace again did not end a lengthened wait](bugs/906-the-first-grace-again-ended-no-wait.md)
- [908. A late drop's wait was lengthened by the wrong amount](bugs/908-a-late-drop-was-timed-by-the-wrong-grace.md)
- [911. After a split, an expired claim stayed pending for good](bugs/911-an-expired-claim-was-pending-for-good.md)
- [912. An adopted copy brought expired claims back](bugs/912-an-adopted-copy-brought-expired-claims-back.md)
- [1341. Damage leaves an expired claim pending for good](bugs/1341-damage-leaves-an-expired-claim-pending.md)
- [1520. A kill during a drop, and then an upgrade, was taken for a loss](bugs/1520-a-kill-during-a-drop-taken-for-a-loss.md)
- [1521. A drop grew a compressed log](bugs/1521-a-drop-grew-a-compressed-log.md)
- [1522. Expired text stays in a dictionary](bugs/1522-expired-text-stays-in-a-dictionary.md)
- [1541. The index outgrows a total when drops come fast](bugs/1541-the-index-outgrows-a-total.md)
- [1770: A store released copies before it knew the policy](bugs/1770-a-store-released-copies-before-it-knew-the-policy.md)
- [1960. Claims that come back move the far horizon](bugs/1960-returned-claims-move-the-far-horizon.md)
- [3061. A new runner's 201 expires within seconds](bugs/3061-a-new-runners-201-expires-within-seconds.md)
- [3101. After a heal one side stays a cut behind](bugs/3101-after-a-heal-one-side-stays-a-cut-behind.md)
- [3103. A failed open undid a drop](bugs/3103-a-failed-open-undid-a-drop.md)
- [3201. A drop joins an oversized group](bugs/3201-a-drop-joins-an-oversized-group.md)
- [3255. A drop makes a link hold and raises a joined count](bugs/3255-a-drop-makes-a-link-hold-and-raises-a-joined-count.md)
- [3304. One flipped bit undid a drop on every node](bugs/3304-a-flipped-bit-undid-a-drop.md)
- [3305. A restart undid the drop that freed a full disk](bugs/3305-a-restart-undid-a-drop-on-a-full-disk.md)
- [3307. A kill during a drop on a full disk was taken for a loss](bugs/3307-a-kill-in-a-drop-on-a-full-disk.md)
- [3309. After damage, a later rebuild undid a drop](bugs/3309-a-rebuild-after-damage-undid-a-drop.md)
- [3357. A drop gives a copier evidence of its own](bugs/3357-a-drop-gives-a-copier-evidence-of-its-own.md)
- [3364. A joined or ranked list went wrong across a total's drop](bugs/3364-joined-list-across-a-totals-drop.md)
- [3410. A policy that was taken back excuses a loss](bugs/3410-a-policy-taken-back-excuses-a-loss.md)
- [3500. A looser policy forgets what has expired](bugs/3500-a-looser-policy-forgets-what-has-expired.md)
- [3501. A total drops confirmed findings with room to spare](bugs/3501-a-total-drops-confirmed-findings-with-room-to-spare.md)
- [3502. An outage reopens a fixed bug whose resolve expired](bugs/3502-an-outage-reopens-a-fixed-bug-whose-resolve-expired.md)
- [3503. Under a total withdrawing a second resolve reopens a bug](bugs/3503-under-a-total-withdrawing-a-second-resolve-reopens-a-bug.md)
- [3504. A pending claim's last copy is shed though its joined bug stays](bugs/3504-a-pending-claims-last-copy-is-shed-though-its-joined-bug-stays.md)
- [3506. Signing the same policy again stops expiry](bugs/3506-signing-the-same-policy-again-stops-expiry.md)
- [3509. After a restart a full disk stops expiry](bugs/3509-after-a-restart-a-full-disk-stops-expiry.md)
- [3510. One full disk ends the wait for an absent node](bugs/3510-one-full-disk-ends-the-wait-for-an-absent-node.md)
- [3511. The longest grace is no grace](bugs/3511-the-longest-grace-is-no-grace.md)
- [3520. A returning node drops its claims unshared](bugs/3520-a-returning-node-drops-its-claims-unshared.md)
- [3521. Both halves of a lab drop their witness](bugs/3521-both-halves-of-a-lab-drop-their-witness.md)
- [3522. A mistake that is taken back in a split still drops](bugs/3522-a-mistake-that-is-taken-back-in-a-split-still-drops.md)
- [3523. Half a lab takes a claim on an expired parent](bugs/3523-half-a-lab-takes-a-claim-on-an-expired-parent.md)
- [3524. A holder that slept says pending for good](bugs/3524-a-holder-that-slept-says-pending-for-good.md)
- [3525. An absent node's pending claim loses its parent](bugs/3525-an-absent-nodes-pending-claim-loses-its-parent.md)
- [3526. A large voided import counts again](bugs/3526-479-a-large-voided-import-counts-again.md) (superseded)
- [3725. A slow node's claim expires once that node has left](bugs/3725-a-slow-nodes-claim-expires-once-that-node-has-left.md)
- [4005. A rolling upgrade stops expiry](bugs/4005-a-rolling-upgrade-stops-expiry.md)
- [4006. A mistake that was taken back calls live claims expired](bugs/4006-a-mistake-that-was-taken-back-calls-live-claims-expired.md)
- [4009. A node that is away at a finalize undoes a drop](bugs/4009-a-node-that-is-away-at-a-finalize-undoes-a-drop.md)
- [4010. A stale copy brings a fixed bug back for good](bugs/4010-a-stale-copy-brings-a-fixed-bug-back-for-good.md)
- [4011. A looser policy succeeds though no peer has it](bugs/4011-a-looser-policy-succeeds-though-no-peer-has-it.md)
- [4013. A total's dry run hides the findings that go](bugs/4013-a-totals-dry-run-hides-the-findings-that-go.md)
- [4014. With half a lab down expiry stops in silence](bugs/4014-with-half-a-lab-down-expiry-stops-in-silence.md)
- [4015. A full node stays full after nine tenths have expired](bugs/4015-a-full-node-stays-full-after-nine-tenths-have-expired.md)
- [4122. Salvaged conclusions expired in the pool](bugs/4122-salvaged-conclusions-expired-in-the-pool.md)
- [4123. Dropped claims were salvaged again](bugs/4123-dropped-claims-were-salvaged-again.md)
- [4124. After going back a release, a stale copy undid a drop](bugs/4124-a-stale-copy-undid-a-drop.md)
- [4125. An upgrade with a damaged list of drops never started](bugs/4125-an-upgrade-with-a-damaged-list-never-started.md)
- [4180. An oversized group's links outlast any total](bugs/4180-an-oversized-groups-links-outlast-any-total.md)
- [4181. A correction through a cut-off node passes for tighter](bugs/4181-a-correction-through-a-cut-off-node-passes-for-tighter.md)
- [4182. A correction with --now skips the check for a majority](bugs/4182-a-correction-with-now-skips-the-check-for-a-majority.md)
- [4186. A restart between a total's rounds leaves a disk full](bugs/4186-a-restart-between-a-totals-rounds-leaves-a-disk-full.md)
- [4187. With no grace --now frees nothing](bugs/4187-with-no-grace-now-frees-nothing.md)
- [4188. Backups and restarts stop expiry](bugs/4188-backups-and-restarts-stop-expiry.md)
- [4190. Under a total a returning node reopens a fixed bug](bugs/4190-under-a-total-a-returning-node-reopens-a-fixed-bug.md)
- [4192. An upgrade before the first cut stops expiry](bugs/4192-an-upgrade-before-the-first-cut-stops-expiry.md)
- [4194. A slow peer makes a node forget what expired](bugs/4194-a-slow-peer-makes-a-node-forget-what-expired.md)
- [4270. Any drop gave up an unread part of the pool](bugs/4270-a-drop-gave-up-an-unread-pool.md)
- [4272. A correction with `--now` stays on a cut-off node](bugs/4272-a-correction-with-now-stays-on-one-node.md)
- [4273. An upgrade of a quiet lab delays expiry](bugs/4273-an-upgrade-of-a-quiet-lab-delays-expiry.md)
- [4360. A search for left-out records undid a drop](bugs/4360-a-search-for-left-out-records-undid-a-drop.md)
- [4500. Nothing expires after `--assume-ready`](bugs/4500-nothing-expires-after-assume-ready.md)
- [4530. A passing read error makes expired claims pending](bugs/4530-a-passing-read-error-makes-expired-claims-pending.md)
- [4531. A drop of a backlog gives up young claims](bugs/4531-a-drop-of-a-backlog-gives-up-young-claims.md)
- [4613. An imported block brings its expired parent back](bugs/4613-an-imported-block-brings-its-expired-parent-back.md)
- [4614. A stale copy spreads while its node is dead](bugs/4614-a-stale-copy-spreads.md)
- [4615. A stale imported block spreads](bugs/4615-a-stale-imported-block-spreads.md)
- [4650. Fixed bugs push out open ones](bugs/4650-fixed-bugs-push-out-open-ones.md)
- [4651. A spell brings expired claims back](bugs/4651-a-spell-brings-expired-claims-back.md)
- [4654. A drop makes a regression read as resolved](bugs/4654-a-drop-makes-a-regression-resolved.md)
- [4655. A drop makes a witness look like a copier](bugs/4655-a-drop-makes-a-witness-look-like-a-copier.md)
- [4656. Going back a release brings dropped claims back](bugs/4656-a-second-upgrade-brings-dropped-claims-back.md)
- [5134. A node that was down brings an expired flood back](bugs/5134-a-node-that-was-down-brings-an-expired-flood-back.md)
- [5152. A full node stays full if its commit does not fit](bugs/5152-a-full-node-stays-full-if-its-commit-does-not-fit.md)
- [5340. A lone node that is backed up, and keeps crashing, expires nothing](bugs/5340-a-lone-node-that-crashes-expires-nothing.md)
- [5932. A node that refills after a drop keeps expired text](bugs/5932-a-refilled-node-keeps-expired-text.md)
- [5964. A kill undoes a drop that readers have seen](bugs/5964-a-kill-undoes-a-drop-that-readers-have-seen.md)
- [5991. A total takes a claim that stopped an import](bugs/5991-a-total-takes-the-claim-that-stops-an-import.md) (superseded)
- [6021. Expired claims pass for lost after a wipe](bugs/6021-expired-claims-pass-for-lost-after-a-wipe.md)
- [6053. The noted claim that expired passes for lost](bugs/6053-the-noted-claim-that-expired-passes-for-lost.md)
- [9510, 9700b, 11308, 11314 and 11315. A cut thinned a kept finding's sightings](bugs/9510-9700b-11308-11314-11315-a-cut-thinned-sightings.md)
- [9700. A cut hid a regression](bugs/9700-a-cut-hid-a-regression.md)
- [9802. A keeper showed an expired claim as pending](bugs/9802-a-keeper-showed-an-expired-claim-as-pending.md)
- [10200. A cut counted a large finding without its conclusions](bugs/10200-a-cut-counted-a-large-finding-without-its-conclusions.md)
- [11104. A passed claim from a slow site expired seconds after its 201](bugs/11104-a-passed-claim-expired-young.md)
- [11300 and 12401. An oversized group lost its links](bugs/11300-12401-an-oversized-group-lost-its-links.md)
- [11301 and 11303. A cut chose the givers of evidence unlike reads](bugs/11301-11303-a-cut-chose-givers-unlike-reads.md)
- [11304, 10301 and 11305. A version counted claims that had been dropped](bugs/11304-10301-11305-a-version-counted-dropped-claims.md)
- [11306 and 11313. A keeper discarded the last copy of a conclusion](bugs/11306-11313-a-keeper-discarded-the-last-copy-of-a-conclusion.md)
- [11309. A list by count went on across a total's drop](bugs/11309-a-list-by-count-went-on-across-a-drop.md)
- [A fix older than the horizon cannot resolve its bug (11410, 13201)](bugs/11410-a-fix-older-than-the-horizon.md)
- [A cut did not wait for the claims of nodes that had just returned](bugs/12000-a-cut-did-not-wait-for-those-who-had-returned.md)
- [The `retain` of 0.5.0 ends the kept verdict (12205)](bugs/12205-an-older-retain-ends-the-kept-verdict.md)
- [12206 and 13352. Salvage reopened a bug that had been fixed and had expired](bugs/12206-salvage-reopened-an-expired-bug.md)
- [12211: a small side's 201s missed every backup](bugs/12211-a-small-sides-201s-missed-every-backup.md)
- [12400 and 10300. A link that was retracted after the marking lost a confirmed bug](bugs/12400-10300-a-link-that-was-retracted-after-the-marking.md)
- [12402. A drop gave a witness's evidence to one who had repeated it](bugs/12402-a-drop-gave-a-witnesss-evidence-to-another.md)
- [A resolve's span under a total hid regressions (13200)](bugs/13200-a-span-under-a-total-hid-regressions.md)
- [13250, 13251 and 13252. A finding that stayed kept too much](bugs/13250-13251-13252-a-finding-kept-too-much.md)
- [13254. A cut judged a group again for each link that does not hold](bugs/13254-a-cut-judged-a-group-again-for-each-link.md)
- [13350. Repeats of several findings filled a total](bugs/13350-repeats-of-several-findings-filled-a-total.md)

### Importing

- [K14. The copy of a report with a malformed address counted again](bugs/K14-a-report-with-a-malformed-address-counts-again.md)
- [230: A password in `--project` went into every subject](bugs/230-password-in-the-project.md)
- [233: A secret in quotes, or in a snippet, was published](bugs/233-quoted-or-shown-secret.md)
- [234: What a program printed before UBSan's line became part of the subject](bugs/234-output-runs-into-ubsans-line.md) (superseded)
- [235: A UBSan report took any later stack in the log](bugs/235-ubsan-takes-a-later-stack.md)
- [236: A program's own log line was published as a fault](bugs/236-own-log-line-taken-for-a-fault.md)
- [240: A Go program's log line published its secret](bugs/240-go-log-line-publishes-its-secret.md)
- [250: Output after Rust's full backtrace was published as frames](bugs/250-output-after-a-stack.md)
- [422. A failed import said `published: 0`, with 2,000 stored](bugs/422-failed-import-says-0.md)
- [430: One SARIF file with a run for each build counted 2 or 3](bugs/430-one-report-with-several-runs.md)
- [431: Importing a file again brought back what was withdrawn](bugs/431-importing-again-undoes-a-retraction.md)
- [432: An author's `--run` and another's plain import counted 2](bugs/432-named-run-and-its-copy.md) (superseded)
- [433: A copy that differed in colour or a time's zone counted again](bugs/433-colour-or-zone-renames-a-run.md)
- [434: A copy to which a CI step added a category or provenance counted again](bugs/434-a-ci-step-renames-a-run.md)
- [440: Real logs and reports were joined, split or skipped](bugs/440-reports-that-were-misnamed.md)
- [441: A relative `--root` joined two bugs, and split one](bugs/441-relative-root.md)
- [442: Different bugs inside a library's header were one finding](bugs/442-ubsan-in-a-library-header.md)
- [443: Two processes that crashed together gave one bug's kind with the other's stack](bugs/443-two-processes-crash-together.md)
- [444: Two results with one fingerprint shared a count](bugs/444-twins-share-a-count.md)
- [445: A space in a source path merged crashes](bugs/445-space-in-a-source-path.md)
- [446: A project's own folder named `sysdeps` merged crashes](bugs/446-own-folder-taken-for-libc.md)
- [447: A project's own `read` or `recv` merged crashes](bugs/447-own-function-taken-for-libc.md)
- [448: Objective-C methods lost their names](bugs/448-objective-c-methods.md)
- [449: One crash was two findings, for gcc and for clang](bugs/449-gcc-and-clang-split-a-crash.md) (superseded)
- [450: Listing a submodule renamed every finding](bugs/450-submodule-renames-findings.md)
- [451: One repository or image got two names](bugs/451-two-names-for-one-project.md) (superseded)
- [452: A tool's name kept its version](bugs/452-tool-name-keeps-its-version.md)
- [453: A repeated `results` member dropped results in silence](bugs/453-repeated-results.md)
- [454: A crash that came back in a growing log was skipped](bugs/454-regression-in-a-grown-log.md)
- [455: Two Go methods were one in a package with a dot](bugs/455-go-package-with-a-dot.md)
- [456: The tail of a leak report counted again](bugs/456-tail-of-a-leak-report.md)
- [457: A Go panic took the kind of the line before it](bugs/457-other-output-and-go-panics.md)
- [458: A Go panic after an unended line was skipped](bugs/458-go-panic-after-an-unended-line.md)
- [459: Two panics in optimised Rust were one finding](bugs/459-optimised-rust-panics.md)
- [460: A line of other output inside a Go stack renamed the crash](bugs/460-a-line-inside-a-go-stack.md)
- [461: A prefix on each line renamed or refused a report](bugs/461-line-prefixes.md)
- [462: A node that was catching up took no report](bugs/462-import-while-catching-up.md)
- [463: The start of a long log counted again](bugs/463-start-of-a-long-log.md)
- [465: gcc and clang split a recursion](bugs/465-gcc-and-clang-split-a-recursion.md)
- [466. Agents that imported one folder of logs at once counted several times](bugs/466-one-folder-imported-at-once.md) (superseded)
- [474: Two files with one `--run` counted twice](bugs/474-one-named-run-counted-twice.md)
- [476: `--suppressed` made one report count twice](bugs/476-suppressed-flag-renamed-a-run.md)
- [478: Rust's short and full backtraces split a panic](bugs/478-short-and-full-backtraces.md)
- [479: A voided result comes back once its claim has expired](bugs/479-voided-claim-returns-after-expiry.md)
- [488: The summary said `stored` whatever became of a fault's later reports](bugs/488-summary-ignored-later-reports.md)
- [490. Two bugs that clang names apart became one finding](bugs/490-two-static-functions-under-one-name.md)
- [493. A copy of a C++ log counted again](bugs/493-a-logs-subject-changes.md)
- [575. `import` waited three minutes for a frozen node](bugs/575-import-waited-longer-for-a-frozen-node.md)
- [601: One mistyped field refused a whole SARIF report](bugs/601-one-mistyped-field.md)
- [602: One bad line refused a whole JSON Lines file](bugs/602-one-bad-line.md)
- [603: A log that started with a JSON line was taken for SARIF](bugs/603-log-that-starts-with-json.md)
- [604: A throttled import did not say so](bugs/604-throttled-import-is-silent.md)
- [645. A clean Rust backtrace was refused as torn](bugs/645-rare-rust-symbols.md)
- [700. A copy of a C++ log, imported across a split, can count in another finding](bugs/700-a-copy-across-a-split.md)
- [701. Some Rust frames had two names, or lost their file](bugs/701-rust-frames-with-two-names.md)
- [702. Agents that piped in the same reports at once counted twice](bugs/702-piped-reports-imported-at-once.md)
- [740. One process counts twice if a part of its log is imported first](bugs/740-part-of-a-log-imported-first.md)
- [742. A program's own impl of a library's trait was left out of a crash's name](bugs/742-own-impls-taken-for-the-library.md)
- [743. A copy of a UBSan log counted again if its prefix had no space](bugs/743-a-prefix-that-touches-its-line.md)
- [744. A Go closure had two names, by whether its maker was inlined](bugs/744-an-inlined-closure-has-two-names.md)
- [745. Rust's stack overflow was skipped in silence](bugs/745-rust-overflow-skipped-in-silence.md)
- [746. A bracket in quotes split a Rust crash](bugs/746-a-bracket-in-quotes.md)
- [747. Other output took a Rust frame's source, and changed the subject](bugs/747-output-before-a-rust-frames-source.md)
- [748. Go bugs that faulted deep in a library were one finding](bugs/748-faults-deep-in-a-go-package.md)
- [749. Two classes' conversions were one finding](bugs/749-conversion-operators-join.md)
- [750. A static function's crash started a new finding at each edit](bugs/750-static-function-beside-methods.md)
- [751. A running import stopped when its node refilled](bugs/751-import-stops-in-a-refill.md)
- [752. Runs that share a process id counted once](bugs/752-runs-that-share-a-pid.md)
- [753. Importing a whole log again could undo a retraction](bugs/753-import-again-undoes-a-retraction.md)
- [754. A piped copy of a growing log counted again](bugs/754-piped-copy-takes-a-held-run.md)
- [755. A vendored build split a Go crash in a dependency](bugs/755-vendored-build-splits-one-crash.md) (superseded)
- [770. gcc's static function was confused with public ones of its name](bugs/770-static-function-beside-public-ones.md)
- [771. Two conversions to a type with a scope were one fault in one log](bugs/771-conversions-to-a-scoped-type-in-one-log.md)
- [772. gcc's crashes in static functions of `Png` and `Gif` can be one finding, though clang has named both](bugs/772-static-functions-in-capital-namespaces-join.md)
- [802. A system library's symbols passed for the program's](bugs/802-system-library-symbols-join-bugs.md)
- [803. Recursions through a library were one finding](bugs/803-recursion-through-a-library-joins-bugs.md)
- [804. A panic with no stack at a fetched crate's line joined bugs](bugs/804-stackless-panic-in-a-crate-joins-bugs.md)
- [805. A crate fetched by git was taken for the program](bugs/805-git-crate-joins-and-splits.md)
- [806. A program checked out below `vendor` was taken for a library](bugs/806-checkout-below-vendor-is-a-library.md)
- [808. A retraction made one file count twice](bugs/808-retraction-makes-one-file-count-twice.md)
- [815. Importing JSON Lines again undid a retraction](bugs/815-json-lines-again-undoes-a-retraction.md)
- [824. A second report of an old run reopens a finding (a stated limit)](bugs/824-second-report-of-an-old-run-reopens.md)
- [844. A retracted crash from a pipe with `--run` came back, if its node was catching up](bugs/844-named-pipe-on-a-catching-up-node-came-back.md)
- [884. Lines on one finding imported slowly](bugs/884-lines-on-one-finding-imported-slowly.md)
- [891. A leak with a whole stack was refused](bugs/891-whole-leak-stack-is-refused.md)
- [892. A vendored build split a dependency's panic again](bugs/892-vendored-goroutine-splits-again.md)
- [893. An inlined crate made the program's own crate a library](bugs/893-inlined-crate-makes-the-program-a-library.md) (superseded)
- [894. Panics in two crates were one finding](bugs/894-two-crates-share-a-site.md)
- [895. Static and shared builds split one crash](bugs/895-static-and-shared-split-one-crash.md)
- [896. Overlapping imports of one job count twice after a retraction](bugs/896-overlapping-import-of-one-job-counts-twice.md)
- [900. Open piped logs used up their agent's reads](bugs/900-each-look-scanned-all-the-agents-claims.md)
- [901. A piped crash undid a retraction, if its node had just restarted](bugs/901-failed-look-undid-a-retraction.md)
- [1041. An import lost what triage needs](bugs/1041-an-import-lost-what-triage-needs.md)
- [1200. Excerpts of a process that goes on after an error counted twice](bugs/1200-excerpts-of-a-recovering-process.md) (superseded)
- [1280. A copy counted again if the old program's import had not arrived](bugs/1280-copy-of-an-old-import-across-a-split.md)
- [1400. The last release's import undoes a retraction](bugs/1400-released-import-undoes-a-retraction.md)
- [3003. A Go regression in a newer build stays resolved](bugs/3003-a-go-regression-in-a-newer-build-stays-resolved.md)
- [3004. `import` did not say that a verification had not counted](bugs/3004-import-is-silent-about-a-copy.md)
- [3005. A crash in a lambda loses its finding when its line moves](bugs/3005-a-crash-in-a-lambda-loses-its-finding-when-its-line-moves.md)
- [3006. A wild jump was refused for false causes](bugs/3006-a-wild-jump-is-refused-for-false-causes.md)
- [3010. A piped import attached the previous crash's input](bugs/3010-a-piped-import-attaches-the-previous-input.md)
- [3014. A lone Rust overflow was called no report](bugs/3014-a-lone-rust-overflow-is-called-no-report.md)
- [3015. A dry run was not what would be published](bugs/3015-a-dry-run-is-not-what-would-be-published.md)
- [3016. A Go range body was named by its inliner](bugs/3016-a-go-range-body-is-named-by-its-inliner.md)
- [3017. A word-wrapped copy of a log counted again](bugs/3017-a-wrapped-log-counts-again.md)
- [3054. Panics under singleflight were one finding](bugs/3054-panics-under-singleflight-are-one-finding.md)
- [3055. A whole Go log was called cut short](bugs/3055-a-whole-go-log-is-called-cut-short.md)
- [3057. One Go bug was a finding for each path through `encoding/json`](bugs/3057-one-go-bug-for-each-path-through-json.md)
- [3154. A slow import behind a current nginx gets no answer](bugs/3154-a-slow-import-behind-a-current-nginx-gets-no-answer.md)
- [3259. One import gets two dates and a race counts twice](bugs/3259-one-import-gets-two-dates-and-a-race-counts-twice.md)
- [3555. Importing again brings back a retracted resolve](bugs/3555-importing-again-brings-back-a-retracted-resolve.md)
- [3556. Importing a correction again undoes its retraction](bugs/3556-importing-a-correction-again-undoes-its-retraction.md)
- [3557. A pause in an upload was refused as a bad request](bugs/3557-a-pause-in-an-upload-is-a-bad-request.md)
- [3563. Behind nginx, a node's crash ended an import](bugs/3563-behind-nginx-a-crash-ends-an-import.md)
- [3568. An import on a runner calls a hiccup bad input](bugs/3568-an-import-on-a-runner-calls-a-hiccup-bad-input.md)
- [3605. A small SARIF report took gigabytes](bugs/3605-a-small-sarif-report-takes-gigabytes.md)
- [3609. Output that ran into a crash log was published](bugs/3609-output-in-a-crash-log-is-published.md)
- [3610. A password in a SARIF location went into the subject](bugs/3610-a-password-in-a-sarif-location.md)
- [3622. An import published passwords in command lines](bugs/3622-passwords-in-command-lines.md)
- [4090. Masking a name from code joined two bugs](bugs/4090-masking-a-name-joined-two-bugs.md)
- [4091. A heading was cut inside its kind](bugs/4091-a-heading-was-cut-inside-its-kind.md)
- [4092. A function that Go's compiler made was taken for output](bugs/4092-a-generated-go-function-was-taken-for-output.md)
- [4094. A folder with a time in its name ended a frame](bugs/4094-a-folder-with-a-time-ended-a-frame.md)
- [4095. A long repository or base took a gigabyte](bugs/4095-a-long-repository-took-a-gigabyte.md)
- [4096. Output before a Go frame was still published](bugs/4096-output-before-a-go-frame.md)
- [4097. Passwords with no `=` still reached a subject](bugs/4097-passwords-with-no-equals-sign.md)
- [4098. The guard tried every hash as a key](bugs/4098-the-guard-tried-every-hash-as-a-key.md)
- [4245. A copy of a renamed Go panic counts anew](bugs/4245-a-copy-of-a-renamed-go-panic-counts-anew.md)
- [4420. A garbled crash report had an empty name](bugs/4420-a-crash-with-an-empty-name.md)
- [4560. A masked SARIF name joined different bugs](bugs/4560-a-masked-name-joins-different-bugs.md)
- [4563. A piped attachment was empty after the first log](bugs/4563-a-piped-attachment-is-empty-after-the-first-log.md)
- [4630. A copy of an old panic reopens and counts](bugs/4630-a-copy-of-an-old-panic-reopens-and-counts.md)
- [4631. An import that is run again brings back a withdrawn panic](bugs/4631-an-import-run-again-brings-back-a-withdrawn-panic.md)
- [4632. A Go regression stays closed if its import misses the resolve](bugs/4632-a-go-regression-stays-closed-if-its-import-misses-the-resolve.md)
- [4671. A correction that is imported after a rekey withdraws itself](bugs/4671-a-correction-withdraws-itself-after-a-rekey.md)
- [4673. A name with "pass" in a word joined bugs](bugs/4673-a-name-with-pass-in-a-word-joins-bugs.md)
- [4674. A retracted result with a masked name stood again](bugs/4674-a-retracted-result-with-a-masked-name-stands-again.md)
- [4675. One new line makes an unchanged file new](bugs/4675-one-new-line-makes-a-file-new.md)
- [4676. A link, or a hash in capitals, is new at each import](bugs/4676-a-link-or-a-capital-hash-is-new-at-each-import.md)
- [4713. An old imported block is never copied again](bugs/4713-an-old-imported-block-is-never-copied-again.md)
- [4730. A second import closes the file's own regression](bugs/4730-a-second-import-closes-its-own-regression.md)
- [4731. A new file's resolve is skipped](bugs/4731-a-new-files-resolve-is-skipped.md)
- [4732. A copy under another ticket's number reopens](bugs/4732-a-copy-under-another-tickets-number-reopens.md)
- [4734. A Go regression at the same lines stays closed](bugs/4734-a-go-regression-after-a-line-with-a-weekday-or-an-id-stays-closed.md) (superseded)
- [4751. A shortened copy of a panic reopened its bug](bugs/4751-a-shortened-copy-of-a-panic-reopens.md)
- [4752. A second import makes its resolve anew after expiry](bugs/4752-an-expired-line-makes-a-files-resolve-new.md)
- [4820. A line with an empty key comes back after its retraction](bugs/4820-a-line-with-an-empty-key-comes-back.md)
- [5090. A refused line was skipped as repeated](bugs/5090-a-refused-line-is-skipped-as-repeated.md)
- [5091. A copy of a panic counted across a split](bugs/5091-a-copy-of-a-panic-counts-and-reopens-across-a-split.md)
- [5093. A line that was put off escaped its file's retraction](bugs/5093-a-line-that-is-put-off-escapes-a-retraction.md)
- [5094. One line stalled an import for a whole split](bugs/5094-one-line-stalls-an-import-for-a-whole-split.md)
- [5096. A second import after a rekey closed regressions](bugs/5096-a-second-import-after-a-rekey-closes-regressions.md)
- [5099. A file's resolve did not close its own sighting](bugs/5099-a-files-resolve-does-not-close-its-own-sighting.md)
- [5190. A repeat of a later retracted claim is published again](bugs/5190-a-repeat-of-a-later-retracted-claim-is-published-again.md)
- [5191. A claim that its key withdrew came back in an import](bugs/5191-a-claim-withdrawn-by-its-key-does-not-spend-its-run.md)
- [5560. An import on a refilling node resolved again](bugs/5560-an-import-on-a-refilling-node-resolves-again.md) (superseded)
- [5900. An import reopened a bug once its file's other lines had expired](bugs/5900-an-import-reopened-a-bug-once-other-lines-had-expired.md)
- [5902. A line with `"line": null` resolved again](bugs/5902-a-line-with-a-null-line-resolved-again.md)
- [5904. An import into a joined bug holds up every page](bugs/5904-an-import-into-a-joined-bug-holds-up-every-page.md)
- [6051. A large import was dated late](bugs/6051-a-large-import-was-dated-late.md)
- [One log gives two open methods (9601)](bugs/9601-one-log-gives-two-open-methods.md)
- [11120 and 13153. A new machine imports a log that the lab has forgotten](bugs/11120-a-new-machine-imports-a-forgotten-log.md)
- [11204, 11205, 11601 and 13156. The same line gets another run](bugs/11204-a-line-gets-another-run.md)
- [A request is new again after a rekey (11206, 11207, 11208, 12114)](bugs/11206-a-request-is-new-again-after-a-rekey.md)
- [11411 and 11418. An import says more than its flag](bugs/11411-a-copied-derivation-counts-for-its-importer.md)
- [11407, 11409 and 11414. Nobody is told of an equal report](bugs/11414-nobody-is-told-of-an-equal-report.md)
- [11602, 11618, 13405. Two of Go's crashes get the wrong kind](bugs/11602-a-deadlock-in-a-bubble.md)
- [11603, 12105. A second Rust panic is dropped in silence](bugs/11603-a-second-rust-panic-is-dropped.md)
- [11615, 11617. An import left out what rates its finding](bugs/11615-an-import-left-out-what-rates-it.md)
- [11616, 12110. SARIF levels that were not read](bugs/11616-sarif-levels-that-were-not-read.md)
- [11801. Many logs of one crash cost their square](bugs/11801-many-logs-of-one-crash-cost-their-square.md)
- [12100, 13152 and 13154. An interrupt or a restart loses a piped log's crashes](bugs/12100-an-interrupt-loses-a-piped-logs-crashes.md)
- [12101 and 12112. A second import puts a resolve out of place](bugs/12101-a-second-import-puts-a-resolve-out-of-place.md)
- [12103, 13402, 13403. Crashes beneath one cgo call confirm each other](bugs/12103-crashes-beneath-cgo-confirm-each-other.md)
- [12104, 13401. A direct leak hides an unrelated cycle](bugs/12104-a-direct-leak-hides-a-cycle.md)
- [12106, 12108, 12115, 12116 and 13155. An import takes the wrong settings](bugs/12106-an-import-takes-the-wrong-settings.md)
- [12117 and 12118. A true second run counts once, and nobody is told why](bugs/12117-a-bare-hash-passes-for-an-import.md)
- [12119, 13404. A use after free whose log ends before the free](bugs/12119-a-log-that-ends-before-the-free.md)

### Running a lab

- [106. A running node never heard that it was replaced](bugs/106-replaced-node-never-told.md)
- [107. Enrolling under a retired name stranded the old disk](bugs/107-retired-name-reused.md)
- [155. With every node retired, each was a lab of one](bugs/155-every-node-retired.md)
- [159. A drop did not wait for a node that was being rekeyed](bugs/159-drop-ignored-a-rekeyed-node.md)
- [160. Rekeying by the guide reset a node's settings](bugs/160-rekeying-resets-the-settings.md)
- [161. A revoked node that kept running was not told](bugs/161-revoked-node-keeps-acknowledging.md)
- [211: A full node heeded neither a rekeying nor a withholding](bugs/211-full-node-ignores-records.md)
- [212. Rekeying a read-only agent let it publish](bugs/212-rekeying-let-a-reader-publish.md)
- [213. Restoring by the guide gave a revoked agent a working token](bugs/213-restore-revived-a-revoked-agent.md)
- [214. In a split, `revoke` and its kin reported plain success](bugs/214-authority-commands-hid-a-split.md)
- [215. What escapes a revocation, a void or a retirement](bugs/215-what-escapes-a-revocation.md)
- [222. Anybody who connected to the peer port got the node's enrolment](bugs/222-certificate-showed-an-enrolment.md)
- [242. Rekeying a node gave its revoked agent a working token](bugs/242-rekeying-a-node-revived-its-revoked-agent.md)
- [243. Rekeying over about 150 nodes in one command stopped part way](bugs/243-rekeying-a-large-lab.md)
- [247. An ordinary rekeying warned that it reached only part of the lab](bugs/247-rekeying-warned-of-a-split.md)
- [253. A moved agent escaped its revocation](bugs/253-a-moved-agent-escaped-its-revocation.md)
- [303: A founder that had lost `records/learned` was a lab of one](bugs/303-lost-learned-records.md)
- [304. After every node was rekeyed, each answered as a whole lab](bugs/304-rekeyed-nodes-never-meet.md)
- [308: 0.1.0 served a newer store wrongly](bugs/308-rollback-misreads.md)
- [310. Reinstalled founders answer as the whole lab](bugs/310-reinstalled-founders-answer-as-the-whole-lab.md)
- [384. A node that acknowledged publishes was `silent`, and was retired](bugs/384-rebuilding-node-retired.md)
- [386. Rekeying the far side of a split made the small side ready](bugs/386-rekeying-made-the-small-side-ready.md)
- [388. A revocation repeated across a split ended the name's new key](bugs/388-a-repeated-revocation-ended-the-new-key.md)
- [390. A new node in a lab that is all retired is ready and empty](bugs/390-new-node-in-an-all-retired-lab.md)
- [505: A second change of address was not learned](bugs/505-second-change-of-address.md)
- [506. A machine installed after the founders retired never joined](bugs/506-late-bundle-never-joins.md)
- [512. A restart during the upgrade's rebuild made a sound disk pass for an old one](bugs/512-interrupted-upgrade.md)
- [527. A lab that was all retired, and is rekeyed, waits for a machine that left long ago](bugs/527-rekeyed-lab-waits-for-a-retired-machine.md)
- [606. `cluster init` took members whose lab could never start](bugs/606-founders-on-adjacent-ports.md)
- [607. A setting in another letter case overrode the proper one](bugs/607-setting-in-another-case.md)
- [608. An operator's token of two lines never worked](bugs/608-operator-token-of-two-lines.md)
- [630: Four things that misled an operator](bugs/630-alerts-and-signals-that-misled.md)
- [650. Four steps of the guide could not be run again](bugs/650-steps-that-could-not-be-run-again.md)
- [711. One wiped node stood for a retired lab that was partly rekeyed](bugs/711-wiped-node-of-a-partly-rekeyed-lab.md)
- [830. A node that missed its peers' rekeying came back as a lab of one](bugs/830-node-that-missed-a-rekey.md)
- [1300. `--moved` did nothing once the copy had been started without it](bugs/1300-moved-came-too-late.md)
- [1304. A lab that loses every disk in the middle of an upgrade begins again](bugs/1304-total-loss-in-a-mixed-lab.md)
- [3052. Relabelled zones wait for each other](bugs/3052-relabelled-zones-wait-for-each-other.md)
- [3361. A rebuild without an enrolment raised a version](bugs/3361-rebuild-raises-a-version.md)
- [3407. Finalize passes over a rekeyed node of the old release](bugs/3407-finalize-passes-over-a-rekeyed-node-of-the-old-release.md)
- [3453. A new ephemeral machine serves a revoked agent](bugs/3453-a-new-ephemeral-machine-serves-a-revoked-agent.md)
- [3457. Sides that retired each other never meet](bugs/3457-sides-that-retired-each-other-never-meet.md)
- [3461. A drain takes a mending node for a drained one](bugs/3461-a-drain-takes-a-mending-node-for-a-drained-one.md)
- [3600. A read-only token drained a node](bugs/3600-a-read-only-token-drains-a-node.md)
- [3615. A node that lost records shows withheld text](bugs/3615-a-node-that-lost-records-shows-withheld-text.md)
- [3623. A rehearsal replaces the live nodes](bugs/3623-a-rehearsal-replaces-the-live-nodes.md)
- [4034. An old bundle refuses re-enrolled nodes](bugs/4034-an-old-bundle-refuses-re-enrolled-nodes.md)
- [4066. An upgrade splits a lab that was made again](bugs/4066-an-upgrade-splits-a-lab-that-was-made-again.md)
- [4210. A retired survivor of a lost lab never hands over](bugs/4210-a-retired-survivor-of-a-lost-lab-never-hands-over.md)
- [4211. An upgrade strands the bundles of a restored lab](bugs/4211-an-upgrade-strands-the-bundles-of-a-restored-lab.md)
- [4213. An ephemeral node's 201 rests on an unknown node](bugs/4213-an-ephemeral-nodes-201-rests-on-an-unknown-node.md)
- [4221. An agent's key makes up for a lost withholding](bugs/4221-an-agents-key-makes-up-for-a-lost-withholding.md)
- [4598. One blank node of de97a1f lets an old image end a lost lab's wait](bugs/4598-one-old-blank-node-lets-an-old-image-end-the-wait.md)
- [4611. A copy over a container's volume is trusted](bugs/4611-a-copy-over-a-volume-is-trusted.md)
- [5061. `upgrade finalize` misses a full node that has gone back](bugs/5061-finalize-misses-a-full-node-that-has-gone-back.md)
- [5062. A refused withholding shows on one node](bugs/5062-a-refused-withholding-shows-on-one-node.md)
- [5063. A refused record takes effect later](bugs/5063-a-refused-record-takes-effect-later.md)
- [5064. A lab of one cannot rekey its node](bugs/5064-a-lab-of-one-cannot-rekey-its-node.md)
- [5065. A rekey destroys the records of the old bundle](bugs/5065-a-rekey-destroys-the-records-of-the-old-bundle.md)
- [5171. `upgrade finalize` misses a node whose system disk is full](bugs/5171-finalize-misses-a-node-whose-system-disk-is-full.md)
- [5172. The remedy for a lone key destroys enrolments](bugs/5172-the-remedy-for-a-lone-key-destroys-enrolments.md)
- [5360. A damaged key file names no remedy](bugs/5360-a-damaged-key-file-names-no-remedy.md)
- [5531. The remedy for a lone node's key overwrites its settings](bugs/5531-a-lone-nodes-rekey-overwrites-its-settings.md)
- [5930. A `finalize` that fails raises the lab later](bugs/5930-a-failed-finalize-raises-the-lab-later.md)
- [5934. A stale copy of the bundle lets a new founding destroy enrolments](bugs/5934-a-stale-kept-file-loses-enrolments.md)
- [8553: a restore put every pool into one](bugs/8553-a-restore-put-every-pool-into-one.md)
- [11108, 11117, 11112, 11102, 11101, 11119, 11201, 13054. A takeover hid what a peer had shown or taken](bugs/11108-a-takeover-hid-what-a-peer-had-shown.md)
- [11110, 11122. Passed publishes went by the wrong limits](bugs/11110-passed-publishes-and-the-guests-limits.md)
- [11113, 9801, 11100, 13050. The wrong nodes passed calls](bugs/11113-which-nodes-pass-calls.md)
- [11114, 11107, 11115, 11116, 11106, 11604, 13051. Passed calls took no account of the line](bugs/11114-passed-calls-and-the-line.md)
- [11121. A passed reply's coverage was 6.5 s old](bugs/11121-a-passed-replys-coverage-had-lapsed.md)
- [11203 and 11212. Two functions of `lab.sh` cannot finish](bugs/11203-two-functions-of-lab-sh-cannot-finish.md)
- [11209. Nodes of 0.5.0 refuse plain `next` and `watch`](bugs/11209-nodes-of-0-5-0-refuse-plain-next-and-watch.md)
- [11211 and 11215. `finalize` skips two checks](bugs/11211-finalize-skips-two-checks.md)
- [11214. The `void` of 0.5.0 leaves what its dry run promised](bugs/11214-an-older-void-leaves-what-it-promised.md)
- [11709. A refilled node calls all of history recent](bugs/11709-a-refilled-node-calls-all-of-history-recent.md)
- [12203: a restart made a backup skip pending claims](bugs/12203-a-restart-made-a-backup-skip-pending-claims.md)
- [12208: a restore ended its hold through a new disk](bugs/12208-a-restore-ended-its-hold-through-a-new-disk.md)
- [12212 and 13301: salvage brought a stale policy](bugs/12212-salvage-brought-a-stale-policy.md)

### Tests

- [K42. A test started labs until it won a race](bugs/K42-a-test-started-labs-until-it-won-a-race.md)
- [K58. An audit missed claims that went and came back](bugs/K58-an-audit-missed-claims-that-went-and-came-back.md)
- [633: Two tests of delay failed on some seeds](bugs/633-tests-of-delay-on-other-seeds.md)
- [635. Five tests that passed by chance](bugs/635-tests-that-passed-by-chance.md)
- [646. Two tests failed by chance in one run of CI](bugs/646-two-failures-by-chance.md)
- [Expiry reopened and lost joined bugs](bugs/1780-expiry-reopened-and-lost-joined-bugs.md)
- [1921. Planted bugs were missed by chance](bugs/1921-planted-bugs-missed-by-chance.md)
- [4302. A test outgrew its wait for a cut](bugs/4302-a-test-outgrew-its-wait-for-a-cut.md)
- [4422. A test's full disk got room back](bugs/4422-a-tests-full-disk-got-room-back.md)
- [4920. A test completed a token by chance](bugs/4920-a-test-completed-a-token-by-chance.md)
- [4922. A test ended while a connection lingered](bugs/4922-a-test-ended-while-a-connection-lingered.md)
- [4925. A test waited a real millisecond](bugs/4925-a-test-waited-a-real-millisecond.md)
- [6140. Two tests did not wait for an open store](bugs/6140-two-tests-did-not-wait-for-an-open-store.md)
- [6142. A rule's scenario passed without the rule](bugs/6142-a-rules-scenario-passed-without-it.md)
- [6201. A test assumed that a pending claim has at most two holders](bugs/6201-a-test-assumed-few-holders.md)
- [6202. A test of memory counted the making of a dictionary](bugs/6202-a-test-of-memory-counted-a-dictionary.md)
- [8550 to 8554. What a test of backups, proofs and the floor found](bugs/8550-what-a-test-of-backups-and-proofs-found.md)
- [The checker missed one time of an act](bugs/9501-the-checker-missed-one-time-of-an-act.md)
- [12850. The audit took silence for the end of a watch](bugs/12850-the-audit-took-silence-for-the-end-of-a-watch.md)
- [12851 and 12852. Two tests of the mesh failed when they were slow](bugs/12851-two-tests-of-the-mesh-failed-when-slow.md)
- [12854. The second checker could not check level 5](bugs/12854-the-second-checker-could-not-check-level-5.md)
- [The checker forgot the runs that a resolve lists for its group](bugs/12860-the-checker-forgot-a-groups-runs.md)

### The API, clients and the page

- [K40. Pages that queued got `too-slow`](bugs/K40-pages-that-queued-got-too-slow.md)
- [201: Tab completion put another agent's command on the line](bugs/201-completion-puts-a-command-on-the-line.md)
- [202: Variation selectors, fillers and joiners were printed raw](bugs/202-invisible-characters-printed-raw.md)
- [203: In fish, a second Tab ran another agent's command](bugs/203-fish-evaluates-the-line.md)
- [210. A token that had ended went on through requests that it had opened](bugs/210-ended-token-in-open-requests.md)
- [216: Back showed a body that had been withheld](bugs/216-withheld-body-after-back.md)
- [220. A caller with no token locked every agent out](bugs/220-strangers-locked-agents-out.md)
- [221. Badly signed records took a node out of the lab](bugs/221-forged-records-held-the-registry.md)
- [231: Passwords in ordinary URLs were published](bugs/231-passwords-in-urls.md)
- [232: A secret was published although its rule said that it finds passwords](bugs/232-secret-rule-not-recognised.md)
- [237: Respelling made a whole token of one that had passed the guard](bugs/237-respelling-completes-a-token.md)
- [238: `pass=`, a token in a fragment, and a token as a URL's user were published](bugs/238-pass-fragment-and-user-token.md)
- [241: A registry's token was taken for a term of programming](bugs/241-registry-token-not-masked.md)
- [244. A publish on a reused connection was closed to make room](bugs/244-a-kept-connection-was-closed-in-its-second-lane.md)
- [245: Some random tokens in a URL's path were published](bugs/245-token-in-one-case.md)
- [246. `like` confirmed a part of a withheld URI](bugs/246-like-confirms-part-of-a-withheld-uri.md)
- [251: Invisible characters reached a model through MCP's structured content](bugs/251-invisible-characters-in-structured-content.md)
- [350. A claim was explained from 20,000 of its roots](bugs/350-explain-stopped-at-20000-roots.md)
- [351. `explain` left out the strongest rival](bugs/351-strongest-rival-left-out.md)
- [352. An explanation mixed two moments](bugs/352-explanation-of-two-moments.md)
- [360. Paging by count skipped and repeated findings](bugs/360-paging-by-count.md)
- [361. "Newest first" was this node's order of acceptance](bugs/361-newest-first.md)
- [362. The pending list ended early after a restart](bugs/362-pending-cursor.md)
- [363. An empty filter listed everything](bugs/363-empty-filter.md)
- [364. A slow search with few matches gave 503 for good](bugs/364-search-could-not-end-its-page.md)
- [365. The page said that a full node held no findings](bugs/365-empty-page-called-an-empty-node.md)
- [366. A `prefix` cursor from before the upgrade was misread](bugs/366-old-prefix-cursor.md)
- [410. MCP's guard missed evidence beneath an agent's own derivation](bugs/410-guard-and-evidence-beneath-derivations.md)
- [411. MCP's guard passed a URI as `search` had cut it](bugs/411-guard-and-a-cut-uri.md)
- [412. A refused `observe` skipped the guard when it was repeated](bugs/412-refused-observe-skips-the-guard.md)
- [413. MCP's guard missed a derivation after 25 other claims](bugs/413-guard-and-a-late-derivation.md)
- [414. MCP's guard forgot evidence that was withheld after it was read](bugs/414-guard-and-withheld-evidence.md)
- [415. A second `retract` over MCP said "stored" and withdrew nothing](bugs/415-when-a-repeated-call-is-new.md)
- [416. MCP's `retract` did nothing after a claim by another route](bugs/416-retract-after-another-route.md)
- [417. MCP refused an observation for good, once an equal one had expired](bugs/417-observe-after-expiry.md)
- [418. MCP did not tell later copiers that they do not count](bugs/418-later-copiers-not-told.md)
- [419. One MCP `resolve` published two, and named only one](bugs/419-resolve-published-twice.md)
- [420. A long list claimed the coverage of its last page](bugs/420-coverage-of-the-last-page.md)
- [421. After a lost reply and a long 429, `import` published a batch twice](bugs/421-batch-published-twice.md)
- [423. A purge said 0, with 50 deleted](bugs/423-purge-says-0.md)
- [464. MCP refused a true second observation once the first witness was withheld](bugs/464-withheld-hash-refuses-a-true-witness.md)
- [467. MCP's guard missed evidence that was read before it was withheld](bugs/467-guard-misses-what-was-withheld.md)
- [475: The guard took a deriver for the author of a log](bugs/475-guard-took-a-deriver-for-the-author.md)
- [542. Many lists of large bodies killed a node](bugs/542-large-pages.md)
- [544: `explain` of one finding killed a node](bugs/544-explain-of-a-vast-finding.md)
- [545: What a request can hold](bugs/545-what-a-request-can-hold.md)
- [546. A small batch could take 64 MiB](bugs/546-a-batch-takes-on-a-findings-text.md)
- [547. A reply over 64 MiB was refused for good](bugs/547-a-reply-over-its-share-was-refused-for-good.md)
- [548. A page kept text that it did not show](bugs/548-a-page-keeps-text-that-it-does-not-show.md)
- [555. A slow reader of a batch's results kept the node's budget for publishes](bugs/555-slow-reader-keeps-the-body-budget.md)
- [556. A retry of a paced batch never got further](bugs/556-retry-of-a-paced-batch.md)
- [558. Long headers take a node past 1 GiB](bugs/558-long-headers.md)
- [561. `sort=count` gave 503 for good on an idle node](bugs/561-sort-by-count-refused.md)
- [562. A batch of observations with hashes took seconds](bugs/562-publish-walks-its-finding.md)
- [563. One agent's claims made another's finding impossible to explain](bugs/563-explanation-refused-for-good.md)
- [564: An explanation ignored its deadline](bugs/564-explain-ignored-its-deadline.md)
- [565. `explain` goes over every finding on its subject](bugs/565-explain-walks-its-subject.md)
- [566. An old subject's findings were sought among all newer ones](bugs/566-old-subject-sought-among-all-births.md)
- [570. The Go client hung for good on a stalled body](bugs/570-go-client-hangs-on-a-stall.md)
- [571. A Go stream never resumed behind an HTTP/2 proxy](bugs/571-dead-http2-connection.md)
- [572. A Python stream deadlocked in a forked child](bugs/572-python-stream-in-a-forked-child.md)
- [574. MCP never answered a batch that held a notification](bugs/574-batch-with-a-notification.md)
- [610. Python did not retry a reply that was cut in its headers](bugs/610-python-reply-cut-in-its-headers.md)
- [611. A node that went away midway gave exit 1, not 3](bugs/611-node-goes-away-midway.md)
- [612. One bad item failed a whole Go batch](bugs/612-one-bad-item-fails-a-go-batch.md)
- [613. Commands exited with 0 when their output could not be written](bugs/613-exit-0-with-nothing-written.md)
- [614. Both clients ignored `Retry-After` as a date](bugs/614-retry-after-as-a-date.md)
- [615. One NaN failed a whole Python batch](bugs/615-one-nan-fails-a-python-batch.md)
- [616. MCP answered some requests under another id](bugs/616-answer-under-another-id.md)
- [617. MCP said "catching up" of a ready node](bugs/617-catching-up-of-a-ready-node.md)
- [620. After a restart, `agents` said that nobody had published lately](bugs/620-recent-after-a-restart.md)
- [621. `prefix=C` listed `cve-bin-tool`](bugs/621-prefix-lost-its-case.md)
- [622. `q` ignored the start of an id under 8 digits](bugs/622-short-ids-in-a-search.md)
- [623. `like` folded only ASCII](bugs/623-like-folded-only-ascii.md)
- [624. A stalled batch was kept for 60 s](bugs/624-stalled-batch-kept-for-a-minute.md)
- [625. Slow readers were cut off, and stray paths got odd replies](bugs/625-slow-readers-and-stray-paths.md)
- [631. Three slips in the MCP server](bugs/631-three-slips-in-mcp.md)
- [632: Eight slips on the page](bugs/632-slips-on-the-page.md)
- [640: The documents disagreed](bugs/640-documents-that-disagreed.md)
- [764. MCP's structured content kept backspace, form feed and carriage return](bugs/764-structured-content-kept-backspace-and-return.md)
- [807. The Python client gave up on an upload that kept moving](bugs/807-python-gave-up-on-a-slow-upload.md)
- [809. A URL kept its password if its slashes were escaped, or it had no scheme](bugs/809-password-in-an-escaped-url.md)
- [817. The Python client took a refusal for no answer](bugs/817-python-took-a-refusal-for-no-answer.md)
- [820. In Python, the parts of an explanation were never partial](bugs/820-python-parts-of-an-explanation-were-never-partial.md)
- [821. MCP took a pending claim for a failed publish](bugs/821-mcp-took-a-pending-claim-for-a-failed-publish.md)
- [822. A blank search listed everything](bugs/822-a-blank-search-listed-everything.md)
- [823. A line cannot name the finding of an earlier line](bugs/823-a-line-could-not-name-an-earlier-lines-finding.md)
- [860. A statement that was withheld while pending showed again](bugs/860-withheld-while-pending.md)
- [865. A cursor from before a rebuild skipped claims](bugs/865-old-cursor-after-a-rebuild.md)
- [890. An XPath was masked as a password](bugs/890-xpath-is-masked-as-a-password.md)
- [907. Secrets in URLs were published again](bugs/907-url-secrets-published-again.md)
- [909. With no scheme, the end of a secret parameter was published](bugs/909-a-secret-parameter-with-an-at.md)
- [915. Masking a message of 1 MB took 17 s or more](bugs/915-masking-a-long-message.md)
- [1002. Clients take the node's clock](bugs/1002-clients-take-the-nodes-clock.md)
- [1009. One item refused a whole batch](bugs/1009-one-item-refused-a-whole-batch.md)
- [1010, 1011: the page showed what was no longer so](bugs/1010-the-page-after-back-and-beside-a-banner.md)
- [1040. MCP did not fit common hosts](bugs/1040-mcp-did-not-fit-common-hosts.md)
- [1042. A Python stream could not be closed from another thread](bugs/1042-a-python-stream-could-not-be-closed-from-another-thread.md)
- [1043. `claims --json` held the whole list](bugs/1043-claims-json-held-the-whole-list.md)
- [The page hid what triage needs](bugs/1044-the-page-hid-what-triage-needs.md)
- [1321. Bearer tokens and cookies were published](bugs/1321-bearer-tokens-and-cookies.md) (superseded)
- [3001. The recipe for `next` handed out `not-reproduced` as work](bugs/3001-next-hands-out-not-reproduced.md)
- [3007. MCP took a joined bug's regression for a retry](bugs/3007-mcp-takes-a-joined-regression-for-a-retry.md)
- [3008. MCP took a joined bug's second resolve for a retry](bugs/3008-mcp-takes-a-second-resolve-for-a-retry.md)
- [3009. MCP put a bug with two witnesses above a joined one with three](bugs/3009-mcp-sorts-joined-bugs-by-own-count.md)
- [3153. HEAD of a stream hung the next request](bugs/3153-head-of-a-stream-hangs-the-next-request.md)
- [3156. `wait_ready` never returns for a node with TLS](bugs/3156-wait-ready-never-returns-for-a-node-with-tls.md)
- [3358. Search misses a Turkish or Greek verdict](bugs/3358-search-misses-a-turkish-or-greek-verdict.md)
- [3360. A stuck verifier keeps its finding past every patience](bugs/3360-a-stuck-verifier-keeps-its-finding-past-every-patience.md)
- [3363. A joined list left out a bug that was linked between two pages](bugs/3363-joined-list-skips-a-bug-that-is-linked.md)
- [3550. A list of claims had a child and not its parent](bugs/3550-list-has-a-child-without-its-parent.md)
- [3551. MCP's report makes a new claim at each retry](bugs/3551-mcps-report-makes-a-new-claim-at-each-retry.md)
- [3552. A watch that is told to wait floods its proxy](bugs/3552-a-watch-that-is-told-to-wait-floods-its-proxy.md)
- [3553. Python could not publish where a proxy answers `/healthz`](bugs/3553-python-cannot-publish-past-a-204.md)
- [3559. Python called a group's members complete in a split](bugs/3559-python-calls-a-split-groups-members-complete.md)
- [3560. The Go client altered a method or a link](bugs/3560-the-go-client-alters-a-method.md)
- [3561. Exit code 65 was a break that the changelog lacked](bugs/3561-exit-65-was-an-unlisted-break.md)
- [3562. MCP's fetch skips files after a retraction](bugs/3562-mcps-fetch-skips-files-after-a-retraction.md)
- [3566. A frozen node holds a call for minutes](bugs/3566-a-frozen-node-holds-a-call-for-minutes.md)
- [3567. MCP's report never answers on a node that is cut off](bugs/3567-mcps-report-never-answers-on-a-node-that-is-cut-off.md)
- [3569. New clients cannot publish where only `/v1` is routed](bugs/3569-new-clients-cannot-publish-where-only-v1-is-routed.md)
- [3601. A token in `method` was published](bugs/3601-a-token-in-method-is-published.md)
- [3602. An attached token was published](bugs/3602-an-attached-token-is-published.md)
- [3603. MCP read and wrote hidden files through a link](bugs/3603-mcp-reads-hidden-files-through-a-link.md)
- [3604. MCP's `report` probed folders outside its own](bugs/3604-mcps-report-probes-other-folders.md)
- [3607. `next` had no bound on its reply](bugs/3607-next-has-no-bound-on-its-reply.md)
- [3608. `fetch` printed a path that it did not write](bugs/3608-fetch-prints-a-path-that-it-did-not-write.md)
- [3621. MCP attached any file by default](bugs/3621-mcp-attaches-any-file-by-default.md)
- [3650. The page says that a joined regression was not seen](bugs/3650-the-page-says-that-a-joined-regression-was-not-seen.md)
- [3651. The page calls a copy an independent origin](bugs/3651-the-page-calls-a-copy-an-independent-origin.md)
- [3652. A joined row has the messages of one member](bugs/3652-a-joined-row-has-the-messages-of-one-member.md)
- [3653. The page gives a withdrawn message a count](bugs/3653-the-page-gives-a-withdrawn-message-a-count.md)
- [3655. A search leaves out near matches](bugs/3655-a-search-leaves-out-near-matches.md)
- [4071. On a slow link each publish asks the time twice](bugs/4071-on-a-slow-link-each-publish-asks-the-time-twice.md)
- [4093. MCP skipped the check of file names](bugs/4093-mcp-skipped-the-check-of-file-names.md)
- [4243. A joined list by prefix gives a bug twice](bugs/4243-a-joined-list-by-prefix-gives-a-bug-twice.md)
- [4561. A signal made a Python stream skip an event](bugs/4561-a-signal-makes-a-python-stream-skip-an-event.md)
- [4562. Python could not publish past a proxy's OK](bugs/4562-python-cannot-publish-past-a-proxys-ok.md)
- [4690. A late verifier got another finding at each call](bugs/4690-a-late-verifier-gets-another-finding-at-each-call.md)
- [4691. A finding went to every verifier at once](bugs/4691-a-finding-goes-to-every-verifier-at-once.md)
- [4696. A new client got no progress from an old node](bugs/4696-a-new-client-gets-no-progress-from-an-old-node.md)
- [4697. The page marked a resolved joined bug as back](bugs/4697-the-page-marks-a-resolved-joined-bug-as-back.md)
- [5400. A retry kept part of a reply that was cut](bugs/5400-a-retry-kept-part-of-a-cut-reply.md)
- [A retry after a refill makes a second claim (11005, 11006, 13202)](bugs/11005-a-retry-after-a-refill-makes-a-second-claim.md)
- [11103, 11105, 9801b, 13052, 13053. A passed request got a second id](bugs/11103-a-passed-request-got-a-second-id.md)
- [11118, 11413 and 11416. MCP confuses a regression and a retry](bugs/11118-mcp-takes-a-regression-for-a-retry.md)
- [One publish into a large finding holds up the others (11310)](bugs/11310-one-publish-into-a-large-finding-holds-up-the-others.md)
- [11404, 11405, 11406, 13150 and 13157. The echo guard forgets copies and groups](bugs/11404-the-echo-guard-forgets-copies-and-groups.md)
- [Secrets that the search missed (11419, 11111, N9)](bugs/11419-secrets-that-the-search-missed.md)
- [11600, 11605, 11608, 11609, 11610, 11619, 11701 and 13151. A store of artifacts is taken on trust](bugs/11600-a-store-of-artifacts-is-taken-on-trust.md)
- [11606, 11607 and 11620. One file's failure ends a fetch](bugs/11606-one-files-failure-ends-a-fetch.md)
- [11611, 11710, 11613. `similar` misread frames and words](bugs/11611-similar-misread-frames-and-words.md)
- [11700, 11612, 11614. `similar` asked or answered amiss](bugs/11700-similar-asked-and-answered-amiss.md)
- [11702, 11703, 11704 and 11706. Commands pass over copies, and over what stays open](bugs/11702-resolve-succeeds-and-the-bug-stays-open.md)
- [11708, 12111. `next` dealt the members of a joined bug one by one](bugs/11708-next-dealt-the-members-of-a-joined-bug.md)
- [11900, 11901, 11903. A member was shown with a mix of its own facts and its bug's](bugs/11900-a-member-beside-its-bug.md)
- [11902. The page shows withheld words as a reason](bugs/11902-the-page-shows-withheld-words-as-a-reason.md)
- [11904, 11905. The page on a node that is catching up](bugs/11904-the-page-on-a-node-that-catches-up.md)
- [11906, 11907, 11908, 11909. Four faults of a finding's page](bugs/11906-four-faults-of-a-findings-page.md)
- [12107. A withdrawn claim rates its finding for good](bugs/12107-a-withdrawn-claim-rates-its-finding.md)
- [12113. A slow read lets an echo past MCP's guard](bugs/12113-a-slow-read-lets-an-echo-past-the-guard.md)

### The mesh

- [K3. The two roots hold each other's second copies](bugs/K3-the-roots-hold-each-others-copies.md)
- [K73. Only the latest 1,024 lost ancestors brought their descendants back](bugs/K73-only-the-latest-stranded-ancestors.md)
- [002. A peer that lacked nothing received 123,845 bytes](bugs/002-bytes-to-a-peer-that-lacked-nothing.md)
- [003. A batch on one side of an even split got 429](bugs/003-429-on-one-side-of-a-split.md)
- [101. Rekeying every machine, with a drain before each, lost the lab](bugs/101-rekeying-every-node.md)
- [102. `drain` succeeded with no other copy](bugs/102-drain-with-no-holder.md)
- [103. Machines that were drained together held for each other](bugs/103-drains-vouch-for-each-other.md)
- [104. After damage, `drain` passed over claims that were whole in the log](bugs/104-claims-left-out-by-damage.md)
- [109. A drain between a collection and the next pull missed an old witness](bugs/109-drain-just-after-a-collection.md)
- [131. A pending claim's second copy was lost, and never made again](bugs/131-pending-claims-second-copy.md)
- [132. The gauge stayed 0 when a pending claim's holder was retired](bugs/132-retired-holder.md)
- [134. A handover that met one error was never tried again](bugs/134-handover-never-tried-again.md)
- [156. The gauge of single copies stayed 0 for claims taken during a rebuild](bugs/156-gauge-after-a-rebuild.md)
- [157. An orphan taken during a rebuild never got a second copy](bugs/157-pending-claim-of-a-rebuild.md)
- [162. A restart forgot a parent that a pending claim waits for](bugs/162-restart-forgets-an-awaited-parent.md)
- [170. A reinstalled node did not ask newer nodes for its pending claims](bugs/170-reclaim-misses-newer-nodes.md)
- [171. A drained node forgot its drain](bugs/171-a-drain-was-forgotten.md)
- [172. A drained node was the second copy of new claims](bugs/172-a-drained-node-vouched.md)
- [173. The gauge stayed 0 when the holder of stored claims was retired](bugs/173-gauge-after-a-retirement.md)
- [174. An old pending claim from a drain got no second copy again](bugs/174-a-drained-claims-second-copy.md)
- [175. A wiped node that was assumed ready never got its pending claims back](bugs/175-assume-ready-skipped-the-reclaim.md)
- [194. A drain passed on the last copy of a pending claim as one that may expire](bugs/194-drain-passed-on-a-mere-copy.md)
- [195. An old pending claim had one copy, and every gauge was 0](bugs/195-old-pending-claim-had-one-copy.md)
- [301: A node that had lost a claim still made a majority](bugs/301-a-store-knows-what-it-has-lost.md)
- [302: A node on a recent snapshot made a majority](bugs/302-recent-snapshot.md)
- [305: A copy of a running node was taken for the node](bugs/305-cloned-node.md)
- [307. A publish's reply claimed coverage that was nearly 7 s old](bugs/307-lapsed-coverage-in-a-reply.md)
- [309: Old answers that were stated as limits](bugs/309-three-limits-of-a-fresh-answer.md)
- [385. A wiped node was ready and empty while its peers waited for new keys](bugs/385-wiped-node-ready-beside-rekeyed-peers.md)
- [477: A receipt named the copy, and not the agent's own report](bugs/477-receipt-named-the-copy.md)
- [501. A backlog never crossed a narrow link](bugs/501-heal-over-a-narrow-link.md)
- [502: One large claim took a node on a slow link out of the lab](bugs/502-large-claim-on-a-slow-link.md)
- [503. A backlog did not cross a link that only one end can open](bugs/503-backlog-on-a-one-way-link.md)
- [504. A node avoided a healthy peer for a stall of its own disk](bugs/504-shunning-for-its-own-stall.md)
- [507: An overloaded lab took more than it could spread](bugs/507-overload-collapse.md)
- [514. On a node that was cut off, a pending claim took 4 s](bugs/514-pending-claim-waits-twice.md)
- [515. A large pending claim never left a slow link](bugs/515-large-pending-claim-on-a-slow-link.md)
- [516. In a lab of two, one stalled disk makes the other node refuse every publish](bugs/516-one-stalled-disk-of-two-refuses-all-publishes.md)
- [517. After a heal, the healed nodes can crowd a slow one with comparisons](bugs/517-healed-nodes-crowd-a-slow-one.md)
- [520. A pool's handover started over and over on a narrow link](bugs/520-pool-over-a-narrow-link.md)
- [521. One bad link stopped `drain` for good](bugs/521-one-bad-link-stops-drain.md)
- [522. `drain` waited for the one peer that was refilling](bugs/522-drain-waits-for-a-refilling-peer.md)
- [523. After one slow answer, publishes waited 2 s beside healthy peers](bugs/523-one-hiccup-delays-the-hedge.md)
- [524. One restarted node with a full pool filled every other pool](bugs/524-one-full-pool-fills-all.md)
- [525. With full pools, an idle lab sent the same claims for ever](bugs/525-full-pools-resend.md)
- [526. One agent's refused orphans made other agents' publishes wait 2 s](bugs/526-refused-orphans-delay-others.md)
- [528. The drain of a duplicate node may never end](bugs/528-drain-of-a-duplicate.md)
- [541. Many drains at once killed a node](bugs/541-many-drains.md)
- [549. One agent's flood of batches has its neighbours' publishes refused](bugs/549-a-flood-of-batches-has-neighbours-refused.md)
- [550: One slow disk made 19 healthy nodes refuse reads](bugs/550-slow-disk-at-the-root.md)
- [551. One legal batch made other nodes refuse work](bugs/551-one-large-batch.md)
- [553: Cuts of 0.4 s gave 429 in an idle lab](bugs/553-brief-cuts-give-429.md)
- [634. With both roots frozen, claims took over 1,050 ms on some seeds](bugs/634-two-frozen-roots.md)
- [652. A node whose network flaps gives 429](bugs/652-flapping-link-gives-429.md)
- [653. Publishes got `local` beside a healthy peer](bugs/653-a-slow-peer-takes-a-publish-alone.md)
- [710. A node that could not dial had no second copies](bugs/710-no-second-copy-without-dialling.md)
- [712. Small backlogs queued for turns at an idle peer](bugs/712-small-backlogs-queue-for-turns.md)
- [713. Large backlogs queue for turns on narrow lines](bugs/713-large-backlogs-queue-on-narrow-lines.md)
- [862. One lost disk took a pending claim whose node was down as the horizon passed](bugs/862-old-pending-claim-of-a-node-that-is-down.md)
- [913. A holder that returns can discard a pending claim's last copy](bugs/913-a-returning-holder-discards-the-last-copy.md)
- [1022, the rest, and 13300: a lab that spread by its settings](bugs/1022-a-lab-that-spread-by-its-settings.md)
- [1022. Without zones, a lost site takes its 201s](bugs/1022-without-zones-a-lost-site-takes-its-201s.md)
- [1470. A change of zone put both copies of a 201 in one](bugs/1470-a-change-of-zone.md)
- [1610. A holder was sent missing ancestors again and again](bugs/1610-ancestors-are-sent-again-and-again.md)
- [1630. One refusal kept a keeper from being asked for 20 s](bugs/1630-one-refusal-exiled-a-keeper.md)
- [1650. In a heal, a watermark passes a receipt whose claim is not held](bugs/1650-a-watermark-passes-a-receipt.md)
- [1900. A stored claim's copy is pending for good](bugs/1900-a-stored-claims-copy-is-pending-for-good.md)
- [1940. A new root kept back what it had pulled before it led](bugs/1940-a-new-root-kept-back-what-it-had-pulled.md)
- [1941. A peer whose pull had brought nothing for 20 s could be the next one asked](bugs/1941-a-peer-that-brought-nothing-was-asked-again.md)
- [1942. The second root could follow the first tree between two waves](bugs/1942-the-second-root-followed-between-two-waves.md)
- [1943. Several pulls asked for turns at once, to replace one that was starved](bugs/1943-several-pulls-asked-to-replace-one.md)
- [1945. A refilled node is counted as connected without all that it had acknowledged](bugs/1945-a-refilled-node-is-counted-without-its-old-claims.md)
- [2060. A lab in which every node catches up is slow to be ready](bugs/2060-a-lab-that-all-catches-up-is-slow-to-be-ready.md)
- [3100. A heal between two sites starts its pulls over](bugs/3100-a-heal-between-two-sites-starts-its-pulls-over.md)
- [3150. Under podman a rolled-back disk makes a majority](bugs/3150-under-podman-a-rolled-back-disk-makes-a-majority.md)
- [3151. On btrfs a rolled-back disk makes a majority](bugs/3151-on-btrfs-a-rolled-back-disk-makes-a-majority.md)
- [3157. With no birth times an old copy makes a majority](bugs/3157-with-no-birth-times-an-old-copy-makes-a-majority.md)
- [3260. A lost disk makes the lab forget a new node](bugs/3260-a-lost-disk-makes-the-lab-forget-a-new-node.md)
- [3262. A publish says pending at full coverage](bugs/3262-a-publish-says-pending-at-full-coverage.md)
- [3268. A slow node that restarts in a split loses its claim](bugs/3268-a-slow-node-that-restarts-in-a-split-loses-its-claim.md)
- [3450. After a retirement a full answer lacks claims](bugs/3450-after-a-retirement-a-full-answer-lacks-claims.md)
- [3451. A refilled node is counted without its retraction](bugs/3451-a-refilled-node-is-counted-without-its-retraction.md)
- [3454. An unnoticed copy hides claims at full connected](bugs/3454-305-an-unnoticed-copy-hides-claims-at-full-connected.md)
- [3455. After a restart a damaged node takes a drain](bugs/3455-after-a-restart-a-damaged-node-takes-a-drain.md)
- [3456. A new node that one peer knew is forgotten](bugs/3456-a-new-node-that-one-peer-knew-is-forgotten.md)
- [3458. A cut-off site gives 201 though zones are required](bugs/3458-a-cut-off-site-gives-201-though-zones-are-required.md)
- [3460. The only holder reports no lone copy](bugs/3460-the-only-holder-reports-no-lone-copy.md)
- [3702. A mixed lab counts a refilled node](bugs/3702-a-mixed-lab-counts-a-refilled-node.md)
- [4000. A slow site's 201s are dropped at the heal](bugs/4000-a-slow-sites-201s-are-dropped-at-the-heal.md)
- [4030. A rolled-back image is counted without its retraction](bugs/4030-a-rolled-back-image-is-counted-without-its-retraction.md)
- [4031. A retirement ends the debt of a refilled node](bugs/4031-a-retirement-ends-the-debt-of-a-refilled-node.md)
- [4032. A rekey or a move is taken for a refill](bugs/4032-a-rekey-or-a-move-is-taken-for-a-refill.md)
- [4038. An unknown new node is a second copy](bugs/4038-an-unknown-new-node-is-a-second-copy.md)
- [4039. One zone makes a new node known](bugs/4039-one-zone-makes-a-new-node-known.md)
- [4060. A node that was away, or a majority that never had the claims, excuses their loss](bugs/4060-other-nodes-excuse-a-loss.md)
- [4212. An old data folder in a fresh bundle is trusted](bugs/4212-an-old-data-folder-in-a-fresh-bundle-is-trusted.md)
- [4214. A rekey ends the doubt of a rebooted disk](bugs/4214-a-rekey-ends-the-doubt-of-a-rebooted-disk.md)
- [4215. A drain's read-back reads only the page cache](bugs/4215-a-drains-read-back-reads-only-the-page-cache.md)
- [4217. An old node launders a rolled back node's debt](bugs/4217-an-old-node-launders-a-rolled-back-nodes-debt.md)
- [4380. A young backlog came twice, once uncompressed](bugs/4380-a-young-backlog-came-twice.md)
- [4421. A padded health report could not be passed on](bugs/4421-a-padded-report-could-not-be-passed-on.md)
- [4501. A node that is refilling counts itself](bugs/4501-a-node-that-is-refilling-counts-itself.md)
- [4502. A rolled-back node's pending claims keep one copy for good](bugs/4502-a-rolled-back-nodes-pending-claims-keep-one-copy.md)
- [4610. A chown counts as a reboot](bugs/4610-a-chown-counts-as-a-reboot.md)
- [4616. Fresh reads fail beside one peer of 0.3.0](bugs/4616-fresh-reads-fail-beside-one-peer-of-0-3-0.md)
- [4921. A disk that was declared sound was not counted](bugs/4921-a-declared-disk-is-not-counted.md)
- [5060. A power cut before an upgrade makes whole disks count as lost](bugs/5060-a-power-cut-before-an-upgrade-makes-whole-disks-count-as-lost.md)
- [5130. A side that stood back shunned quick peers for a minute](bugs/5130-a-stand-shuns-quick-peers.md)
- [5933. A slow pull of few large claims is never replaced](bugs/5933-a-slow-pull-of-few-large-claims.md)
- [6200. A crash brought back what a node had owed](bugs/6200-a-crash-brings-back-what-a-node-owed.md)
- [7001. A waiting chain that crosses nodes outlasts the heal](bugs/7001-a-waiting-chain-that-crosses-nodes-outlasts-the-heal.md)
- [7106. A refilling node fired the critical alert for a split](bugs/7106-a-refill-fired-the-alert-for-a-split.md)
- [7116. A new disk on a narrow line stored next to nothing for minutes](bugs/7116-a-new-disk-on-a-narrow-line-stores-nothing-for-minutes.md)
- [8750. What the rules for sites and absent nodes missed](bugs/8750-what-the-rules-for-sites-and-absent-nodes-missed.md)
- [8800 to 8803. What a test of late nodes found](bugs/8800-what-a-test-of-late-nodes-found.md)
- [A refill that outlasted the start of a split never counted](bugs/9803-a-refill-that-outlasted-the-start-of-a-split.md)
- [10850 and 12004. A peer whose clocks had frozen passed on its old watermarks as new](bugs/10850-a-frozen-peer-admitted-a-wiped-node.md)
- [A large pool kept a waiting chain past the heal](bugs/11001-a-large-pool-kept-a-waiting-chain.md)
- [A move onto the host of its second copies started no handover](bugs/12001-a-move-onto-the-holders-host.md)
- [Publishes starved an audit on a distant link](bugs/12003-publishes-starved-an-audit-on-a-distant-link.md)
- [Frequent starts kept pending claims at one copy](bugs/12005-frequent-starts-starved-the-audit.md)
- [A keeper's new disk ended a refilled node's debt](bugs/12209-a-keepers-new-disk-paid-a-debt.md)

### The store

- [105: A node vouched for a log file that it no longer had](bugs/105-lost-log-file.md)
- [120: A power cut emptied the keys of a folder that had just been copied](bugs/120-copied-folder-not-flushed.md)
- [121: A flush failed at a start, and the node carried on](bugs/121-failed-flush-at-start.md)
- [122: With `lock` deleted, `verify` cut a live node's log](bugs/122-lost-lock.md)
- [123: `verify` erased the evidence of what it found](bugs/123-verify-changed-the-store.md)
- [124: Damage to the pool's last record dropped it without a word](bugs/124-pool-loses-its-last-record.md)
- [130. A damaged pending claim never came back from its holder](bugs/130-damaged-pending-claim.md)
- [133. A node that started on a full disk forgot a pending claim's one copy](bugs/133-start-on-a-full-disk.md)
- [196. A purge took stored claims that waited for a damaged ancestor](bugs/196-purge-behind-damage.md)
- [197. Damage that an upgrade found was not counted as a loss](bugs/197-damage-found-by-an-upgrade.md)
- [380. Publishes during a rebuild were checked against half an index](bugs/380-publishes-during-a-rebuild.md)
- [511. After a drop, a rebuilt index made a sound disk pass for an old one](bugs/511-rebuild-under-a-policy.md)
- [530: The pool's compaction ate the disk](bugs/530-pool-compaction-eats-the-disk.md)
- [531: A full disk leaked a file each second](bugs/531-a-file-each-second.md)
- [532: A purge on a full disk failed, hid its claims, and was undone by a restart](bugs/532-purge-on-a-full-disk.md)
- [533: A node whose first refused write was a record never knew that it was full](bugs/533-full-disk-unseen.md)
- [534: One ENOSPC kept the rest of a rebuilt index in memory](bugs/534-rebuild-in-memory.md)
- [540. Small relays of one large claim killed a node](bugs/540-relays-of-one-large-claim.md)
- [554: Reads of a large store starved its intake](bugs/554-reads-starve-intake.md)
- [651. `verify` says that a sound store of 0.2.0 has lost claims](bugs/651-verify-doubts-a-collected-store-of-the-release.md)
- [910. Adopting an absent node's copies filled two disks](bugs/910-adopting-copies-filled-the-disk.md)
- [1031. One bad page rebuilds the whole index](bugs/1031-one-bad-page-rebuilds-the-index.md)
- [1032. A dry run gave 503 in a large store](bugs/1032-a-dry-run-gives-503-at-size.md)
- [1033. `min_count` between levels, and the first search, were slow in a large store](bugs/1033-min-count-and-first-search-at-size.md)
- [1301. A restart hid a full disk until the next publish](bugs/1301-a-restart-hides-a-full-disk.md)
- [1340. The scrubber read past the head, and took a sound index for corrupt](bugs/1340-the-scrubber-read-past-the-head.md)
- [1410. A node kept its first reason for not writing](bugs/1410-the-first-reason-hid-the-lasting-one.md)
- [1460. Dictionaries pile up in a small store that drops often](bugs/1460-dictionaries-outlive-their-claims.md)
- [1651. `verify` passes over a dictionary that no claim needs yet](bugs/1651-verify-passes-over-an-unused-dictionary.md)
- [1652. The index takes a full disk's last room, and expiry frees nothing](bugs/1652-the-index-takes-a-full-disks-last-room.md)
- [1820. Fast claims make a disk with room seem full](bugs/1820-fast-claims-pass-for-a-full-disk.md)
- [1961. A stream that was held back outlived its store](bugs/1961-a-stream-outlives-its-store.md)
- [3155. Signature tables were taken from a stranger whose pid was reused](bugs/3155-tables-from-a-reused-pid.md)
- [3300. A bad sector in the newest file of the log kept a node down](bugs/3300-a-bad-sector-in-the-newest-log-file.md)
- [3301. A bad sector in the pool kept a node down](bugs/3301-a-bad-sector-in-the-pool.md)
- [3302. One flipped bit lost 64 claims](bugs/3302-one-bit-lost-a-frame.md)
- [3303. Damage at the end of a file of the pool dropped claims in silence](bugs/3303-damage-at-the-end-of-a-pool-file.md)
- [3306. No rebuild got past a bad sector](bugs/3306-no-rebuild-got-past-a-bad-sector.md)
- [3308. A bad sector among expired claims stopped all reclaiming](bugs/3308-a-bad-sector-stopped-reclaiming.md)
- [3310. A bad last sector of an index column left a node unwritable](bugs/3310-a-bad-last-sector-of-a-column.md)
- [3405. A lab with no log files answers as whole](bugs/3405-a-lab-with-no-log-files-answers-as-whole.md)
- [3613. An agent fills the disk with dictionaries](bugs/3613-an-agent-fills-the-disk-with-dictionaries.md)
- [4120. A passing read error in the log lost claims](bugs/4120-a-passing-read-error-lost-claims.md)
- [4121. A passing read error in the pool lost pending claims](bugs/4121-a-passing-read-error-lost-pending-claims.md)
- [4216. A lone node with a bad manifest answers nothing](bugs/4216-a-lone-node-with-a-bad-manifest-answers-nothing.md)
- [4340. A drain rests on damage that nobody has read](bugs/4340-a-drain-rests-on-damage-that-nobody-has-read.md)
- [4361. A reclaim threw away a damaged frame](bugs/4361-a-reclaim-threw-away-a-damaged-frame.md)
- [4362. A start wrote over the first claims of a damaged last frame](bugs/4362-a-start-wrote-over-a-cut-frame.md)
- [4532. A slow start gives up an unread part of the pool](bugs/4532-a-slow-start-gives-up-an-unread-pool.md)
- [4533. A full pool forgets what it has read again](bugs/4533-a-full-pool-forgets-what-it-has-read-again.md)
- [4612. An absent node's copies fill a third disk](bugs/4612-an-absent-nodes-copies-fill-a-third-disk.md)
- [4840. A log file that is put back is ignored](bugs/4840-a-log-file-that-is-put-back-is-ignored.md)
- [5401. A foreign event id could fit a gap in the log](bugs/5401-a-foreign-event-id-fitted-a-gap.md)
- [6050. A bad sector stopped the whole import](bugs/6050-a-bad-sector-stopped-the-whole-import.md)
- [7105. A stalled log froze a node, and a closed one killed it](bugs/7105-a-stalled-log-froze-a-node.md)
- [11000 and N4. A failed flush passes for a reboot](bugs/11000-a-failed-flush-passes-for-a-reboot.md)
- [11003. A refused note hides a later loss](bugs/11003-a-refused-note-hides-a-later-loss.md)

### Watches and the pager

- [344. Expired claims were announced again](bugs/344-expired-claims-announced-again.md)
- [370. A watch resumed across a void rewrote history](bugs/370-watch-across-a-void.md)
- [371. A resumed watch gave times in 1970](bugs/371-event-dated-1970.md)
- [372. An overtaken rise kept its `synced_at`](bugs/372-overtaken-rise.md)
- [381. A watch resumed after a crash in a drop announced everything again](bugs/381-watch-after-an-undone-drop.md)
- [382. An open feed skipped expired claims in silence](bugs/382-open-feed-skipped-expired-claims.md)
- [401. `--from now` swallowed what rose while the node was down](bugs/401-from-now-and-a-node-that-is-down.md)
- [402. Under a policy, a quiet watch died at its node's restart](bugs/402-quiet-watch-dies-at-a-restart.md)
- [403. After a move, one fall was reported as fell, rose and fell](bugs/403-pager-events-older-than-an-answer.md)
- [404. A pager that was moved in a split reported falls that never happened](bugs/404-pager-moved-in-a-split.md)
- [405. Two pagers gave different events one key](bugs/405-two-pagers-one-key.md)
- [406. A finding expired and was found again, and neither was reported](bugs/406-pager-after-expiry.md)
- [407. A pager that was moved in a split paged a retracted finding again](bugs/407-pager-pages-a-retracted-finding.md)
- [408. The pager took a proxy's 404 for a fall](bugs/408-pager-and-a-proxys-404.md)
- [409. With `--open`, a moved pager paged a finding that had never fallen](bugs/409-open-pager-pages-with-no-rise.md)
- [470. With a node down, a pager missed an expiry and the return after it](bugs/470-pager-misses-expiry-with-a-node-down.md)
- [471. A pager that was restarted after a fall lost the next rise](bugs/471-pager-restarted-after-a-fall.md)
- [472. A restarted pager missed a rise that a void made](bugs/472-pager-misses-a-rise-by-a-void.md)
- [473. `--from now` misjudged `--min-cited` and `--open` after waiting for its node](bugs/473-from-now-misjudges-cited-and-open.md)
- [480. The pager had no one way to tell which of two states was later](bugs/480-one-order-for-a-findings-states.md)
- [481. A stopped pager missed an expiry and the return after it](bugs/481-pager-misses-an-expiry-and-return.md)
- [482. A moved pager reported one fall twice](bugs/482-pager-reports-one-fall-twice.md)
- [483. A pager that was moved in a split paged again at the heal](bugs/483-pager-pages-again-at-a-heal.md)
- [484. Under a policy, a pager believed a side that lacked a fresh claim](bugs/484-pager-believes-a-side-that-lacks-a-claim.md)
- [485. A 404 from `explain` ended the pager](bugs/485-a-404-ended-the-pager.md)
- [486. `--from now` skips a backdated finding that comes while its node is down](bugs/486-from-now-skips-a-backdated-finding.md)
- [492. `--from now` paged a false fall and rise](bugs/492-from-now-paged-a-standing-conclusion.md)
- [496. After a policy is loosened, a pager misses a fall while a node is down](bugs/496-looser-policy-hides-a-fall.md)
- [543. Many slow watches killed a node](bugs/543-slow-watches.md)
- [560. A watch stopped delivering on findings with many runs](bugs/560-watch-on-rerun-findings.md)
- [573. A pager that knew 30,000 findings crawled after a move](bugs/573-pager-crawls-after-a-move.md)
- [760. A pager that was moved in a split took the far side's state for a later one](bugs/760-pager-takes-the-far-side-for-a-successor.md)
- [761. A pager with the state file of 0.2.0 paged a false fall](bugs/761-upgraded-pager-pages-a-false-fall.md)
- [762. `--from now` paged a false fall and rise of a conclusion whose roots were dated ahead](bugs/762-from-now-and-roots-dated-ahead.md)
- [763. `--from now` misjudged what stood if a witness was retracted while its node was down](bugs/763-from-now-heeded-later-retractions.md)
- [765. A moved pager reported a false fall for a whole `--at-least` after a policy was loosened](bugs/765-one-loosening-taken-for-many.md)
- [840. A pager's first start explained each finding that got a copy](bugs/840-first-start-explained-each-copied-finding.md)
- [841. A pager's first start walked the ancestry of untouched findings](bugs/841-first-start-walked-untouched-ancestry.md)
- [843. `--from now` missed a rise after a retraction that was dated ahead](bugs/843-rise-missed-after-a-retraction-dated-ahead.md)
- [845. `--open --from now` paged a finding whose resolve was retracted twice](bugs/845-resolve-retracted-twice-paged.md)
- [902. A pager's first start walks a long chain that was withdrawn before it](bugs/902-first-start-walks-a-long-withdrawn-chain.md)
- [1003, 1005. A page is delivered, refused for good, or retried](bugs/1003-a-page-is-delivered-refused-or-retried.md)
- [1012. Under a policy, feeds repeated claims](bugs/1012-feeds-repeated-claims.md)
- [1390. `--from now` beside a wiped node skips a backdated finding](bugs/1390-from-now-beside-a-wiped-node.md)
- [3000. One machine pages a regression past `--min-nodes`](bugs/3000-one-machine-pages-a-regression-past-min-nodes.md)
- [3002. The recipe's pager paged for `not-reproduced`](bugs/3002-the-triage-pager-pages-not-reproduced.md)
- [3056. A regression went out under the key of a fall](bugs/3056-one-key-for-two-reports.md)
- [3152. A watch behind a new and an old nginx gets no events](bugs/3152-a-watch-behind-a-new-and-an-old-nginx-gets-no-events.md)
- [3250. A pager took a thinned finding for one that had expired](bugs/3250-thinning-taken-for-expiry.md)
- [3251. A pager that was away during a drop missed pages](bugs/3251-pager-misses-a-page-across-a-drop.md)
- [3254. A power cut lost a stream's place](bugs/3254-power-cut-loses-a-streams-place.md)
- [3256. With a node down, a pager never reported a fall](bugs/3256-a-version-cancels-a-fall.md)
- [3263. After a power cut, `/v1/standing` gave an estimate as a fact](bugs/3263-standing-after-a-power-cut.md)
- [3264. With a node down, a pager never reported the fall of a large joined bug that parted](bugs/3264-a-parted-bugs-fall-waits.md)
- [3354. `--from now` skipped a bug that a withdrawal had raised during a refill](bugs/3354-from-now-skips-what-a-withdrawal-raised.md)
- [3355. After a refill, `/v1/standing` gave numbers that never held](bugs/3355-standing-after-a-refill.md)
- [3362. A watch was left with a position from before a record](bugs/3362-position-from-before-a-record.md)
- [3365. A moved pager missed a regression](bugs/3365-regression-after-an-unseen-resolve.md)
- [3505. After a drop, a pager on a refilled node missed a fall](bugs/3505-pager-on-a-refilled-node-misses-a-fall.md)
- [3558. A follower put a claim on a line that was cut short](bugs/3558-follower-appends-to-a-cut-line.md)
- [3564. A follower stopped once the last claim that it had printed expired](bugs/3564-follower-stops-when-its-last-claim-expires.md)
- [3565. `--from now` lost a page if its node did not answer at the start](bugs/3565-from-now-starts-late.md)
- [3571. A rebuild ended a follower that was on its first list](bugs/3571-rebuild-ends-a-followers-first-list.md)
- [3761. The replay of a thinned finding made up a fall](bugs/3761-replay-makes-up-a-fall.md)
- [3762. A pager lost its place once the claim there had expired](bugs/3762-pagers-place-expires.md)
- [3768. A watch put a page on a line that was cut short](bugs/3768-watch-appends-to-a-cut-line.md)
- [3770. After a rebuild, a pager took a thinned finding for one that had expired](bugs/3770-thinning-after-a-rebuild.md)
- [3771. A pager that was restarted held back news for ever](bugs/3771-held-news-waits-for-ever.md)
- [3772. A joined pager missed a regression of a bug that was linked to an older one](bugs/3772-stand-in-misses-a-regression.md)
- [4035. After a rekey, `/v1/standing` applies a later revocation](bugs/4035-after-a-rekey-standing-applies-a-later-revocation.md)
- [4151. A watch misses what agents do during a restore](bugs/4151-a-watch-misses-live-news-in-a-restore.md)
- [4240. A watch passed over an expired finding in silence](bugs/4240-a-watch-passed-an-expired-finding-in-silence.md)
- [4241. A resolve that closed nothing pages again](bugs/4241-a-resolve-that-closed-nothing-pages-again.md)
- [4242. A moved joined pager misses a regression](bugs/4242-a-moved-joined-pager-misses-a-regression.md)
- [4244. Going back changes a repeated report's key](bugs/4244-going-back-changes-a-repeated-reports-key.md)
- [4246. A void and a restart hide a rise and fall](bugs/4246-a-void-and-a-restart-hide-a-rise-and-fall.md)
- [4400. A pager lost a thinned finding's regression](bugs/4400-thinned-findings-regression-is-lost.md)
- [4401. A watch lost its place at a revocation among expired claims](bugs/4401-revocation-among-expired-claims.md)
- [4564. A pager behind a balancer reported a false fall](bugs/4564-a-pager-behind-a-balancer-reports-a-false-fall.md)
- [4565. A pager that was stopped in a dispute gave no warning](bugs/4565-a-pager-stopped-in-a-dispute-gives-no-warning.md)
- [4633. A watch stalls after a split on a hot finding](bugs/4633-a-watch-stalls-after-a-split-on-a-hot-finding.md)
- [4692. A moved joined pager pages an open bug again](bugs/4692-a-moved-joined-pager-pages-an-open-bug-again.md)
- [4693. An upgrade stops a running follower](bugs/4693-an-upgrade-stops-a-running-follower.md)
- [4694. An upgrade makes a stopped pager skip](bugs/4694-an-upgrade-makes-a-pager-skip.md)
- [4695. An upgrade makes a stopped pager report a false fall](bugs/4695-an-upgrade-makes-a-pager-report-a-false-fall.md)
- [4923. A watch that was behind fell further behind](bugs/4923-a-watch-that-is-behind-falls-further-behind.md)
- [5000. After any void, a pager paged a bug that it had reported as expired](bugs/5000-after-any-void-a-pager-pages-an-expired-bug.md)
- [5030. A pager that was behind many voids never reported again](bugs/5030-a-pager-behind-many-voids-never-reports-again.md)
- [5031. Each retraction of a shared log stalled every pager](bugs/5031-each-retraction-of-a-shared-log-stalls-every-pager.md)
- [5033. Forty imports of one folder stalled the pager](bugs/5033-forty-imports-of-one-folder-stall-the-pager.md)
- [5114. A feed resumed at a wrong place after a rebuild](bugs/5114-a-feed-resumed-at-a-wrong-place-after-a-rebuild.md)
- [5903. A joined pager that is behind misses a fall and a rise after its group parts](bugs/5903-a-joined-pager-misses-a-fall-after-its-group-parts.md)
- [5960. A pager that was behind paged a finding after reporting it as expired](bugs/5960-a-slow-pager-pages-an-expired-finding.md)
- [5961. Under a total, a joined pager that was away during a drop never reported its bug's fall](bugs/5961-a-joined-pager-never-reports-a-fall-after-a-total.md)
- [5962. A joined watch that started afresh after a drop missed that an older finding had taken the lead](bugs/5962-a-joined-watch-afresh-misses-a-change-of-leader.md)
- [5963. A pager that was behind paged expired findings when the fall and the rise had one horizon](bugs/5963-a-slow-pager-pages-what-the-far-horizon-took.md)
- [5966. With a node down, a joined pager holds back a fall](bugs/5966-with-a-node-down-a-joined-pager-holds-back-a-fall.md)
- [6181. A joined pager never reported that a bug had expired](bugs/6181-a-joined-pager-misses-an-expiry.md)
- [6182. A killed follower stops for a claim that it had printed](bugs/6182-a-killed-follower-stops-for-a-claim-that-it-printed.md)
- [8500-8503. The new pager missed or repeated pages](bugs/8500-the-new-pager-missed-or-repeated-pages.md)
- [8501. `--from now` went by dates while its node was down](bugs/8501-from-now-went-by-dates.md)
- [11002. A power cut takes the times of arrival](bugs/11002-a-power-cut-takes-the-times-of-arrival.md)
- [11402, 11420, 11802 and 11210. The pager's memory lost track](bugs/11402-the-pagers-memory-lost-track.md)
- [11403. A second resolve hides a regression](bugs/11403-a-second-resolve-hides-a-regression.md)
- [11408, 11800, 8501b, 10910, 11401, 11401b and 13000. `--from now` asked a node that could not know](bugs/11408-from-now-asked-a-node-that-could-not-know.md)
- [11412, 11417 and 11400. Events did the pager's work, and reset its timer](bugs/11412-events-did-the-pagers-work.md)
- [11707. One machine's verdicts page in spite of `--min-nodes 2`](bugs/11707-one-machines-verdicts-page.md)
- [12102, 13001, 13002 and 13400. A killed pager's command delivers a rise after its fall](bugs/12102-a-killed-pagers-command-delivers-late.md)
- [12109. A pager remembers only one busy agent](bugs/12109-a-pager-remembers-one-busy-agent.md)
