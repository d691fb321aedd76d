# 3621. MCP attached any file by default

Found by a model that tested the unchanged program from outside. It was known as K19. Started in the folder that holds `lab/`, MCP published the authority's key, and an agent on another node enrolled an origin with it.

**Cause.** `--files` was `.` by default, and the node knew no key when it saw one.

**Fix.** Without `--files` no tool touches a file, and its refusal names the flag. That breaks hosts that relied on the default. [The guard](../design/guarding-every-field.md) also refuses the lab's keys, from any client.

**Test.** `TestWithNoFolderNoFileIsTouched`, which fails without the refusal, and `TestNoKindOfSecretIsPublishedInAnyField`.

Topic: The API, clients and the page
