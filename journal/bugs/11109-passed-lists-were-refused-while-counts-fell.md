# 11109. Passed lists were refused while counts fell

A model testing real processes asked a rebuilding node for the 1,000 newest findings, while 5% of the lab's claims were retractions. Some lists got 503, and healthy peers were dropped.

**Cause.** The second peer checked each count against its present state. So any retraction since the stand-in's read was a denial, and the guest gave up after three.

**Fixed.** It also confirms a count that the finding had before any of its claims of the last 5.3 s, by that peer's own record of arrivals. A ready stand-in may be that far behind.
Reading only the denied items again was not built: a list's order and filter depend on their counts.

**Left.** A count that falls by a claim in another finding, as a joined one may, still costs a second read. So does one of a thinned finding.

See `TestASecondPeerConfirmsACountThatHasOnlyJustFallen`.

Topic: Running a lab
