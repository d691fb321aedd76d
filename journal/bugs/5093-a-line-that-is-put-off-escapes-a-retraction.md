# 5093. A line that was put off escaped its file's retraction

Found by a model that tried to break the fix of 3568. A derivation got 503 on a node that was catching up, and stood although the file's next line retracted it.

**Cause.** It was sent again after the later lines had been signed.

**Fix.** Only `unkept` items are sent again. The node has signed those already, so they keep their place.

**Test.** The row for `undecided` in `TestAnItemThatIsRefusedForNowIsNoBadInput`.

Topic: Importing
