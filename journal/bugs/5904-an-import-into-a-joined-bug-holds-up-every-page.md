# 5904. An import into a joined bug holds up every page

Found by a model that tested from outside. It is in de97a1f too. After an import of 20,000 runs of two linked findings, a joined pager paged a new bug 45 s late if the file
was newest first, and 10 s late otherwise. Without the link it took 0.2 s. No page is lost.

**Cause**, from reading and not from a profile. A joined watch starts a scan at each claim of a linked subject, and evaluates the group before and after it.

**Not fixed yet**, and nothing was tried. Left to try: pass over the claims that cannot change whether a group stands, as `lookAhead` does for a lone finding.

**Ended** by [a change of rule](../design/a-pager-reports-the-present.md): the pager reports how things stand, and replays nothing. What is said above of open cases is from before that.

Topic: Importing
