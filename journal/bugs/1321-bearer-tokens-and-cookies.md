# 1321. Bearer tokens and cookies were published

Found by a model, which planted a secret in 32 messages of a real report.

**How it showed.** `Authorization: Bearer X`, `Cookie: sid=X`, `ENV DB_PASS=X` and `JWT X is not verified` were published whole, if the rule did not speak of a secret either. Web scanners and image checkers quote such lines.

**Cause.** Values are hidden only where some word names a secret, and the list had none of HTTP's.

**Fix.** It gains bearer, cookie, JWT, session id, entropy, `Authorization:`, and names that end in `_PASS` or `_AUTH` before a value. 13 of the 32 showed, and now 5 do. No message, subject or run of 19 real reports changed.
`TestSecretsAreMasked` holds it.

**What is left.** A value that nothing calls a secret, as in `curl -u admin:X`, `mysql -pX` or a host's name. Hiding every odd word would take hashes and the names in code from all messages. `--no-messages` is the remedy.
