# 11901b. Without `--joined`, `findings --open` still lists a member of a joined bug that was resolved through another member

A model found this on real processes. It is open. [Its case](../../test/open/11901b-the-open-list-has-a-member-of-a-resolved-bug.py) is expected to fail.

Three agents see crash A, and one sees B. A curator joins them, and B is resolved, which closes the sightings of both. `findings --open --min-count 2` still lists A.

**Promise:** (a resolve closes the sightings in the finding and its group), and `findings --help`: "--open: leave out what is resolved".

**Cause:** without `joined`, the API's `open` and `min_count` (internal/query) go by a finding's own resolves.
With CONTROL the resolve names A.

Topic: Counting
