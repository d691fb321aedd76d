# 5902. A line with `"line": null` resolved again

Found by a model that tested from outside. A resolve with its unused fields as null was dated anew at each import, and closed a regression. So was one with a `line` of its own.

**Cause.** The import left alone any line that had the member, so its claim did not record its place.

**Fix.** A null or empty `line` is absent. An undated line of a file that gives another is refused, since no release takes that and to replace it would lose it in silence.

**Test.** `TestNoValueOfLineMakesAResolveNew`.

Topic: Importing
