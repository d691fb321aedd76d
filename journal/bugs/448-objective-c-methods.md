# 448: Objective-C methods lost their names

**Found by** a model that tested the importers.

**How it showed.** Every method was `-` or `+`, so the crashes in one file were one finding.

**Cause.** All in square brackets was dropped as a compiler's tag. After the rework for 0.3.0 the original case held by luck: the class was taken for
a result type, which left `readHeader:]`, and two classes with one selector were still joined.

**Fix.** A method, with its category, and a block inside one, keeps its whole name.

**Test.** `TestFrames`. Without the fix: `read:to:] Parser.m`. Its frames are written from clang's documented form; no Objective-C program was run.

**Cost.** Those subjects change.

Topic: Importing
