# 11902. The page shows withheld words as a reason

A model testing real processes found it. A reader opened a finding that had a similar one, and left it. Both were withheld, the node was paused, and the reader went back. The reasons under "May be the same bug" still quoted the bodies.

**Cause.** A view that the reader returns to hides what is marked as withholdable, and the reasons were not marked.

**Fix.** They are marked. No other part of the page takes words from a body or evidence without the mark.

**Cost.** None.

**Test.** `TestWordsOfABodyAreNotShownAgainAsAReason`, in a browser.

Topic: The API, clients and the page
