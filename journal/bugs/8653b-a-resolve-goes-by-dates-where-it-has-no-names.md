# 8653b. A resolve hides a regression that an agent's clock dates before the finding's latest 32,768 sightings, or a conclusion whose new root has the very date of an old one

A model found this on real processes. It is open. [Its case](../../test/open/8653b-a-resolve-goes-by-dates-where-it-has-no-names.py) is expected to fail.

A resolve hides a regression whose date it lists, where it has no name to go by.

**Steps:** an agent makes 34,000 sightings of one bug, which is resolved. Its clock goes back past nearly all of them, and it sees the bug
again. In a second finding, it concludes from a crash, which is resolved, and later from a new crash with the very date of the first.

**Right:** open_count 1 in both, as with later dates (CONTROL).

**Promise:** "no wrong clock hides" a regression (docs/triage.md).

**Cause:** a resolve names its finding's latest 32,768 claims. Older ones, and roots in other findings, go by their dates (claim/named.go).

Topic: Counting
