# 3263. After a power cut, `/v1/standing` gave an estimate as a fact

Found by a model that tested from outside. It left out a finding that had stood, with no sign of that.

The node had lost the end of its record of arrivals. The answer says `inexact`, and `exact=true` gets 410. The record itself cannot be had back. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestStandingSaysWhenItsPastIsLost`.

Topic: Watches and the pager
