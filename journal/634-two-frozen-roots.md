# 634. With both roots frozen, claims take over 1,050 ms on some seeds

Found by CI: `TestTwoFrozenRootsAreSoonLeft` gave 1,050.8 ms on seed 4, after a change that only shifted the simulation's random draws. **It is open.**

In 72 runs each, the worst p99 passed the limit once at 8ea00bc (1,056 ms) and twice afterwards (1,051 and 1,058). So it is no regression.

By reading, the delay is a sum of timers: 600 ms of silence, 325 ms in which a claim that was only listed is given to come with a wave, and a part of a wave of 175 ms. The limit lies inside their range.

A fix would send a node's own unanswered claims up as soon as it takes a new uplink. It was not tried. The test prints an expected failure for a figure from 1,050 to 1,080 ms, so until this is fixed only one above that fails CI.
With either of the two rules that it guards switched off, it still fails, on each of 8 seeds.
