# 3568. An import on a runner calls a hiccup bad input

Found by a model that tested from outside. On an ephemeral node, a hiccup of the permanent ones makes `import` end with 1, as for bad input, and MCP
say that nothing was published.

**Steps:** cut an ephemeral node off for 4 s. Meanwhile import a good line there, and call MCP's `report`.

**Right:** each is tried again and succeeds, as `observe` does, or says to try again: the import with exit code 3.

**Promise:** exit code 3 is for a node that "is away, busy, full or catching up", and 1 for refused input (docs/reference/commands.md). `unkept`:
"Send it again." (docs/reference/api.md)

**Cause:** Item.conclude in internal/tools/importer/requests.go keeps only the text of an item's problem, so a 503 or 507 of one item counts as a bad
line. The claims are in fact held, and count once the link is back.

**Fix:** items that are `unkept` are sent again for 15 s, and then stop the import with 3. Any other passing refusal is of its item alone, and the
code is 3 if all refusals are of that kind. The first fix sent those again too, and bred [5093](5093-a-line-that-is-put-off-escapes-a-retraction.md) and
[5094](5094-one-line-stalls-an-import-for-a-whole-split.md).

**Test:** `TestAnItemThatIsRefusedForNowIsNoBadInput`.

Topic: Importing
