# Resolves and voids across an upgrade, and equal dates

A model found these, by testing [a resolve lists what it closes](../design/a-resolve-lists-what-it-closes.md) on real processes, some of them of 0.5.0.

## 8650. An upgraded node hid regressions that 0.5.0 showed (fixed)

Resolves go by date until `upgrade finalize`, and the code that dated a sighting after a fast one had been deleted. In a lab of one old and one new node, a resolve that was
five minutes ahead left the open count at 0 after a new sighting. A retry across the upgrade made a second claim.

| Option | Verdict |
| --- | --- |
| Refuse a resolve from a doubtful clock below level 5 | Not built. The nodes of 0.5.0 would still sign one. |
| Refuse the sighting | Not built. Its retry has the same date, so the regression is lost. |
| Keep 0.5.0's rule until the finalize | Not enough: a resolve can be ahead of the finalize too. |
| **Keep it for each resolve that goes by date** | Chosen. A lab that began at level 5 never runs it. The old tests are back. |

## 8651. Another agent's date closed a regression (fixed)

A listed date held for every origin. With clocks of whole seconds, a busy finding lists nearly every second, so a slow clock always hit one.
Dates in whole milliseconds are now listed for their origin. To list all so would reopen a bug whenever a late copy of a run comes to stand. Coarse dates now pay that price.

## 8652. `void` through a node of 0.5.0 left claims in silence (fixed)

That node answers with spans, and neither ids nor doubts. The command took it for nothing to do, and exited with 0. It now exits with 1.
Below level 5 a new node cannot name claims either, but says so, and nothing is lost by waiting.

## 8653. An origin's own dates (fixed in part)

[A resolve now names its claims](../design/a-resolve-names-its-claims.md), which leaves 8653b.

After 18,000 sightings in a few seconds and a resolve, a new one that its origin dated 3 s back was closed: it lay in that origin's span. So is one with the very date of a listed one,
as in a batch with one `default_at`. By reading, so is a pipe's second crash within 5 s of its first, if a resolve has listed the first and has yet to reach the pipe's node.
The histories differ in what the resolver held, so this is no limit. A count in each span would tell, but expiry changes what is held. A node could also move a new sighting off the dates of a resolve that it has.

## The history checker

It took a resolve to close anything that was sent in time. It now reads the block, and a claim must be open if no resolve lists its time.
Two planted bugs check that: one closes what a resolve never saw, and one leaves out what it did.

## Limits that the model agreed with

- A job's second log that the resolver had not seen (824), or a second attempt of that job on the fixed code: the same calls.
- A crash of code that was built before a resolve with no `at` (5092b): the fix may be older or newer than that build.
- A pending resolve lists only its parent, since its node cannot know which of its sightings are in that finding. That errs towards open, and `resolve` refuses it without `--allow-pending`.

## Fault tests on a starved machine

At a load of 300, `TestCrashes` failed twice, by links that timed out and by answers of `too-slow`. Its outcome "level" needs all five nodes to show one digest in one poll, which such a lab may never do.
`TestSplits` failed once on a watch's last word, under the earlier checker too. That node's watches were still sending, in bursts 1.4 s apart, when 1.5 s of silence ended the drain.

## The checker contradicted itself

The tightened checker then failed `TestAvailability` with an open count of "at least 8 and at most 7". One resolve had closed a report's date, and a later one its job's build.
The lower bound asked each resolve about the later of the two times, and so took the report for open. It now asks about each time. The product's 7 was right.

Topic: Counting
