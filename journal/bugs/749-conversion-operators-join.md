# 749. Two classes' conversions were one finding

**Found by** a model that tested the fix for 490. clang named `Reader::operator bool` and `Writer::operator bool` apart, yet they were one finding with a count of 2.

**Cause.** A name was split at every space, so `bool` was taken for the function, and matched no frame.

**Fix.** A conversion is one word of the name.

**Test.** `TestTwoClassesConversionsAreTwoFindings`, which fails without the fix.

**Cost.** The second such function gets a subject with its scope.

Topic: Importing
