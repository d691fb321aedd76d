# 750. A static function's crash started a new finding at each edit

**Found by** a model that tested the fix for 490, which caused it. Once `Reader::get` and `Writer::get` had crashed, gcc's crashes in a static `get` were `get`, `get@7` and `get@8`.

**Cause.** Methods that any file can call were counted among the functions that a frame with no scope may be.

**Fix.** They are not, unless their finding has a report with no scope.

**Test.** `TestMethodsLeaveAStaticFunctionOfTheirNameInNoDoubt`, which fails without the fix.

**Cost.** None.

Topic: Importing
