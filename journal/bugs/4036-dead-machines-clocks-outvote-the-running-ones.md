# 4036. Dead machines' clocks outvote the running ones

Found by a model that tested from outside. With the first fix of 3258, two dead fast hosts and one live one misdated two right nodes by a day. No release had this.

**Cause.** Remembered readings voted for an hour, whatever the others said.

**Fix.** They can now hold the time where it is, but are not asked while the fresh ones agree with it.

**Test.** `TestDeadMachinesWrongClocksMoveNobodysTime`.

Topic: Clocks
