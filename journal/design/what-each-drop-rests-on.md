# What each drop rests on

A drop cannot be undone, and many losses came of one that rested on a guess. This lists each place in a node that decides to discard a claim. Backups, damage and files are not here.

## A cut

| Decision | Where | The fact | The guess that it replaced |
| --- | --- | --- | --- |
| Claims may go at all | `Machine.holds` | A signed policy, which no later one has loosened | |
| Nobody has taken it back | `Machine.due`, `speaksForLab` | Its grace has run on the monotonic clock, and the leader is in touch with a majority | That a ready side knows the latest policy (3522) |
| A claim is old | `Machine.surely` | [Lived time](age-is-lived-time.md) | That three hosts are right (3507) |
| The store is over its total | `judgedFar`, `Collector.look` | The claims that a cut has judged and kept, and the young ones | That all which are held will stay (3501) |
| No second witness is on its way | `Table.allMarked` | Every node's mark, or a whole grace of its silence | That a full disk cannot wait (3510) |
| No restore is half done | `restores`, `Machine.awaitsRestore` | Its agent's word, or a grace of silence | One step of silence (3528) |
| Which rules say what stays | `Cut.Level` | The level that proposed the cut | The present level (4009) |
| The policy does not keep this claim | `marking` | One snapshot with every signer known, brought up to date in the writer's own turn | |
| No pending claim needs it | `Awaited`, `Compactor.Await` | The pools of all that marked, copies included | That an old copy is stale (3525) |
| A peer has been offered it | `Copies.Unspread`, the file `unspread` | A confirmed second copy, or a finished handover | That a follower has nothing of its own (3520) |
| A follower may drop | `Machine.Synced` | It holds all that a peer at that cut does | |

## The pool

| Decision | Where | The fact |
| --- | --- | --- |
| An old block in transit goes | `DropTransit` | Its stamp says that no node counts on this copy. The node then compares itself with its peers. |
| An old copy is not accepted when its parents come | `Collector.expired` | The latest policy's cut has passed it, no pending claim was known to cite it, and it can change no kept count. Any error or link accepts it (3504). |
| An old copy goes | `DiscardCopies` | Its own node lists it as accepted after a wait, and holds it no more. It has lapsed on both, and nothing younger waits for it. |
| A stranded record leaves | `shedStranded` | The log still has it, and the manifest lists the ancestors that it waits for. |
| A replayed block leaves | `replay.go` | The log has it as accepted. |
| A purge | `PurgePending` | The operator's token. |

## What is still no fact

- Silence for a grace is taken for death. The majority of an uneven split can [drop one of two witnesses](../bugs/145-split-lost-both-witnesses.md).
- A holder that missed a cut lets its old copies' parents go, as the lab has. If the claim's node has lost its disk too, that claim can never be accepted.
- A claim's date is taken to be right, [which a cut-off node cannot always know](../bugs/4300-a-clock-that-stood-still-dates-claims-that-expire-early.md).

## Other options

| Option | What is against it |
| --- | --- |
| Only marking discards, so every old copy is accepted and keeps its parents | It was built. Expired claims came back, and one stale copy reopened a fixed bug for good (4010). |
| Remember one position in the log, from which a node's claims may be unshared | Not built. After a crash it would also spare claims that were shared, and bring those back. |
| A full node drops alone | Not built. It would be at another cut than its peers, so nobody would cover it. |

## Cost

Nothing expires while half of the permanent nodes are away, even one of two. A full disk can stay full for a grace longer. `retain --now` ends either wait.
`retain` exits 1 in a minority, unless the policy says `--now` and keeps no more than the last.

Topic: Expiry
