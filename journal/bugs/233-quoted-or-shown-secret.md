# 233: A secret in quotes, or in a snippet, was published

**Found by** a model that tested the importers.

**How it showed.** `u'letmeinnow'` and `N'Sunflowerz'` stayed in messages. So did bare words that the snippet showed in back quotes, after `ENV NAME`,
or in the `contextRegion`.

**Cause.** A quote after any letter but `b` or `r` was an apostrophe. Values were looked for only after `=` or `:` and in two kinds of quotes, in one
of the snippets.

**Fix.** The default is turned round. A quote opens a value unless it reads as a contraction or a possessive. Every word of four or more letters in
any snippet of the result is masked in its message, but for labels such as `DB_PASSWORD`, so no language's syntax has to be known.

**Test.** `TestAValueInAnyQuotesOrSnippetIsMasked`. Without the fix: `Hard-coded credential u'quince' in a call`.

**Cost.** In a message about a secret, a word of prose that the code has too becomes `***`.

Topic: Importing
