# 3622. An import published passwords in command lines

Found by a model that tested the unchanged program from outside. It is the rest of [1321](1321-bearer-tokens-and-cookies.md): `curl -u admin:X`, `mysql -pX`, and a key in a host's name.

**Cause.** A message was masked only if it spoke of a secret.

**Fix.** Every message loses the passwords of common commands, and each word of 12 characters or more that looks drawn by a machine. That also masks a commit's hash. No message of 19 real reports changed. Publishing no message by default would close the kind, but takes from triage what it reads first.

A secret that reads as an ordinary word still shows, as does one in the host or path that a subject names.

**Test.** `TestASecretThatNothingNamesIsMasked`, which fails without the mask.

Topic: Importing
