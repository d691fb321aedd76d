# 890. An XPath was masked as a password

**Found by** a model that tested the fix for [809](809-password-in-an-escaped-url.md), which caused it. `//xs:element[@name='id']` and `//xs:attribute[@name='id']` became one finding. Bazel labels, compact JSON and regular expressions were damaged in bodies, and `//TOKEN@host` was published.

**Cause.** Anything with a colon between `//` and `@` was a password, and any escaped slashes were a URL's.

**Fix.** Credentials hold no `[` or closing quote, may be a user alone, and are not followed by a version. Slashes are unescaped only between a scheme and a host, or before credentials. These rules published other secrets, and [907](907-url-secrets-published-again.md) replaced them.

**Test.** `TestTextThatOnlyLooksLikeAURLStays` and `TestATokenBeforeAHostIsMaskedWithNoScheme` fail without the fix.

**Cost.** `//TODO:bob@example.com` and `//TODO@bob` have a URL's very form, and are masked. So is a pattern that starts as a real URL does, or whose `?` may start a query, from its first `?`.
With no scheme, a password with an unescaped slash is published, as is a random value under a harmless name in the query. Both were before 809, which stays open.

Topic: The API, clients and the page
