# An unchanged file is the same requests

Bugs 3555 and 3556.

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
- A file's observations are taken for new once its first four keyed lines have all expired. Each retraction and resolve is looked up at every import, which takes one or two reads.

Topic: Importers, agents and the page
