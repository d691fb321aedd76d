# 914. A password was published after a masked word

Found by a model. Its report and case were lost, and only the title is known. So these are our own cases of it, and may not be the ones that it found.

**How it showed.** 1a5a7f9 published `Weak password in https://ann:ab quince x@db` as `Weak password in *** quince ***`, and `Found db1/password quince` as `Found *** quince`.
We first suspected the fix for 909, which masks the rest of a word. Three messages that were built to catch that out were masked.

**Cause.** Each rule read what the last had left, and so missed a sign that this had hidden.

**Fix.** [Every rule reads the message as it came](../design/publishing-only-what-is-listed.md). `TestASecretAfterAMaskedWordIsMasked` has both messages.

Topic: The API, clients and the page
