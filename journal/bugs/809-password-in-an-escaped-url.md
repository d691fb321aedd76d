# 809. A URL kept its password if its slashes were escaped, or it had no scheme

**Found by** a model that tested the clients, with a report that it wrote itself. `https:\/\/deploy:PASSWORD@host` and `//deploy:PASSWORD@host` were published as they came.

**Cause.** A URL was known by `://` alone.

**Fix.** An address with escaped slashes is masked as the plain one is, its parameters and path included. One that starts with `//` loses its user and password.

**Test.** `TestNoPartOfAResultHoldsAURLsSecret`, which fails without the fix, and `TestAURLWithNoSchemeLosesItsPassword`.

**Cost.** Where anything is masked, such an address loses its escapes. A subject that held such a secret changes.

**What was left**. `https://u:ab@c.example/REST@host` is a valid URL of the host `c.example`, so `REST` is published. So is `db://app:12/REST/@db`, which reads as a port and a path.
Both need a password with unescaped marks. We did not try to mask up to the last `@`, since that would take the host from addresses such as `http://web:8080/@scope/pkg`. The case also holds the forms that [907](907-url-secrets-published-again.md) leaves.

**Closed** by [publishing only what is listed](../design/publishing-only-what-is-listed.md), which replaced these rules. `TestAnOddAddressHidesNoSecret` has the forms that were left.

Topic: The API, clients and the page
