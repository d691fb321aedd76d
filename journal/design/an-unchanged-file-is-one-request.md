# An unchanged file is the same requests

Bugs 3555, 3556, 4675 and 4752.

## The problem

A JSON line with no time was a new claim at each import. A key kept a retracted observation out. But a resolve can have no key, and a line after the file's own retraction got none.

## Options

| Option | Verdict |
| --- | --- |
| Skip only the retractions and resolves that were made before | Built as a draft. The observations were still new, so the order changed: bugs reopened, and counts rose or fell (3750 to 3752). |
| Skip every line that was made before | Built as a draft, and counted right. But a second import then vouches for no second copy, and scripts see `published` fall to 0. |
| Date lines by the file's time of change | An old file's claims would be born expired. Not built. |
| Give resolves and retractions a key | Needs a new version of blocks, and lines with a `run` still need looking up. Not built. |
| Send each line again with the date of its earlier claim | Chosen for observations and derivations, which are then retries with a true status. The rest are skipped (4671). |

A line that is keyed by its place shows that the file was imported, and when. Other lines are matched by all that they say, among the agent's claims since then.
Once a line is new, so are the file's later ones in its finding (4675, 4730). A test imports 200 random files again and again, with other claims between, and no count changes.

## Cost

- A second import lists each of its findings. In the second draft, 30,000 took 9 s, not 1.6.
- A file with no line that is keyed by its place goes by its time of change. An equal claim that the agent has made since, in any way, passes for that line. Touching the file ends that.
  The import waits up to 5 s for that time to pass. A file that is dated further ahead is new at each import.
- Each retraction and resolve is looked up at every import, which takes one or two reads.

## Recording the place

Matching by likeness guesses, and each patch moved the error: 4675 to 4730 and 4731, and those to 4752. An equal resolve may be this file's or another's, and no claim said which.

| Option | Verdict |
| --- | --- |
| Match each finding's lines, in order, with the claims since the file's date | Reasoned. It mends 4752, but takes a second file's resolve for the first's, and still believes a clock. |
| Hide the place in the microseconds of the date | Reasoned. Each file would wait up to a second, or be dated back. |
| A key on resolves and retractions | Reasoned. A line with a `run` or its own `key` would still be guessed. |
| **A `line` on every claim whose key is not its place** | Chosen. It needs version 7 of blocks, and so feature level 4. No count or index reads it. |

A line whose claim is held is never made again. That alone would let an expired observation come back after its file's resolve, and a resolve that was refused at first close the file's own regression.
So a line that is not held is sent with its first date, which any later line's claim gives. It goes as `at`, since a node would move a `default_at` past the file's retractions.

We first meant to date all of a known file so. But a place hashes only the file's date and its bytes so far, and builds give many files one date. A new file with an old first line would have been dated back,
and so would the rest of an import that was killed. Hence the lines after the last held one are new.

**Cost.** Such a block is 18 to 26 bytes longer, and de97a1f cannot read it, in a proof or a backup either. A first import looks up each retraction and resolve, and about 12 other lines in 4,000.
Matching by likeness stays, for claims from below level 4.

**What is left.** Expired lines after a file's last held one are new. A node that may lack a file's claims [is waited for](../bugs/5560-an-import-on-a-refilling-node-resolves-again.md). Where an agent has over 1,000 claims in a finding, only those since a minute before the file's date are read.

Topic: Importers, agents and the page
