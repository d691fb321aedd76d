# 5097. A fast resolve hides a conclusion

Found by a model that tried to break this release's fixes. `exploitable` is resolved by a fast clock. A new crash is then `reported`, and `exploitable` is derived from it, and stays closed.

**Cause.** A conclusion is as late as its root, and a root gets an [`after_resolve`](../design/dating-by-what-was-heard.md#runs-and-builds) only for a resolve of its own group.

**Not fixed yet.** Left to try: give a derivation one, if its node had the resolve before it had the root. That needs a rule of the count, and a walk at signing.

Its case is `test/open/5097-a-fast-resolve-hides-a-conclusion.py`.
