# 4245. A copy of a renamed Go panic counts anew

Found by a model that tested from outside. A copy of a Go panic that de97a1f imported counts anew, since the crash has a new subject: one agent's two
runs give a count of 2.

**Steps:** a Go program panics in a method that encoding/json calls. Agent 0 imports the log with de97a1f. After the upgrade agent 1 imports a copy of
it, and agent 0 imports the log of a second run. It needs go.

**Right:** no count above 1, as with either release alone.

**Promise:** "One report counts once, however many agents import it." (import --help).

**Cause:** 1d3b1965 keeps the run but changes the subject, for panics below a standard package's callback, under singleflight, or in a range's body.
Runs are compared within a finding, so the copy is the first in the new one. The changelog names new subjects only for Go crashes in closures.

**Not fixed yet.** Left to try: also work out the former name, and publish under it if that finding already has the run.

Its case is `test/open/4245-a-copy-of-a-renamed-go-panic-counts-anew.py`.
