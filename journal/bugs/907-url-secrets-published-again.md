# 907. Secrets in URLs were published again

**Found by** a model that read the fix for [890](890-xpath-is-masked-as-a-password.md), which caused it. With escaped slashes, a user such as `élise`, `<user>` or `#{user}` kept its password, and the host `${HOST}` kept its webhook's token. With no scheme, so did `//ann@corp.example:PASSWORD@db` and `//ann:PASSWORD@10.0.0.${N}`.

**Cause.** That fix listed what a URL may look like, and published all else.

**Fix.** The rule is turned round: all that [809](809-password-in-an-escaped-url.md) masked is masked, and so is a user alone, except four narrow forms. Three are an XPath's predicate, a label with a version, and an `@` in the next quoted string. The fourth is a regular expression that has nothing to mask once its own marks are left out.

**Test.** `TestAnOddUserOrHostHidesNoSecret` has the six forms, and fails without the fix.
Of 20,000 generated URLs with odd users, hosts and passwords, 2,868 kept their secret before the fix for 890, 10,454 with it, and 2,418 do now. None that it masked is published. 36 that were masked before it are:

| Count | Form | Why |
|---|---|---|
| 33 | `{"u":"//host?TOKEN","m":"b@c.example"}` | The query of a URL with no scheme. It was masked only by the fault of 890. |
| 2 | `//ann:PASSWORD@127.1` | It has the very form of `//third_party:zlib@1.2`. |
| 1 | `https?:\/\/ann:PASSWORD \/@host` | The password holds a space and a slash. It was masked only because `?` was read as a query. |

**What would not work.** Taking each `?` after `]` for a pattern's mark published `https:\/\/[host]?TOKEN`.

**Cost.** More text that reads both ways is masked, such as `//lib:zlib@1`, `//zlib@1.2` and a pattern with `(a|b)?c`. A subject that holds such text changes.

**What was left**. A secret that has one of the four forms, or a password with a space and a slash. With no scheme: a password with a slash or a space, a token in the path or under a harmless name in the query, and a URL that follows a mark such as `|`.

**Closed** with 809, by [publishing only what is listed](../design/publishing-only-what-is-listed.md).

Topic: The API, clients and the page
