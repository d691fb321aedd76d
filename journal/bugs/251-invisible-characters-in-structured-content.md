# 251: Invisible characters reached a model through MCP's structured content

**Found by** a model that tested the clients.

**How it showed.** A result's `structuredContent`, once decoded, held tag characters and U+202E raw. A host that encodes it again for its model passes on a sentence that no person sees.

**Cause.** The characters were escaped in the JSON, which protects the text block, since that is shown as it is. Structured content is decoded first.

**Fix.** In structured content the escape is a part of the string. The text block still decodes to the exact text.

That alone opened a hole in the guard: a URI that was copied as shown no longer equalled its original, and the test got `Count 2`. So the guard compares such a URI with the others as they are shown.

| Other way | Why not |
| --- | --- |
| Give no structured content | The tools declare output schemas, and programs read it. |
| Remove the characters | A reader could not tell that something was hidden. |
| Spell them out in the text block too | No part of a result would have the exact text. |

**Test.** `TestMCPSpellsOutHiddenCharactersInStructuredContent`. Without the fix it printed `a host would show`, with the raw characters.

**Cost.** A program that reads structured content gets `\ufe0f` as text after an emoji, and likewise for joiners. The guard reads all of a finding's evidence for a URI with such an escape, and does not match it with a withheld claim's.

Topic: The API, clients and the page
