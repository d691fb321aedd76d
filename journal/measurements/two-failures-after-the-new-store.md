# Two failures after the new store

The first run of all of `./test` after the manifest and packing (f2eefbd) was on a machine with a load of 50 or more. Two tests failed.

**`TestFlippedBits`** wants `verify` to find a flipped bit in any file of the store. The manifest keeps everything twice, so the bit did no harm, and `verify` said nothing. The test was right:
a disk that flips bits should be reported. `manifest.Check` now compares the halves. It allows for a crash between the two slots' writes. We first allowed for a torn slot too, but that hid
every flip in a record of over 512 bytes, and a torn slot is damaged in any case.

**`TestExpiryThroughDrains`** got 503 `too-slow` for one page of 1,000 claims. On a copy of that node's store the same page took 36 to 48 ms. In the same seconds, drops that usually take 0.2 s took 1.2,
and another test's starts took ten times as long as before. So the machine was probably starved. That is not proved.

Topic: Reviews and whole-lab checks
