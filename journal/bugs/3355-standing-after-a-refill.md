# 3355. After a refill, `/v1/standing` gave numbers that never held

Found by a model that tested from outside. It also left out a finding that had stood.

A refilled node has no record of that time, and worked back from the present. The answer says `inexact`, and `exact=true` gets 410. A refusal by default would hold up the last release's pagers for ever. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestStandingSaysWhenItsPastIsLost`.

Topic: Watches and the pager
