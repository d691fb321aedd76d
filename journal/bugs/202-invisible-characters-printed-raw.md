# 202: Variation selectors, fillers and joiners were printed raw

**Found by** a model that tested the clients.

**How it showed.** A body of `looks fine` and 48 variation selectors, one for each byte of a sentence, came out raw from MCP's `search`,
`show` and `explain`. A person saw two words, and a model could read the sentence.

**Cause.** `terminal.hidden` knew the categories Cc, Cf, Zl and Zp. Selectors are marks (Mn) and Hangul fillers are letters (Lo). The two
joiners were spared on purpose, for Persian and emoji.

**Fix.** It now has the variation selectors and the other default ignorables, as respelling does. The joiners lost their exception:
two invisible characters are enough for a binary code. Sparing a joiner between two letters was weighed, but that still carries a bit for each letter.

**Test.** `TestNoInvisibleCharacterIsWrittenRaw`. Without the fix all eight of its characters came out as they went in.

**Cost.** On a terminal, an emoji with a selector and Persian with a non-joiner show an escape. JSON decodes to the same text as before.

Topic: The API, clients and the page
