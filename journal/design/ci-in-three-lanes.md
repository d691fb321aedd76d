# CI in three lanes

## The problem

`.ci/run` took 33 to 42 minutes on 32 cores, with its stages one after another. Of its 49 recorded failures, 11 were the product's and 12 were a deadline on starved cores or a busy disk.
`-parallel 32` counts tests, whether one has an idle node or 16 loaded ones. A newcomer's `go test ./...` took 63 minutes of CPU, and skipped some tests without root.

## What the work costs

These are CPU seconds on 32 busy virtual cores. Other work kept the machine's load between 100 and 400 throughout, so no run here gives the time on a quiet machine.

| Stage | CPU s |
| --- | --- |
| Lint and compiling, which took 64 s | 1,020 |
| The long test, until it failed after 441 s of its usual 550 to 730 | 3,150 |
| `./test` | 2,830 |
| Planted bugs | 1,830 |
| The other packages that go by the clock | 640 |
| The simulation of 1,000 nodes, on four seeds | 850 |
| `internal/store`, each test in a process of its own | 880 |
| A plain `go test ./...`, now | 620, or 800 with linking |
| Archives for two architectures | 170 |

With estimates for the other simulations and the race detector, the whole is about 22,000 s, or 11.5 minutes of all 32 cores. So the lanes cannot get far under 13 minutes without less work.

## Options

**Two halves of the machine** ([patch](../paths/ci-on-two-halves-of-the-machine.patch)). The long test had 16 cores. All other tests but the simulations and the store's races had the rest, with packages at niceness 5 and three loaded nodes to a core.
It was ended after 13 minutes. The second half had 100 to 300 runnable threads, some of them other work's. Nine tests of `internal/mesh` under the race detector failed, as did two upgrades and `TestManyOrphans`.
The wrong guess was that unit tests are cheap and can yield. They compiled inside the lane, the store alone needs 15 minutes of a core, and a test that yields still has its deadlines.

**Three lanes, split by whether a test reads the clock.** This was chosen.

- All compiling comes first, beside the linters. A stale file or a stale edit of the source stops the run after a minute.
- The packages of claims and storage join the simulations at idle priority, with four threads to a process.
- A lab under load takes a locked file for each node, of two for each core. Locks work across the processes of isolated tests, and one that is killed frees its own.
  The wait is where the load starts, since `lab.New` cannot know whether there will be one.
- The long test has 20 cores at a raised priority, and the real lane has the last 20, so eight are shared. [1771](../bugs/1771-frequent-voids-held-up-every-drop.md) found that it needs 13.

In one run of this, before the last point, the other packages took 227 s, `./test` 574 s and then the planted bugs 219 s. No lab of theirs timed out, though most loaded ones failed on open counts that the checker had wrong.
One test under the race detector lost a link. That stage took 856 s, since `internal/api` runs its tests one after another, so those are now dealt to four processes.
The background lane got little beside the other work, and had not finished when the run was ended after 17 minutes.
The long test failed with "the horizon stays", as it had that day under the old script and the first option. Giving it 20 cores ahead of the rest is the answer to that, and is untried.

**Idle priority is not free of clocks.** That run found two cases.
A drop waits 5 s for its watches, and `TestLinksAndAJoinedWatchOutlastCollections` worked out two oracles in between. A sleep of 6 s there gives the same failure. It now reads the events first.
The rule "a peer fetches on one link" is tried on real sockets, and its test passed with the rule off, probably because the starved link timed out. The rules now run at niceness 5.

**Virtual time** was not taken up. A prototype ended the starvation of labs but saved little CPU, and it needs seeded delays for the disk and the network first.

## The quick tests

A list of names would go stale, so most of the choice follows from what a test does. It is lengthy if it makes a lab, a namespace, a browser or a release, if it is past the first seed of the store, or once its simulation passes 20,000 events.
The API's tests on one node and `TestCrashes` stay. Twenty-two costly unit tests are marked one by one. A limit of 150,000 events, looked at only between runs of the simulation, had spent over 200 s on under half of the scenarios. Now all take 120 s.

The switch is a variable and not a build tag, so that the quick and the whole run share their compiled packages. `-short` would have taken the lengthy tests from the race detector, which uses it.

Topic: Tests
