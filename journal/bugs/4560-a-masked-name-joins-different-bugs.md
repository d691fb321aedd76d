# 4560. A masked SARIF name joined different bugs

Found by a model that tested from outside, before any release had it. `arn:...:secret:billing` and `arn:...:secret:mail` both became `...:secret:***`, and were one finding of count 2. So were two Maven artifacts, and two Objective-C methods.

**Cause.** The fix of [4097](4097-passwords-with-no-equals-sign.md) took any colon after "secret", "token" or "key" for a label's, and left nothing of what it hid.

**Fix.** Resource names, coordinates, versions, selectors, typed parameters and empty defaults stay as they are, so they keep de97a1f's subjects. No such list is whole. So where only a word of the name suggests a secret, a hash of the name follows the mask, and a wrong guess joins nothing.

**What was weighed.** A word boundary before the label mends `jsonwebtoken:` alone. Masking only where the rule speaks of a secret publishes `ENV DB_PASSWORD=X` from any linter of Dockerfiles. A hash of every value would give a password to whoever can guess it.

**Tests.** `TestAPlainNameWithASecretsWordKeepsItsSubject` and `TestAValueThatMayBeNoSecretIsHiddenAndStillPartsBugs`.

**Cost.** A weak key can be guessed from its hash. `login(password: plum)` shows, since `plum` reads as a type. Names that differ only in a password, or in a value of a result about secrets, are still one finding.

Topic: Importing
