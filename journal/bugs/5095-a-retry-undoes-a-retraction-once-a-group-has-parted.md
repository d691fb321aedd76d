# 5095. A retry undid a retraction once a group had parted

Found by a model that tried to break this release's fixes. The retry got a new id, and stood.

**Cause.** Its [`after_resolve`](../design/dating-by-what-was-heard.md#runs-and-builds) was guessed from the group's present resolves.

**Fix.** It is read from the finding's observations of the request's date.

**Test.** `TestALogThatFollowedAResolveIsFoundOnceItsGroupHasParted`.

Topic: Counting
