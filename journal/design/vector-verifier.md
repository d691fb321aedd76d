# Checking signatures eight at a time

## The problem

Every node checks every signature. At 9f18561 that was 38% of a node's CPU: about 15 µs a claim in a wave of 200, and 50 µs for one
alone. The aim for the whole claim was about 22 µs, so no other saving could reach it.

## Which algorithm

These figures are from a throwaway prototype with AVX-512 IFMA, not from the product. µs a signature, 4,000 signers, warm / cold caches.

| Batch | The library's batch equation | A comb for each key | Pippenger, lanes on windows |
| --- | --- | --- | --- |
| 8 | 20 / 31 | 2.0 / 5.8 | 4.3 / 10 |
| 200 | 15 / 12 | 1.6 / 1.7 | 1.7 / 1.9 |
| 3,000 | 9.6 / 9.2 | 1.5 / 1.5 | 1.2 / 1.3 |

We took the comb. It loses only on huge batches, one bad signature costs its neighbours nothing, and it needs no randomness. It also
makes the safety argument short: a lane that passes has met the plain equation, and whatever does not pass goes to the library. A bug
can make it slow, and tests watch for that (`TestHonestSignaturesPassAndAlteredOnesDoNot`). To make it accept a forgery, the arithmetic
would have to give exactly the signer's R by mistake, or a lane's inputs be mixed up.

A key's table has 5 teeth and 1,536 bytes. Six would save a sixth of the steps, but 5,000 keys would then take 15 MB of a node's 64.

## The roofline

A signature is 50 doublings and 83 additions: 730 multiplications and 200 squarings. With IFMA that comes to about 0.8 µs. With AVX2 it is
about 55,000 instructions, or 3.7 µs at four a cycle and 3.7 GHz.

## With IFMA

µs a signature in batches of 200 on a busy Zen 5, where the library took 17.8 and the prototype 1.41.

| Step | Commit | µs |
| --- | --- | --- |
| Small kernels called from Go; the standard SHA-512 | d1365ab | 2.4-2.9 |
| Eight hashes at once; tables prefetched a little at each step | 8e118cc | 1.6-2.7 |

- In the first, table loads were 45% of an addition's samples, SHA-512 10% of the whole, and reducing scalars 5%.
- Prefetching a group's tables in one burst did nothing. We take it that most of 200 prefetches in a row are dropped.
- Stepping 1, 2 or 4 groups abreast made no difference that we could see through the noise. Two stayed.
- The prototype is one long straight run of code, and is still faster when hot. We kept small kernels so that each can be read and proved.

## With AVX2

The plan was to leave every other processor to the library. Then the machine that we measured on turned out to be a Zen 3, with no
AVX-512. A lab of 800 machines will have such processors too, and its slowest node sets the length of a heal. So the generator got a
second back end. The formulas, the bounds, the tables and all the Go are shared.

Cycles for four lanes, the best of 300 tries on a Zen 5 with IFMA off. A step is one doubling and one addition.

| Multiplier | Commit | One product | A step | µs a signature on Zen 3, where the library takes 14-21 |
| --- | --- | --- | --- | --- |
| Integers: 100 products of half limbs | 642d575 | | | 15.6-17.9 |
| Floats: 25 pairs of fused multiply-adds | 43bbb8e | 65 | 1,466 | 9.7-14.2 |
| Floats, with the spiller mended | 94a8887 | 65 | 866 | 6.2-6.6 |
| Integers, with the spiller mended | not committed | 87 | 1,175 | |

The ranges on Zen 3 are two levels, probably with and without a busy sibling thread.

- **The first AVX2 path was no faster than the library**, against a guess of 4.6 µs. We blamed long chains of latency, and started
  products 1, 2 or 4 ahead of their use: no change. We blamed the cache of decoded instructions, and ran each kernel twice in a row: no change.
- Timing each kernel alone showed it at once. Four products took 430 cycles in `finish`, and 65 each by themselves. avo cannot spill, so we had
  written an allocator, and it evicted first whatever an instruction could read from memory. That included each running sum, just
  made and about to be used. It now evicts by the next use, unless the value is in memory already. We should have timed the parts before guessing.
- **The prover earned its keep.** Floats need a product under 2^103, one bit less than IFMA does. The generator refused the negated
  table entry, which can reach 2^52. Random tests would all but never have met that. The point's T is negated instead.
- A lone signature took 58 µs, because seven empty lanes cost as much as full ones. Leaving out the second four gave 32 (327b547).
- Chaining the high halves through one float would save a fifth of the instructions. The low halves then no longer fit in a float's
  fraction unless limbs are signed, and the proof gets much harder. Not built.

## Snags with avo

It treats a register that is zeroed by `VPXORQ r, r, r`, or loaded as 256 bits and then used as 512, as live from the function's start, and
runs out of registers. The generator clears that instruction's inputs, and broadcasts in place of the narrow load.

## How it is tested

The field against big integers at its bounds; each path against two libraries on every pair of edge points and every flipped bit; and a
fuzzer, which ran 204,000 cases on all three paths without a difference. A test holds the committed assembly to the generator's output.

Topic: Claims and records
