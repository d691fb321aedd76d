# 602: One bad line refused a whole JSON Lines file

**Found by** a model that tested the importers.

**How it showed.** Of 100 good lines none was published beside a first line `[info] export started`, a line of NUL bytes, or a line with both half of
a surrogate pair and a repeated name.

**Cause.** The checks for arrays and binary files judged the file by one byte. The third was the node's: with two faults, an item was "not JSON",
which refuses its batch.

**Fix.** A file is refused for its layout, or taken for a log, only if most lines near its top are no requests. The node refuses the item with two
faults alone, and the importer names such a line before it is sent, so `--dry-run` does too.

**Test.** `TestOneBadLineSpoilsNoOther`, which without the fix got "the file is a JSON array", and `TestAnItemWithTwoFaultsIsRefusedAlone`, which got
400.

**Cost.** One more pass over each line.

Topic: Importing
