# 536. With `compress`, a policy did not free a full disk

Found by a model that tested the operator's tools, at 8ea00bc.

## How it showed

A node filled 50 MB with claims that compress 4 to 1. A policy dropped a third of them, and publishes still got 507, after a restart too.

## Cause

Taking back room assumes that a rewritten file is smaller than the one that it replaces, and that one too large for the free room can be rewritten from its end in pieces. Neither held for a compressed file. Its survivors were written plain, and it could not be cut short.

## Fix

- The survivors of a compressed file are compressed as they are written. The table at the file's start is sized from a bound, and its spare entries are empty frames.
- A compressed segment is cut short by rewriting its two tables with a smaller plain size. The first is flushed before the second is touched, so a crash leaves one whole.
- A kept file cannot be cut short. A compressed one is simply tried, since its plain size says little about the room that it needs.

Rounding the cut up to a whole frame would have needed no change to the reader. But dropped records in that frame would come back once the list of them was cleared.

## Test and cost

`TestAFullDiskGetsRoomBackFromCompressedFilesWhereverItCrashes` reclaims twice with 400 KiB free or less, and crashes before each write. Without the fix it failed with "no space left on device". The tester's disk now has 28 MiB free.

Compressing a file takes one more flush. A crash between the two tables of a cut is logged as a damaged header at the next start, which mends it.

Topic: Expiry
