# 620. After a restart, `agents` said that nobody had published lately

Found by a model that tested the counts. The figures of the last five minutes are kept in memory, and `recent_seconds` always said 300.

The log does not say when a claim was accepted, and its `at` is the signer's choice, so the figures cannot be rebuilt. `recent_seconds` now gives the time since the restart, until that is 300.

`TestAgentsSaysHowLittleItHasSeenSinceARestart` printed "it claims to cover 300 s". It cost nothing.

Topic: The API, clients and the page
