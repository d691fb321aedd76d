# 4595. After any restore, each new ephemeral machine puts off the whole lab's expiry

Found by a model that tested a fix from outside, before any release had it. Once a lab has had a restore, each new ephemeral machine holds up the whole lab's expiry for 10 s, however long ago the restore ended.

**Steps:** a restore brings some claims and finishes. Later, under a policy with a step of 1 s, a new ephemeral machine starts every 5 s. CONTROL restores nothing.

**Right:** the horizon goes on moving. It stands still instead, until a move has waited for the longest of --at-least, the grace and a minute.

**Promise:** drops wait only "during a restore of old ones" (docs/expiry.md), and a policy keeps a fixed amount.
Cause (read, not traced): a new node takes each old hold as open until its first pull ends. host.Standing then sets Restoring, which spreads as RestoringAt.

**Fix.** A hold puts off cuts only on a node that is ready. The test is `TestAnOldRestorePutsOffNoCutWhileDisksAreRefilled`.

Topic: Backups and exports
