# 5966. With a node down, a joined pager holds back a fall

Found by a model that tested from outside, at de97a1f too. A `--joined` pager had reported a bug as A. While it was stopped and one node was down, the link was retracted and A expired. Started again, it had not reported A's fall after 30 s.

**Cause,** read and not traced. The report has the group's version, whose latest claim is after the horizon. The refusal for A has no version, so `exceeds` takes the node to lack that claim, and no answer covers the whole lab.
By the code the fall comes after `longestHold`, 15 minutes, so it is late and not lost. That wait was not run.

**Not fixed yet,** and nothing was tried. Left to try: ask the node for the version's latest claim before taking it to lack that.

**Ended** by [a change of rule](../design/a-pager-reports-the-present.md): the pager reports how things stand, and replays nothing. What is said above of open cases is from before that.

Topic: Watches and the pager
