# 3057. One Go bug was a finding for each path through `encoding/json`

Found by a model that tested the unchanged program from outside. Three witnesses made three findings of count 1.

**Cause.** Go's packages were kept in a name where they lay beneath the program's frames.

**Fix.** They are left out there, but in an endless recursion, whose name would otherwise depend on where it overflowed. A first try left them out there too, and an existing test showed that. Such findings get a new name once. Runs keep theirs.

**Test.** `TestGosOwnCallersAreLeftOutOfAName`.

Topic: Importing
