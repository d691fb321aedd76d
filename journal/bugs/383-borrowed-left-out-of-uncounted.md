# 383. `uncounted` left out borrowed derivations

Found by a model that tested 8ea00bc. Bo derived Ada's statement from her claim and was told `borrowed`, but the explanation did not name him.

One fate stood both for a borrowed derivation and for a claim that states nothing, such as a retraction, and the list skipped both. It now skips only the second. The oracle had copied the omission. With
that taken out, `TestAnswersEqualAPlainWalk` holds `uncounted` to every statement. The cost is a longer list where many agents summarise.

Topic: Counting
