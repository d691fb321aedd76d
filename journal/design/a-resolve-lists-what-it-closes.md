# A resolve lists what it closes

Bugs 3352c, 824, 3060, 3060c, 7002, 5097 and 5092b. It supersedes [dating by what was heard](dating-by-what-was-heard.md).

## The problem

The open count compared a resolve's date with a sighting's, which come from two machines. Each case hid a regression on real processes: a clock 3 s slow, which a lab leaves alone (3060c);
a runner that stalled as it first heard the time (7002); a fast resolver and a conclusion (5097); a crash in the fix's own commit (3352c).
Two files of special cases moved or marked sightings whose node held the resolve. They could do nothing for one whose node had not heard of it.

## Options

| Option | Verdict |
| --- | --- |
| Sign the fix's time, and put a sighting after any resolve that its node holds | Not built. In 3060c the observer is cut off, and in 7002 it has just booted, so neither holds the resolve. It also keeps the marks and their retries. |
| List each origin's latest date | A prototype's first form. A clock that steps back hid a regression (5097b). |
| List ids | Not built. The index has no ids, and a run's time belongs to a claim in another finding. At 40 bytes each, they need spans of dates all the same. |
| List dates for each origin | The prototype's. When a run's first claim is retracted, its copy stands with the first's date, under another origin, and would reopen the bug. |
| **List dates, for any origin. Past 4,096, one span for each origin's older ones** | Chosen. The count already gives each root a time, so only the test of that time changes, from "not later" to "listed". |

## Details that mattered

- **A `built_at` and an `at` are different kinds of time.** They shared one number. It now has a flag in a low bit, so all the rules on a run's first claim stay as they were.
- **The newest root is not enough.** A conclusion kept only its latest root's time. With a slow clock the new root is the earlier, and the listed one hid it.
  A second flag says that there were several, and then the conclusion itself must be listed. `TestAConclusionWithANewRootReopensThoughItsOldRootIsDatedLater`.
- **One span for all origins** would swallow a slow clock's regression in any hot finding. So spans are by origin, and hide only an origin whose own clock went back into its old span.
- **A batch.** A resolve lists the items before it. One that waits for its finding to be stored would also see those after it, so their dates were taken out. Superseded: [a batch is stored up to each resolve](../bugs/11311-a-resolve-in-a-batch-closes-the-wrong-sightings.md).
- **A retry** would list a regression that came since. It takes the list of the held resolve that otherwise has its id. A new one is refused while the disk is in doubt.
- **A resolve whose parent its node lacks** lists only that parent, since the node cannot know the finding. We had not taught the history checker that, and `TestSplits` failed on such pending resolves.
- **Expiry** kept each origin's latest sighting, as the one that could be open. It now keeps the latest open one too, and under a total each resolve that closes what later ones do not.
- **Tools compared `resolved_at` with their own dates**: MCP to tell a repeat from a new sighting, and the importer to share one date in a pipe. The pager took a new `resolved_at` as its sign of a further resolve, which one that is dated ahead masks.
  MCP now asks whether its claim is closed, the importer goes by any resolve, and a finding shows how many `resolves` it has.

## Cost

- Needless reopenings: an old sighting that was on its way, a job's second log (824), a crash in old code after a resolve with no `--at` (5092b), and a finding that is joined later. Each is evidence that the resolver had not seen.
  `--built-at` with `--at` prevents them. Once a finding has a `built_at`, a resolve needs `at`, which ends 3352c.
- A resolve is up to 160 KiB, and signing one goes over its group's claims. We did not time that.
- The history checker cannot know what a node held. With bounds alone it missed a planted bug, so it also reads each resolve's list from the audit's blocks.
- Below level 5, dates decided alone, since the special cases were gone. Superseded: [they are back](../bugs/8650-resolves-across-an-upgrade-and-equal-dates.md) for resolves that go by date.

Topic: Counting
