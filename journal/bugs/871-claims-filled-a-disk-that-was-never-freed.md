# 871. Claims filled a disk within the grace, and it was not freed after 30 s

Found by a model that tested the fix for [188](188-a-drop-fills-a-tight-disk.md), which caused it.

## How it showed

A follower had 6 MiB free at a drop and was given 30 MiB, which 90,000 claims filled. It still gave 507 a minute later. So did a lone node with 3 MiB free, which 8,000 claims filled.

## Cause

The store judged by how far its room had fallen since the policy. Room that was given hid the fall. And the whole index counted as room, though it is about half of what small claims take.

## Fix

The store also counts what claims have taken since the policy: the log's growth, and 128 bytes of index for each. The same share of that ends the wait on a disk that has been full for 30 s.

We did not raise the floor as the room rises. Room also seems to rise while index files are replaced, and a floor that is too high deletes on a disk that the drop has filled.

## Tests

`TestClaimsThatFillRoomGivenSinceTheDropEndTheWait` fails without it. On real processes both forms took claims again, and the first case of 188 still ended with all its claims.

## Cost

- Small claims reach the share about twice as soon.
- Another program that takes only room given since the policy still ends no wait. That is the state of [872](872-a-right-policy-stops-a-tight-lab.md), with the same remedy.
- `data/undo` has one more field. With a file that lacks it, only the room counts.

Topic: Expiry
