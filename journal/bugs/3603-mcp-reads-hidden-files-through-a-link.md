# 3603. MCP read and wrote hidden files through a link

Found by a model that tested the unchanged program from outside. A checkout's links led it to publish `.env` and write into `.git/hooks`.

**Cause.** It judged a path as it was spelt, and then followed links.

**Fix.** It follows each link itself, within the folder, judges every step, and opens the result. Refusing all links would have broken a harmless `latest.log`. `filepath.EvalSymlinks` would have looked outside the folder, and its errors would tell what is there. A local process that swaps a link between the check and the open is not guarded against: it can read the file itself.

**Test.** `TestALinkLeadsToNothingHidden`, which fails if links are not followed.

Topic: The API, clients and the page
