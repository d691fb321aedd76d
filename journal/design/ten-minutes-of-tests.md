# Keeping the tests within ten minutes

## The problem

`go test ./...` is to take under ten minutes on four cores, and took nine at 6bb436f. The tests of cuts, slews, health and rolling upgrades came after that.

The machine was too crowded for wall time to mean anything, so we ran each of the 874 tests at c542194 in a process of its own, and took its CPU time with its
children's. They came to about 2,580 s without compiling, or eleven minutes of four cores.

| Package | CPU, s |
| --- | --- |
| `test` | 1,614 |
| `internal/mesh/simulation` | 334 |
| `internal/store` | 194 |
| `deploy` | 112 |
| All others | 324 |

The costliest test, at 169 s, was a short one: it was the first to need wrong clocks, and so compiled everything again on an edited runtime.

## Options

| Option | Verdict |
| --- | --- |
| Smaller labs, lower rates or fewer seeds | It weakens the fault tests. |
| `-long` | It means the lab's own sizes, and CI cannot afford those. |
| A new flag | `go test ./...` fails in each package that does not define it, and a test that is named would still be skipped. |
| `-short` | The README's command would need it, and plain `go test` would be the slow one. |
| **Skip a lengthy test unless there is a `-run` pattern** | Chosen. CI passes `-run .`, and naming a test runs it. |

Lengthy are all tests that build an edited program or an old release, and the costliest of the other fault tests. Crashes, power cuts, splits, full disks, flipped
bits and expiry through crashes stay in the plain run.

The second tree then took the simulation to 546 s, so its costliest scenarios are lengthy too.
By the same measurements the plain run is left with about 1,320 s of CPU, or five and a half minutes of four cores, beside compiling. That is a sum, not a timed run.

Timed on a virtual machine of four cores (AMD EPYC, without Chromium, so the page's tests were skipped), `go test ./...` took 551 s with an empty build cache and 393 s with a full one at 877f70c, and 433 and 356 s
at ec7d9b6, where the first run had to compile only the project.

## CI

`.ci/run` took 1,307 s on 32 cores, mostly in steps that waited for one thread: the store's race run (431 s) and the simulation of 1,000 nodes (about 250 s, twice). Its first step also ran all
packages at once, which starved the real-process tests.

Now those run alone first. Everything else runs beside the long expiry seed, which mostly waits, and the simulations and the store's race run are niced.

| | On a machine shared with other work |
| --- | --- |
| The first try (5ae57e9) | 1,247 s, at a load of up to 347. The store's race run was last. |
| With that run in two halves (ec7d9b6) | 984 s, in which the long seed failed after 478 s. It takes 550 to 730. |

I began to profile the race run, and found only the detector's own cost.

Topic: Tests
