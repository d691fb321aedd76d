# 646. Two tests failed by chance in one run of CI

Both failed at 51fc738, on a machine that was short of processor time, and had passed in every earlier run.

**`TestAClaimSaysWhyItDoesNotCount` showed a fault of the page.** The browser reported an inline style that the page's own policy forbids. Its hash was that of `min-height: 16px;`, which a kept view has where its text is hidden.
Showing such a view over another copied the attribute with `setAttribute`, so the browser refused it, and the reader could lose their place. Styles are now copied through the element's `style`.
`TestAViewThatKeepsItsHeightsCanBeShownOverAnother` does that directly, and fails without the fix. We did not find why that run showed a kept view at all.

**`TestAnIdleLaneGivesWayToANewcomer` waited for the wrong thing.** It waited until a connection was on the list of those that may be closed, which a busy one is too. If its goroutine was then held up, it became idle
last, and another was closed in its place. The test now waits for the lane's own mark, which is set once the connection has its place. Its assertion is unchanged. We found this by reading, and did not reproduce it.

Neither fix costs anything.

The run before last had failed ten tests of real processes, while another job took the machine's load to 390. They passed in both runs after it.

Topic: Tests
