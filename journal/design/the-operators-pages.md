# Halving the operator's pages

The guide, the page on expiry and that on containers had 9,434 words, because each fix had added its corner case. Installing a lab and mending one were mixed,
and an operator had to paste seven shell functions from the page. They are now four pages of about 5,400 words.

## What was chosen

- **Tasks and troubles are apart.** `operations.md` is followed in order. `troubleshooting.md` is entered from an alert. One test still runs the shell blocks of both, on one lab, with the same checks.
- **The functions are `deploy/lab.sh`**, which ships in the archive, so a fix reaches operators with the release. When [pasted copies were faulty](../bugs/111-archive-emptied-the-backup.md), the changelog had to ask for them to be pasted again.
  It is sourced, and has no subcommands: the functions keep their names, so scripts that were written from the old guide still work.
- **Flags and settings are left to the reference**, and reasons to this journal.

Reading the pages side by side showed one fault. The guide backed up into a folder `archive`, and the recipe for reading an archive founded a lab in that same folder
and restored a file that no step had made. Each had its own passing test. The recipe, and its test, now restore the guide's folder.

## Why the old releases are still built

`TestEarlierReleases` builds 0.1.0 and 0.2.0. We meant to delete it in favour of recorded stores, but those do not cover as much:

| | 0.1.0 | 0.2.0 |
| --- | --- | --- |
| A store | Recorded | Recorded, after a drop |
| A pending pool, and an export | Recorded | Not recorded |
| A pager's state | It had none | Not recorded; a unit test has its own text for the old form |
| The old program refuses a store that the new one has opened | Needs the program | Needs the program |
| The changelog's steps on a running lab, and the old clients | Need the program | Need the program |

Recordings could close the second and third rows. The last two can go only with the promise that such a lab upgrades in one step.

## Details that left the manual

The manual said these until this change.

**Membership**

- `found` leaves `authority.key.founded`, and `--no-found` puts `await-found` in each bundle. A node that has lost some records learns them from a peer, and refuses to start if it knows of none.
- A node logs and ignores an agent's key file that it cannot use. A curator's links hold until they are retracted or voided, or it is revoked.
- A rekeyed node stays on the roster, and stays permanent or ephemeral. Two machines on one ephemeral bundle get a warning. A running ephemeral node refills the permanent ones if they lose every disk.
- A retired node still answers reads, and `upgrade finalize` does not wait for it. It takes publishes only if every node is retired. Giving its name to another machine ends its handing over, and so needs `--replace`.
- Nodes use zones as soon as the roster has two. Once they are required, `drain` needs two zones. A node whose `zone` is changed to one that has other nodes first copies its claims outside it, and answers 202 meanwhile.

**Backups**

- Forgetting also keeps the last older snapshot whose node lacked nothing, or an earlier one if that is damaged. It fails if the newest is damaged. `--repair` may leave older snapshots damaged.
- A run that finds claims missing only warns if its node may be behind, and stops failing once the horizon has passed them.
- Records and retractions are kept twice, and restored first.
- If every disk is damaged but not lost, reads go on, and `backup` fails until a restore unless it passes `--stale`.
- Restored claims expire again. If some do while a large export is being restored, `restore` fails: end the policy, and run it again.

**Expiry**

- What decides a kept finding's count is its conclusions and resolves, its claims with a `run`, a `key` or a `built_at`, and each origin's earliest and latest without one.
  A finding that may have fallen below `--keep-count` stays whole until its last retraction is old too.
- Under a total, a kept claim keeps the original that it copies and its finding's latest resolve, and a link keeps its witnesses. `nodes`, `methods` and `first_at` are of the witnesses that are left.
- A pending claim on an absent node keeps its parents only if that node holds them. A second copy of a pending claim, whose original was accepted and expired while its holder was away, stays until it is purged.
- A looser policy takes the horizon back to none for a grace, and an expired id then gives 404. A retry from before that change gets 410 if it would have to follow a later claim of its agent.
- `--now` waits 5 s for an absent node during its first grace, and later policies do not inherit it. A policy also needs `--yes` on a node that is catching up or reaches no more than half of the lab.
- A move of the horizon waits up to a grace for a heal, and spares what a running restore has brought. Once a policy's grace is over, a full node drops without waiting for the others.
- A node leads no drop for a grace after the lab's time leaps by over 5 s, or after it starts and hears under three hosts.
- A disk that 0.1.0 filled can be upgraded and then given a policy: the node holds about 55 bytes a claim in memory until it has dropped. A full node that loses power in a drop rebuilds its index.

Topic: Running a lab
