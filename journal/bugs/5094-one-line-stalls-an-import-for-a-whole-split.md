# 5094. One line stalled an import for a whole split

Found by a model that tried to break the fix of 3568. A line that named a finding from the other side kept 3,000 plain lines waiting.

**Cause.** An item's `undecided` was waited out, as the whole batch's is.

**Fix.** That of [5093](5093-a-line-that-is-put-off-escapes-a-retraction.md).

**Test.** The same.

Topic: Importing
