# 234: What a program printed before UBSan's line became part of the subject

> Superseded in part by [Where its bug is in doubt, a crash's name splits](../design/in-doubt-a-name-splits.md).

**Found by** a model that tested the importers.

**How it showed.** A program printed `login token=Zq81xKw7` with no line end, and overflowed. The subject was `signed-integer-overflow
token=Zq81xKw7sum.c:3`. Progress dots made another finding of the same bug.

**Cause.** UBSan starts its line where the cursor is, and every byte back to the last space was taken for the file's name.

**Fix.** The name is taken from a frame or a summary at the same line, if there is one, since nothing runs into those. Only the last part of the path
is published, in the body too, so output that runs into a folder does no harm.

That leaves gcc with no stack and a file in the build's own folder. The report is refused if the name has marks that a file's would not, looks random,
or follows plain words on its line that are no prefix of the line above.

**What did not work.** Cutting the name at the last odd mark gives `Zq81xKw7sum.c`, which still has the token. Refusing every bare name would refuse
the commonest log there is.

**Test.** `TestNeighbours`, "output that runs into UBSan's line" and the three after it. Without the fix: `division-by-zero token=sesamea.c:1`.

**Cost.** A sound report can be refused, with advice to set `print_stacktrace=1`.

**A token of letters alone** was still published, as `qHxWkTzRmBvLpNcJa.c:1`, since only digits made a name look random. A case that keeps turning now does too. `TestNeighbours` has the row.

**A long name was refused.** Any 48 letters in a row passed for a token, so a file such as `AbstractParserOfHeadersAndPalettesForInterlacedImagesTest.cpp` could not be imported without a stack. Such a row now passes if it is all words with a capital each
(`TestALongFileNameThatReadsAsWordsIsNoToken`, refused without the fix). One of 200,000 random tokens of 48 letters does too. Asking only that the 48 be in one case let 9% through. Names such as `h264idct8x8.c` are still refused, as were 16 of 5,200 installed C and C++ files: they have the form of a short token.

## What was left, and why no reader can mend it

One plain word at the start of a line joins the name. We built one program twice with gcc 12 and `-fsanitize=undefined`: as `sum.c`, printing `loading` with no line end, and as
`loadingsum.c`, printing nothing. `cmp` found the two logs equal. The first must be named `sum.c:3`, and the second `loadingsum.c:3`.

| Option | Why not |
| --- | --- |
| Refuse every bare name with no stack | It is what gcc prints by default, and the last release took it. |
| Publish a hash of the name | The finding is split all the same, and a word is found from its hash. |
| Join a known finding whose file's name is an ending of this one | `checksum.c:3` would join `sum.c:3`. |
| Look for the file on disk | A log is often imported on another machine, and its subject would depend on where. |

**Closed as a limit.** [No log can tell](../design/what-a-log-cannot-say.md). With `--root`, a bare name that is no file there is refused, which changes no subject.

Topic: Importing
