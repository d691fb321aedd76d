# 4097. Passwords with no `=` still reached a subject

Found by a model that tried to break the fixes of the holes, before any release had them. `ENV DB_PASSWORD X` and `RUN mysql -pX` did, and a continued line hid `-p` in a message.

**Cause.** The fixes of 3610 and 3622 knew fewer forms.

**Fix.** They know these.

**Test.** `TestALogicalNameBringsNoSecretIntoASubject` and `TestASecretThatNothingNamesIsMasked`.

Topic: Importing
