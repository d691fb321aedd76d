# 3602. An attached token was published

Found by a model that tested the unchanged program from outside. An agent attached the script of its run, and another node's agent fetched its token.

**Cause.** The guard read the attachment in base 64.

**Fix.** [The guard](../design/guarding-every-field.md) decodes what it reads.

**Test.** `TestNoKindOfSecretIsPublishedInAnyField`, which fails with no decoding.

Topic: The API, clients and the page
