# 5092. A slow clock reopened a bug for old code

Found by a model that tried to break this release's fixes. On a node that was 4 s slow, a crash of code from 2 s before the resolve reopened it.

**Cause.** The node held a true `built_at` against its own clock, and gave an [`after_resolve`](../design/dating-by-what-was-heard.md#runs-and-builds).

**Fix.** A build follows only a resolve that is over 5 s ahead, which is more than a lab leaves uncorrected. With two hosts nothing corrects either. A fast resolver and a slow observer then look alike, and the bug opens, since the other answer would hide a regression.

**Test.** `TestTheTimeOfTheFixDecidesForBuilds`.

That left 5092b, with two hosts. The fix's time now decides: [a resolve lists what it closes](../design/a-resolve-lists-what-it-closes.md).

Topic: Clocks
