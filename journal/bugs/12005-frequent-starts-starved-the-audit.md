# Frequent starts kept pending claims at one copy

A model found this on ten real nodes. While some machine started about once a second, pending claims whose holder had died got no new second copy.

Any new process is cause for an audit, which may begin a second after the last. An audit only asks for its first second, and then sends. So each was replaced just as it would have sent.
That second now counts from the first of a series of audits that have left claims open.

`TestAPendingClaimIsCopiedAgainWhileOtherNodesKeepStarting` in the simulation fails without it. It needs the roots to refuse loans, which otherwise make a copy by chance.

Topic: The mesh
