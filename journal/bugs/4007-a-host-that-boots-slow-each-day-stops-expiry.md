# 4007. A host that boots slow each day stops expiry

Found by a model that tested from outside. With the first form of lived time, a clock that was slow for a moment within each `--at-least` stopped expiry for good. No release had this.

**Cause.** Lived time fell at once with any slow reading, and rose only after a whole `--at-least`.

**Fix.** A large step back is believed no sooner than one forward.

**Test.** `TestAClockThatIsOftenSlowForAMomentPutsNoDropOff`.

Topic: Clocks
