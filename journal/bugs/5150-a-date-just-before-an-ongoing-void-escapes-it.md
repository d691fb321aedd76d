# 5150. A date just before an ongoing void escapes it

Found by a model that tested from outside. In a void's first 5 s, a claim that is dated just before its span still counts.

**Cause.** `checkVoids` passes any date within 5 s of the present, so as to leave the requests that were in flight.

**Not fixed yet.** Left to try: allow that only to a request with no `at`.

Its case is `test/open/5150-a-date-just-before-an-ongoing-void-escapes-it.py`.
