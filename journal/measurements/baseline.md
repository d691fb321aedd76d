# The baseline

`baseline` is commit f35ad9968c9b8160039a65cdb9d542cd4e0574c7: the first at which a node could be
served at all. The demo passed on it, and 32 nodes held the lab's peak for two minutes, both at the
first try. Later versions are measured against it in docs/internals/performance.md.

It has Pebble indexes, fixed waves of 150 ms that leave the top for all its children at once, claims
that go up the tree one at a time, and the CBOR library's decoder with a re-encoding check.

## Figures

A virtual machine with 32 vCPUs of an AMD EPYC, Go 1.26, everything on loopback. One run each.

    echomem demo
    echomem load --nodes 32 --duration 2m --idle 5s --seed 11 --profile DIR
    echomem load --nodes 100 --duration 15s --idle 5s

| | 32 nodes, 120 s, busy machine (load 47), profiler on | 100 nodes, 15 s, quiet machine |
| --- | --- | --- |
| Claims stored a second | 1,334 | 1,358 |
| Counts checked, none wrong | 5,405,030, and 500 findings | 2,482,549, and 500 findings |
| Digests equal | 0.3 s after the load | yes |
| CPU a claim a node, mean / worst node | 183 / 474 µs | 109 / 384 µs |
| Publish to counted, p50 / p99 / worst node's p99 | 122 / 868 / 991 ms | 135 / 397 / 582 ms |
| To a 201, p50 / p99 | 9 / 328 ms | 5 / 180 ms |
| Reading a claim, p99 | 78 ms | 42 ms |
| Bytes received a block byte | 1.03 | 0.99 |
| Private memory, mean / worst | 60 / 73 MiB | 38 / 54 MiB |
| CPU at rest | 0.78% of a core | 0.59% |

The demo took 1.1 s.

## Where its time went

The 32 profiles together: Pebble's `Get` 20% and its compactions 6%, HTTP (publishes, reads and
the feed) 18%, signatures 17%, decoding 6%, fsync 5%. We had expected signatures to lead. They did
not until the index was replaced (indexes.md).

Topic: Measuring speed
