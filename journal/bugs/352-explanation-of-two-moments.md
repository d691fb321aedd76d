# 352. An explanation mixed two moments

Found by a model that tested the counts, with an agent that observed and retracted in turn: now and then a counted witness was marked `retracted`.

The API read each witness again after the store had counted. 8ea00bc had already moved that into the store's one pinned read, and 0 of 13,137 explanations were mixed there.
The same mistake was left for the claim that is asked about, which was read first, with only its `count` patched afterwards. It now comes from that read too.

`TestRepliesDoNotDependOnTheOrderOfArrival` compares the whole of what that read gives. No test forces a write between the two former reads. The fix cost nothing.

Topic: The API, clients and the page
