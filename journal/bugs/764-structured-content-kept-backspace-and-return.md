# 764. MCP's structured content kept backspace, form feed and carriage return

**Found by** a model that tested the clients. Once a host had decoded a `search`, these three stood raw in another agent's body, and could overwrite what the host printed.

**Cause.** `spellOut` turned only escapes of the `\u` form into text, and JSON has short forms for these.

**Fix.** They are spelt out as `\u0008`, `\u000c` and `\u000d`, the form that the guard on evidence already knows. Line feeds and tabs stay.

**Test.** `TestEveryControlCharacterButALineBreakAndATabIsSpeltOut` failed on the three without the fix.

**Cost.** A body with Windows line ends shows `\u000d` at each in the structured content.

Topic: The API, clients and the page
