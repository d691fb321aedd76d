# 11906, 11907, 11908, 11909. Four faults of a finding's page

A model testing real processes found it. Of ten patch results, three could not be reached. A failed search for similar findings left no trace, and a hung one held up the view for 10 s. A long name widened their table past the window. Three headings were false, of a link, a lone copy and a joined bug.

**Cause.** Each part was written for the usual case.

**Fix.** Further cards are folded behind their number. The view waits half a second for similar findings, says if they are late or have failed, and shows a late answer when it is next read. Their table has fixed shares. The headings go by what is shown.

**Cost.** None.

**Test.** internal/web/faults_test.go, in a browser.

Topic: The API, clients and the page
