# 11213. Each root loaded its whole group

A model testing real processes found it. Four agents reported one crash in 20,000 jobs that all printed the same log, and two concluded from 1,000 of their sightings each.
One list of findings then took a node of 22,000 claims past 2 GiB, and got no answer.

**Cause.** In a large finding, a conclusion's root is judged in the *home* of its group: the sightings that runs and reports connect. The one report made the whole finding one group.
The home was kept under the root's own name, so each root loaded a copy, and a request held up to 4,096 of them.

**Fixed.** A home is kept under every name in its group, so it is loaded once. A request holds at most about 256 MiB of homes, and then starts again.

A load still does not give up with its caller, or a finding that takes longer than one deadline could never be read. Its work now grows only with the finding.

**Cost.** About 200 bytes for each name of a home that is in memory.

`TestRootsInOneGroupOfALargeFindingLoadItOnce` shows it: four times the sightings took 14 times the bytes.

Topic: Counting
