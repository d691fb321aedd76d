# 4651. A spell brings expired claims back

Found by a model that tested from outside. A node restarted in a minority, published, and was down until its claims had expired. It then brought them back. No release had this.

**Cause.** It had met no majority, so it had saved [a spell](../design/aging-by-the-dating-clock.md), and its time down passed for a slow clock.

**Fix.** A peer that has no doubt of its time vouches for a clock that agrees. A node that stops before any has done so still spares its claims once more, for `--at-least`: its disk is that of 4300.

**Test.** `TestAPeerThatKeptRunningVouchesForARightClock`.

Topic: Expiry
