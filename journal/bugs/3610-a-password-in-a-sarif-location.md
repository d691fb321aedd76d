# 3610. A password in a SARIF location went into the subject

Found by a model that tested the unchanged program from outside. `ENV DB_PASSWORD=X` stayed visible under `--no-messages` and after `withhold`.

**Cause.** Only addresses were masked in a logical name.

**Fix.** If the result or the name speaks of a secret, a name with a value in it is masked as a message is. Masking every such name was not chosen: it would rename the findings of `Db.setPassword(String)`, and split them from earlier imports. No hash stands for the value, since a password can be guessed from one.

**Test.** `TestALogicalNameBringsNoSecretIntoASubject`, which fails without the mask.

Topic: Importing
