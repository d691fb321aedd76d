# 4090. Masking a name from code joined two bugs

Found by a model that tried to break the fixes of the holes, before any release had them. `Token::operator==` and `Token::operator!=` were one finding of count 2.

**Cause.** The first fix of [3610](3610-a-password-in-a-sarif-location.md) took any `=` or quote for the sign of a value, and masked whole words.

**Fix.** Only values are masked: what follows a label or an assignment, and quoted or jumbled arguments.

**Test.** `TestALogicalNameBringsNoSecretIntoASubject`.

Topic: Importing
