# 1321. Bearer tokens and cookies were published

> Superseded in part by [Where its bug is in doubt, a crash's name splits](../design/in-doubt-a-name-splits.md).

Found by a model, which planted a secret in 32 messages of a real report.

**How it showed.** `Authorization: Bearer X`, `Cookie: sid=X`, `ENV DB_PASS=X` and `JWT X is not verified` were published whole, if the rule did not speak of a secret either. Web scanners and image checkers quote such lines.

**Cause.** Values are hidden only where some word names a secret, and the list had none of HTTP's.

**Fix.** It gains bearer, cookie, JWT, session id, entropy, `Authorization:`, and names that end in `_PASS` or `_AUTH` before a value. 13 of the 32 showed, and now 5 do. No message, subject or run of 19 real reports changed.
`TestSecretsAreMasked` holds it.

Passwords in commands such as `curl -u` and `mysql -p`, and random words in any message, were masked later (3622).

**A secret in a host's name** still went into the subject and the evidence, as in `https://q7d2m9x4k1z8w5t3.hooks.example`. A hash now stands for such a label, so hosts stay apart, and `--site` shows it (`TestADrawnLabelOfAHostIsNotPublished`).
Those subjects change, for a CDN's random host too. Copies of stored reports go to the former subject, as in [4245](4245-a-copy-of-a-renamed-go-panic-counts-anew.md).

**What is left** has two histories with equal bytes.

| The report says | One history | The other |
| --- | --- | --- |
| `Tried admin with marzipanotter` | That is a password. | It is a tool's name. |
| The file is `dist/q7d2m9x4k1z8w5t3.js` | The name is a secret. | It is a bundler's hash, which the reader needs to find the file. |

A list of English words would hide most names from code, and still pass `otter`. Only publishing no message is safe, which is `--no-messages`.

## A further attempt

By another model. Only the words of a rule's own template could be published, with its arguments masked. But a message may be finished text with no template, as in this bug's case, and in others the arguments are the names that a reader needs.
A word that occurs only once in a report could be masked. But that is true of the tool's name in the other history too. These were reasoned, and both stand.

Topic: The API, clients and the page
