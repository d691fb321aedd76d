# 11709. A refilled node calls all of history recent

A model testing real processes found it. On a machine that had just refilled, `agents` put every claim in the last five minutes.

**Cause.** A claim is recent by when the node accepted it.

**Fix.** The meter starts again when the disk comes to be trusted, as it does after a replay, and the reply's window is then shorter.

**Cost.** None.

**Test.** `TestAgentsAreListedByWhatTheySignedRecently`.

Topic: Running a lab
