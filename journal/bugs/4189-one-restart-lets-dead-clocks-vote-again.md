# 4189. One restart lets dead clocks vote again

Found by a model that tested from outside. As 4036, but one right node was down for 15 s. The other then dated claims a day ahead. No release had this.

**Cause.** With under three fresh readings the remembered ones moved the time, and then held it there.

**Fix.** With so few, a time that agrees with the node's own clock stays.

**Test.** `TestDeadMachinesWrongClocksMoveNobodysTime`.

Topic: Clocks
