# 506. A machine installed after the founders retired never joined

Found by a model that tested the operator's tools. Four machines were enrolled together. Three were installed, and the founders retired. The fourth then waited for the founders for ever, and its 202s never spread.

A bundle knows only the nodes that had run when it was made, and nobody dialled a node that had not announced itself.

A node's enrolment now carries the address that the operator gave for it. Nodes visit those that they have yet to hear of, and the visit trades records. Each does so at most once a second, and less often in a larger lab, so that the lab as a whole tries each about every 5 s.

Putting the addresses of its batch in the bundle would have mended the reported steps. It would not help a machine whose living peers were all enrolled after it, which is what the test does. Only the lab can find that one.

Without the fix, `TestALateBundleJoinsAfterTheFoundersHaveGone` never saw the two agree. The cost is an optional key in a record, and failed dials to a machine that is enrolled and never installed, until it is retired. An enrolment from an earlier release has no address, and is not looked for.

Topic: Running a lab
