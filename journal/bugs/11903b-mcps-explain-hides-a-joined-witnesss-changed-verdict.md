# 11903b. MCP's `explain` does not say that a witness of a joined bug has changed its verdict under another member's subject

A model found this on real processes. It is open. [Its case](../../test/open/11903b-mcps-explain-hides-a-joined-witnesss-changed-verdict.py) is expected to fail.

Ann sees crash B, and later calls it harmless. Bob sees crash A, and a curator joins the two. MCP's `explain` of A counts Ann as a witness of the bug, and does not say that she has changed her verdict.
The command and the page both do.

**Promise:** the tool's own schema: `changed` has the "witnesses that have since given the subject an unrelated verdict". Every member of a joined bug should tell the same.

**Cause:** internal/tools/mcp/explain.go shows the explanation's own `changed`, and not `joined.changed`.
With CONTROL the model asks about B.

Topic: The API, clients and the page
