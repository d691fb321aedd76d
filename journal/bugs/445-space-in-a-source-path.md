# 445: A space in a source path merged crashes

**Found by** a model that tested the importers.

**How it showed.** gcc printed `in parse_name third party/z.c:3`, and every crash in that file was `z.c third < third`.

**Cause.** A relative path was the last word, so the function was taken for a result type and the folder for its name.

**Fix.** The line is split where the function ends: after its parameters and qualifiers, or after one word if it has none. Brackets are counted, with
those of operators, `->` and `decltype` set aside. Taking the first word with a slash for the path's start would not do, since `third` has none.

**Test.** `TestTwoBuildsOfEachLanguage` on real logs of `vat.c`, and `TestFrames`. Without the fix: `z.c third < main`.

**Cost.** Those subjects change.

Topic: Importing
