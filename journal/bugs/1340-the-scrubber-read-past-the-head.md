# 1340. The scrubber read past the head, and took a sound index for corrupt

Found by a model's run of the store's tests on a machine at a load of 200. `TestExactMarkingsAgreeWheneverTheyBegin/seed=18` failed once, in an ingest:
"index is corrupt: 16 bytes at 2272 lie outside column places". Dozens of reruns and three stress runs passed. In a node, that error stops the store and rebuilds its whole index.

## The cause

The scrubber starts each pass at a random claim, and took the two numbers for that from two moments:

```go
end := s.Head()
start := end - rand.Uint64N(s.now().ledger.Held()+1)
```

If claims come between the lines, more may be held than `end`, and `start` wraps round to nearly 2^64. The pass then walks from 0 to `start`.
Two seconds later, after its first pause, it reaches the head and asks for the place of a claim that does not exist. The index takes any offset
outside a column for damage. The ingest only reported what the scrubber had done.

It needs a thread that is put aside between two loads, and a random number larger than the old head. So it is likely only in the first pass of a nearly
empty store that is filling, on a busy machine. No claim is lost, and the rebuild of such a store is short. 1a5a7f9 has the same two lines, which date from f8bf567.

## How it was found

By listing the readers of `places`, and asking where each gets its bound.

| Reader | Its bound | Verdict |
| --- | --- | --- |
| `Record`, and so `Load`, `Brief` and the checks of ingest | `Holds`, of the tip that came with the column | Sound |
| `MarkAt`, `MarkBefore`, `CheckLog` | That tip's head | Sound |
| `PositionOf` | A seq that the same view holds | Sound |
| `EachSpan`, and the carrying of survivors | Seqs below an earlier head | Sound: a head never falls |
| `Each`, for `ReadLog` and `ReadAt` | The caller's, checked against the same snapshot | Sound |
| `Each`, for the scrubber | The caller's, unchecked | The bug |

Then a pause between the two lines, until the head had moved, gave the same error on four seeds of four, each after 2.03 s. With the fix and the same pause, all four pass.

## Wrong guesses

- The new code: exact markings, the arrivals record and its `MarkBefore`, or the ids that a drop remembers. The test was new, but it only had to open two empty stores, fill them at once, and last two seconds.
- A tip published with another moment's column. They are one atomic value, and `Freeze` runs in a turn of the writer.
- A piece's mapped view, reused by another store while a worker still had it. The writer waits for `done`, which the worker closes last.
- That the race detector would show it. Both loads are atomic.
- That the index was small, 142 claims, because the fault came early. It cannot come before two seconds have passed, so the machine must have been that slow.

## The fix

The scrubber reads one moment. No other function in the store works out a bound from two.

`Each` now checks its end itself, as `ReadLog` did for it, and returns `ErrNoSuchPosition`. A caller's wrong bound can then cost a pass of the scrubber, but no rebuild.
Cutting the end to the head in silence was the other option. The old scrubber would then have looped for ever, with a snapshot pinned.

`TestAWalkPastTheHeadIsNoDamage` fails on the old code with the same error. No test holds the scrubber's own two lines, since nothing can be put between them without editing the source.

Topic: The store
