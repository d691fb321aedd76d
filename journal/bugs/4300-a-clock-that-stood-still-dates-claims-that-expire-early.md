# 4300. A clock that stood still dates claims that expire early

Found by a model that read the fix of 3268. A machine that was down for days boots cut off, with the time of its last shutdown or with a new disk and a slow clock. Its lone claims reach the lab at the heal, and expire at the next cut, within `--at-least`.

**Cause.** Nothing on that node is later than its clock, so it cannot tell this from a quick restart.

**Still open.** To refuse would stop publishes on every node that restarts in a split. Two forms of a hold after the heal were built, and each bred worse bugs: see [Lived time](../design/age-is-lived-time.md). Left to try: a hold on only the span of dates that proved slow, which all nodes keep until a fixed time.
