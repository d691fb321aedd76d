# 216: Back showed a body that had been withheld

**Found by** a model, in an earlier check. Read a claim on the page, leave it, have it withheld, and press Back: the body showed until the node answered, and for good if the node was down.

**Cause.** The page keeps each view for Back, and kept its bodies too. A hidden tab is not refreshed either.

**Fix.** A view that is left or hidden has its bodies and evidence emptied. [slow-and-frozen-callers.md](../design/slow-and-frozen-callers.md#text-that-is-withheld-while-the-reader-is-away-2318e9d) says why views are still kept.

**Test.** `TestTextThatMayHaveBeenWithheldMeanwhileIsNotShownAgain` goes back to a list, a finding and a claim in a browser while the node is down, and then hides the tab.

**Cost.** After Back a body reads "…" until the node has answered.

Topic: The API, clients and the page
