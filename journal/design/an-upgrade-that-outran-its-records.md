# An upgrade that outran its records

## The problem

800 nodes were upgraded 16 a second under load, and [in the end none was ready](../measurements/real-machines.md#a-run-whose-record-was-lost-3a1cca5), not even those that had yet to restart. No log was kept.

## How we found it

The simulation did not show it. With 200 nodes, 1,333 claims a second and 8 restarts a second, every node that was up stayed ready, with a policy or without. But an earlier roll at the same pace had passed on 800 nodes,
and that one had not changed the release. The simulated nodes share one registry, and none ever changes its release.

A node that starts on a new release signs a new address. Every other node then rebuilt its view (9.5 ms at 7,000 records), rewrote its file with two flushes, and searched all records once for each of its links.
The link that brought the record read nothing more meanwhile, and a link that brought it again waited too. Once one change takes longer than the gap between two restarts, records queue ahead of every claim and heartbeat.

60 real nodes with 4,800 enrolments shared four cores under 300 claims a second, and were upgraded three a second. The two builds ran side by side, once.

| Seconds into the roll, which took 20 | Ready, before (174677f) | Their claims | Ready, after (04e4548) | Their claims |
| --- | --- | --- | --- | --- |
| 6 to 7 | 53 | 4,015 to 4,259 | 57 | 4,275 to 4,312 |
| 16 to 17 | 40 | 5,735 to 6,637 | 58 | 7,025 to 7,059 |
| 25 | **5** | 6,748 to 7,607 | 60 | 9,810 to 9,849 |

That is the shape of the large run: the ready nodes fall behind the load, and then stop being ready. We infer that it had this cause. It has not been run again on 800 nodes.

## Options

| Option | Outcome |
| --- | --- |
| Send records on at most once a second | Not built. Each link still waits for a change, and a root has a hundred links. |
| Let no link wait for any address | Not built. A first address changes the roster, on which a node's majority rests. |
| Make a change cheaper | Not built. The flushes remain. |
| **Set aside the addresses that only announce a release, and add them in batches** (b13504f) | Kept. No claim depends on them. One that lowers a node's level is still added at once, since it must hold `finalize` back. |
| **Give those batches at most a twentieth of the time** (12c297f) | Kept. With only a millisecond for each node between batches, 120 nodes on four cores were still all catching up after 30 s. |

The first of these commits also finds the new records once for all links, and skips a held record by its hash before decoding it. Their separate gains were not measured.
`TestClaimsDoNotWaitForAReleaseToBeSaved` fails when releases are added at once.

## What is left

120 nodes on four cores, restarted five a second, were short of processor for the starts alone. After both commits 30 were ready at the worst, with 69 still stopping or starting, and those 30 kept up. Before, none was.
There a roll with no change of release also left dozens catching up in one run and 13 in another, as [pulls set each other off](old-watermarks-in-an-overload.md#what-did-not-help).

## Wrong guesses

- That a restarted node's gap starts a storm of pulls. The simulation has those gaps, and they cost about one dial a second for each node.
- That a simulated disk which is slow to save would show it. It did not, probably because there a second copy of a record waits for nothing. The test uses real registries.

Topic: Running a lab
