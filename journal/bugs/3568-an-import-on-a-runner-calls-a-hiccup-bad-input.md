# 3568. An import on a runner calls a hiccup bad input

Found by a model that tested from outside. On an ephemeral node, a hiccup of the permanent ones makes `import` end with 1, as for bad input, and MCP
say that nothing was published.

**Steps:** cut an ephemeral node off for 4 s. Meanwhile import a good line there, and call MCP's `report`.

**Right:** each is tried again and succeeds, as `observe` does, or says to try again: the import with exit code 3.

**Promise:** exit code 3 is for a node that "is away, busy, full or catching up", and 1 for refused input (docs/reference/commands.md). `unkept`:
"Send it again." (docs/reference/api.md)

**Cause:** Item.conclude in internal/tools/importer/requests.go keeps only the text of an item's problem, so a 503 or 507 of one item counts as a bad
line. The claims are in fact held, and count once the link is back.

**Fix:** items that the node cannot judge now are sent again for 15 s, and then stop the import with 3. A full pool, damage or a slow answer depends
on what the item cites, and a later line may mend it. Such an item is still refused alone, and the code is 3 if all refusals are of that kind.

**Test:** `TestAnItemThatIsRefusedForNowIsNoBadInput`.
