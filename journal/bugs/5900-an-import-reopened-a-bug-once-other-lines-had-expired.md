# 5900. An import reopened a bug once its file's other lines had expired

Found by a model that tested from outside, at de97a1f too. Of a file's 20 observations, 19 expired. It was imported again, and the one that had been confirmed and resolved was dated anew.

**Cause.** The import looked for about a dozen lines before it took a file for new. A policy keeps few lines, so those missed them.

**Fix.** If the file is from before the horizon, or before one that was loosened, every line is looked for.

**Test.** `TestAFileFromBeforeTheHorizonIsKnownByAnyOneLine`.

**Cost.** The first import of such a file reads each of its findings, as a second import does.

Topic: Importing
