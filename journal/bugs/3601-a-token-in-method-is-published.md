# 3601. A token in `method` was published

Found by a model that tested the unchanged program from outside. Another node showed the operator's token in lower case, and `withhold` did not hide it.

**Cause.** The guard had a list of fields, and `method` came later.

**Fix.** [The guard](../design/guarding-every-field.md) goes by the claim's type, and ignores letter case.

**Test.** `TestNoKindOfSecretIsPublishedInAnyField`.

Topic: The API, clients and the page
