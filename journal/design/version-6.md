# Version 6 of a block: reports, keys and own time

## The problem

Six open bugs gave wrong counts, and several had come from the fix of an earlier one.

| Cause | Bugs | Remedy |
| --- | --- | --- |
| A claim named one run, so `import --run` sent a second claim for the file, and guessed from stale reads whether that was safe | 474, 808, 896 | `report` |
| The importer read what had been withdrawn, and knew a line only by its run | 815 | `key` |
| A retraction took its parent's clock, and withdrew all below that | 720, half of [1008](../bugs/1008-retraction-of-an-unknown-parent.md) | Own time |

[docs/concepts.md](../../docs/concepts.md) has the rules. The version also has room for `method`, `same_as` and `built_at`, so that those need no further one.

## Other designs

These figures are from a prototype: a model of four nodes, run on 3,000 invented histories with every fault but wrong clocks. Compare its rows, and read no rate from it.

| Design | Count too high, too low | Why not |
| --- | --- | --- |
| The rules before | 43, 9 | |
| The node's clock in the id, and retractions that list what they saw | 639, 66 | Racing imports share out the runs. A lost parent that is sent again gets a new id, so its children wait for ever. |
| A signed time beside the id, the earliest winning | 0, 0 | One id then has several blocks, so digests, repair, the pool and the ledger must all converge on stamps. |
| This one | 5, 5 | |

## Choices made in building it

**The index keeps its version.** A rebuild takes minutes on a large store, and going back before `finalize` would take another. So all that is new hangs on two spare bits of a row, which only a block of version 6 sets. 1a5a7f9 verified and served a store that this release had written below level 3, with no rebuild either way. It has three prices:

- Old indexes lack a derivation's own time. It lies between the `at` and the clock, so the block is read only when a retraction's time falls between those.
- The table of runs has hashes of their text, and a report has only a digest. So any report marks its finding as one whose runs may be shared, and readers go over it.
- No table has keys. They matter only once an origin has a retraction in the finding, or a void, and a reader then lists the finding's names once and keeps them.

**A statement can now bring down a conclusion elsewhere.** The model had no conclusions, and missed this. An old claim that arrives already retracted or voided spends the key of a later root. Only retractions could do that before, and watches, kept reckonings and expiry all listened for those alone. The writer cannot tell whether a claim is withdrawn, since that depends on records. So it marks each named statement that comes after a keyed observation with a clock as high, unless its signer is new to the finding, and lists it with the retractions.

**Acts are kept as a forest.** A late claim with an early id can take a report from one act to another. Working all acts out again would cost a sort of the finding each time. Each name instead remembers its first sighting and the run that it hangs from, and a change disturbs the two acts alone.

A job links all its reports, so a claim out of order has far more claims judged again than a plain run does. These are the seconds spent reading a finding while twenty imports of one log of 256 reports arrive latest first, in one run each:

| | Copies, and last their named original | Each under a name of its own |
| --- | --- | --- |
| At first | 3.6 | over 16, and stopped |
| The dossier remembers the hashes that break ties of clocks | 0.7 | 13 |
| A report disturbs nothing until some claim gives it as a run | 0.7 | 0.05 |

**One number for a run and for its act.** The model kept them apart, which would double the work in findings with no report. They differ only where one name is both a run with reports and a report. Joined, a log that was first seen plainly, and then under a name, reopens nothing when it comes a third time.

**A conclusion ties its roots' reports too,** in the order of their digests. Without that, 808 came back one step up, for agents who each conclude from their import. The order of ids would have meant reading the log for every root of an import, since those share a clock. A run counts once for each of its reports towards the limit of 256.

**A repeat has the reason of what it repeats,** `retracted` or `voided`. A new reason would have reached every program that knows the list.

**Expiry keeps every claim with a key** for as long as its finding stays, as it does those with a run. To keep only the withdrawn ones would let a later retraction forget the rest. So lines that are imported from files no longer thin out.

**A wrong guess: a key for every line.** The design gave a line that follows a retraction in its file a key of its own. But the next import makes a new retraction, which spends that key, and the file then ends at 0. Making the retraction repeatable fails for pipes, and for a file that is edited. So a line gets no key if its import has retracted in its finding, and [815](../bugs/815-json-lines-again-undoes-a-retraction.md)'s reading of the finding stays for that case alone.

**Below level 3** the node heeds a key without signing it, and signs a report as the second claim that the importer used to send, by the same rules. It judges by what it holds, and refuses while its disk is in doubt. A request first looks for its older form, in labs that have been below level 3, so a retry across `finalize` makes no second claim. To bound that by the time of `finalize` would miss a node that heard of it late.

## Tests

The store's oracle learnt the rules first, and shares no code with the store. The two agreed after each claim in crowded findings on 100 seeds, in any order of arrival, and through collections. The fault tests' checker judges reports, keys and own times, and catches two new planted bugs. At first it allowed either sort of retraction in a lab that is finalized midway, which its exact audit then refused. It now reads the version from the exported blocks. It also left open which of a conclusion's roots comes first, and so once failed a lab that was right. The judge in `echomem load` still goes by id. We expected backdated traffic to tell the two rules apart there, but no count differed in 8 s of it: its retractions are never backdated, and its parents always are.

## Cost

Plain claims have the same bytes. In three alternating runs on a busy machine, decoding took 1,127 to 1,408 ns before and 1,159 to 1,286 after. Indexing a claim with a run took 2,231 to 2,417 ns before, and 2,283 to 2,548 after. A key adds 23 bytes to a block with a run, and a report 16 more.

| Import on one node, three alternating runs | Before | After |
| --- | --- | --- |
| 10,000 results with `--run` | 1.18 to 1.68 s, 20,000 claims | 0.78 to 0.97 s, 10,000 claims |
| The same again, by another agent | 5.4 to 6.1 s | 0.91 to 1.04 s |
| 10,000 results with no `--run` | 0.77 to 0.93 s | 0.73 to 1.05 s |
| 1,000 lines with a run | 0.20 to 0.36 s | 0.10 to 0.13 s |

Topic: Claims and records
