# 11403. A second resolve hides a regression

A model testing real processes stopped a pager. A resolve closed one of two witnesses, a third came, and another agent recorded the same fix. The pager said nothing.

The node replayed only the last resolve, to see whether the finding had fallen. It now replays each one since the remembered sightings.
With more than 16 it says that the finding fell, which bounds the work and may cost a needless page.

`TestARegressionIsPagedThoughALaterResolveClosesNothing` shows it.

Topic: Watches and the pager
