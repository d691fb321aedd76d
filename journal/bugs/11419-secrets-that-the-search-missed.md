# Secrets that the search missed (11419, 11111, N9)

Models testing real processes found the first two, and a model reading the journal the third.

| Bug | How it showed | Cause |
| --- | --- | --- |
| 11419 | Two lines of `go.sum` before `seed = "…"` got the authority's key published. | Only two strings that look like a key were tried, unless "seed" came after the last `=`. |
| N9 | An escaped or base-64 token passed in a large attachment. | Large files had a search of their own, cut short for speed. |
| 11111 | A token reached the stand-in in a `similar` query or a misspelt request. | Only parsed claims were searched. |

## Fix

`Keyring.SecretIn` is the one search. It tries every string that looks like a key, but for those labelled `h1:` or `sha256-`. It undoes the escapes of JSON and URIs, and decodes any word that may be
base 64, from each of four starts. So a file can go in overlapping pieces, and a data URI needs no rule. It is quick on binary files since it reads only stretches of valid UTF-8.
A passed call's address and raw body are searched before it leaves.

Looking for a label in the whole line was the other choice. Any limit on tries leaves a key behind enough hashes, so there is none.

## Cost

One run each for 32 MiB, on one core of a busy machine:

| File | Seconds |
| --- | --- |
| Random bytes, or a sanitizer's log | 0.3 |
| Chinese text, JSON with escapes, or base 64 | 1.2 to 1.5 |
| Only escapes | 7 |
| Only unlabelled hashes in base 64 | 11 |

A subject takes 0.3 µs, and an address with a commit's hash 1.5. While its node passes calls, a read or a `key` that holds a secret gets 422.

Tests: `TestASecretIsFoundHoweverItIsSpeltAndWhereverItLies`, `TestNoKindOfSecretIsPublishedInAnyField`, `TestALargeFileIsSearchedAsASmallOneIs` and `TestAgentsWorkThroughARefillAndARebuild`.

Topic: The API, clients and the page
