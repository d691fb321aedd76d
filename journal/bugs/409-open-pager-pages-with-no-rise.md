# 409. With `--open`, a moved pager paged a finding that had never fallen

Found by a model that tested resolves. A resolve dated before both observations leaves the finding open, and makes no event. After a move the pager saw a later `resolved_at` than it remembered, and took it for a fall and a rise.

It now remembers the finding's `last_at`. Only a resolve that is no earlier, and so closed all that was reported, means that the finding has come back. The time of the report was the other choice,
and would miss a fix that landed between the last observation and a late page. It costs one field in the file.

The row "a resolve that closed no report" of `TestAMovedPagerBelievesOnlyWhatIsLaterThanItsReports` reported `+f` without the fix.

That rule lost a real page in [3365](3365-regression-after-an-unseen-resolve.md), and is gone. A resolve that closed nothing now repeats one page, at the next start that cannot resume. The row is now "a resolve that it did not see".

**Ended** by [a change of rule](../design/a-pager-reports-the-present.md): the pager reports how things stand, and replays nothing. What is said above of open cases is from before that.

Topic: Watches and the pager
