# 6052. The noted claim that was given up stops exports

Found by a model that tested the fix of [6020](6020-a-claim-that-was-given-up-stops-exports-again.md) from outside. The steps are the same, but the wiped node has stored nothing since the restore. Exports fail, as they did before there was a list.

**Cause.** The claim is erased from the list, but the manifest's note still names it.

**Not fixed, and no fix was built.** The error names `found --again`, which ends it. Left to try: clear the note too. A start keeps the list only if there is a note, so that needs another sign.

**Ended** with the list of stored claims: [an export now says what it vouches for](../design/what-an-export-vouches-for.md).

Topic: Backups and exports
