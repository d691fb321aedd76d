# 238: `pass=`, a token in a fragment, and a token as a URL's user were published

**Found by** a model that followed up the first finds in the importers.

**How it showed.** `?pass=X` and `#access_token=X` reached subjects. In `https://X:x-oauth-basic@host` the dummy password was masked and the token
stayed.

**Cause.** That of [231](231-passwords-in-urls.md), which has the fix and its cost. This bug is why the user is masked along with the password, and
why odd values go under any name.

**Test.** `TestNoPartOfAResultHoldsAURLsSecret`. Without the fix: `https://quince:***@git.example/a`.

Topic: The API, clients and the page
