# 467. MCP's guard misses evidence that was read before it was withheld

Found by a model that read the fixes and tried to break them, at 66d836f. A URI that an answer cut short, or that an agent read in a body, passes the guard once its claim is withheld. The copy counts, and the text is public again.

Matching a part of withheld text on the node would let any reader confirm parts of it, which was 246. The MCP server would have to remember what it has shown.

**It is open.** Its case is in `test/open`. No fix has been tried.
