# 743. A copy of a UBSan log counted again if its prefix had no space

**Found by** a model that tested the clients. A copy with `[19:00:01]` before each line made the count 2.

**Cause.** The program's last line is a part of such a run, and lost its prefix by a count of words.

**Fix.** The part of the prefix that touches the report is also taken from that line, if the line starts with the same but for its numbers.

**Test.** `TestAPrefixThatTouchesItsLineLeavesTheRun`, which fails without the fix.

**Cost.** The run of a log with such a prefix changes, to that of the log without.

Topic: Importing
