# A decoder for one claim

## The problem

Every node unpacks every claim. The library took [3.6 µs](packed-claims.md), which was over the whole budget for packing, and 7 to 10% of a lab's CPU.
Half of that was waiting for memory: a claim is some dozens of copies from all over a dictionary of up to 2 MiB, which a node that shares its core finds cold at each wave.
The library reads a sequence, copies it, and only then reads the next, so the misses come one after another.

## Options

The format stays standard zstd. Each figure is µs for a claim of `--text mix`, the best of 15 or 41 passes on a busy Xeon. *Cold* goes round 200 copies of the dictionary, ten frames from each.

| Decoder | Warm | Cold |
| --- | --- | --- |
| The library | 2.4 | 3.8 |
| Our own, in Go, which reads all sequences first and touches the first byte of each copy | 1.8 | 3.4 |
| With a prefetch instruction instead, and the literals decoded while the lines come | 1.6 | 1.9 |
| The same, into the second-level cache | 1.5 | 2.0 |
| **Both ends of each copy prefetched** | **1.6** | **1.9** |

I had expected plain loads to do as well as prefetches. They do not, since the processor cannot retire past a load that has missed.

Two more were each timed beside the chosen one, when the machine was quieter:

| | Warm | Cold | |
| --- | --- | --- | --- |
| Sequences read in assembly, with BMI2 | 1.21 against 1.38 | 1.49 against 1.85 | Refused at first, as 2% of a refill. Taken later, once unpacking had proved a tenth of a live claim's CPU. |
| The dictionary on one huge page | 1.35 against 1.38 | 1.70 against 1.73 | No gain. I did not check that the kernel gave the page. |

**The floor**, by estimate. A claim of the mix is 36 sequences and 46 literals. At 20 cycles for a sequence's chain of loads, 6 for a literal and 400 for the copies and the noise, that is 0.5 µs.
Its 45 or so cold lines take 0.4 µs at 16 at a time, which could overlap. So the decoder is three to four times its floor. In a refill on an EPYC it takes 2.2 µs, frames and all.

The earlier design had refused a private decoder, since peers' bytes reach it. This one copies in Go, with its bounds checks. Its assembly only fills the list of steps, and the tests hold it against the same in Go.
It takes only the forms that our encoder writes. The library is its oracle: whatever it accepts, the library must read the same, under fuzzing and for each flipped bit of blocks of every form.

A dictionary no longer has a library decoder with its buffers, and an encoder's index shares its text instead of unpacking a second copy.

Topic: The store
