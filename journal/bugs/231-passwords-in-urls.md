# 231: Passwords in ordinary URLs were published

**Found by** a model that tested the importers.

**How it showed.** Another node served the passwords of `smtp://ada@corp.example:X@mail`, `postgres://app:k3/X@db`, `?user[password]=`, `?password1=`,
`?password_confirmation=` and `;password=`. The last four were in subjects.

**Cause.** Two patterns described the secrets that their author had thought of: a user with no `@`, a password with no `/`, and a name that ends in
"password" after `?` or `&`.

**Fix.** `sarif/uri.go` has one rule for messages, locations, web requests, logical locations and projects.

- All of the credentials go, the user too. They end at the last `@` of the authority. If what stands in the host's place is no host, or is doubtful and a host follows a later `@`, they end there.
- A parameter's value runs to the next name, since a password may hold `;`, `&` or `#`. It stays only if it is a plain word or a small number, and its name suggests no secret.
- A location that does not parse is named by a hash.

**What did not work.** Masking every value was weighed. It would join `?page=admin` and `?page=login`, which on many sites are different pages.
Hashing values keeps them apart, but a weak password can be guessed from its hash, and a session id would split one bug by scan. Always cutting at the
last `@` turns `https://cdn.example/pkg@1.2/a.js` into a host `1.2`. The first version missed a password with a space in a message, which the test's
list of marks showed.

**Test.** `TestNoPartOfAResultHoldsAURLsSecret` puts each of over 100 addresses in four places of a result. Without the fix it began with `No TLS to
https://quince@git.example/a`. `TestPlainURLsStay` guards the other side.

**Cost.** A subject whose URL has an odd value changes, and URLs that differ only in such values are one finding. A message no longer shows a URL's
user.

**Tokens in the path.** The first fix left these, as in a webhook's URL, since they look like a commit's hash. A segment that [looks random](241-registry-token-not-masked.md)
now becomes `***` and 32 bits of its hash, unless it is an advisory's id or follows a word such as `commit`. Plain `***` would have joined `/doc/ID` for every id. A hash
is safe here, as it is not for passwords, since the value is drawn at random. `TestATokenInAPathIsMaskedAndStillTellsAddressesApart` got each address back unchanged without it.

**Short tokens.** That rule needed 12 bytes, so `/in/Zq81xKfA93` was published. It was shared with the search for secrets in prose, where a false alarm masks a whole message. In a path
a false alarm costs little, as the hash keeps the address apart. So `mayBeToken` adds two signs. Six or more letters and digits break into three or more words and numbers, of under three bytes on average.
Or eight or more have six consonants in a row.

We measured each rule on 54,407 names of files from Go and Debian, and on 1,000 random tokens of each kind.

| Rule | Names masked | 8, 10 and 16 letters and digits | The same in lower case | 10 lower-case letters |
| --- | --- | --- | --- | --- |
| Before | 0.13% | 0, 0, 98% | 0, 0, 91% | 0% |
| Two pieces that are no word, or the consonants | 0.58% | 78, 88, 99% | 42, 51, 96% | 40% |
| Four short pieces, or the consonants | 0.42% | 83, 95, 99% | 61, 79, 95% | 41% |
| Three pieces of up to three bytes, or the consonants | 1.27% | 96, 96, 99% | 89, 77, 95% | 41% |
| **The same, of under three bytes** | 1.07% | 96, 96, 99% | 89, 77, 95% | 41% |

The fourth took `sha256sum`. A package URL's path is never masked, or `e2fsprogs` would be. Without the fix the same test got five short tokens back unchanged.
More subjects change, and the hash of a token of six or seven bytes gives it away to whoever tries them all.

**Words in a webhook.** A model that checked the argument below found that it ignores what comes before the token. Some webhooks let their owner choose the id, as in `/api/webhook/open-sesame`. So after a host or segment
named `hooks` or `webhook`, all is masked if no part looks like a token, unless the path ends in a file. `TestAWebhooksTokenIsMaskedEvenIfItReadsAsWords` got each address back unchanged without it.
`TestALongTokenInOneCaseIsMaskedThoughItHasFewDigits` and the open case had such a host by chance, and now have a plain one.

That masks pages such as `/webhooks/setup` too, and the hash of a short word can be guessed. Such subjects change. So does the run of a report with one as a location, whose copy then counts once more after the upgrade.

**What was left.** A token that reads as words, in an address that names no webhook. `/in/sesame` is the same bytes whether it is a secret or a page, so only masking every path would hide it. That
would make each web finding unreadable, and the hash of a word hides nothing.

A model that read the rule for webhooks found that it missed an address with a user or a port, since it was matched against all of those at once. It is now matched against the host alone too. The webhook's test got three such addresses back with their tokens before.

**Closed** by [publishing only what is listed](../design/publishing-only-what-is-listed.md), which replaced these rules.

Topic: The API, clients and the page
