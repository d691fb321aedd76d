# 5097. A fast resolve hides a conclusion

Found by a model that tried to break this release's fixes. `exploitable` is resolved by a fast clock. A new crash is then `reported`, and `exploitable` is derived from it, and stays closed.

**Cause.** A conclusion is as late as its root, and a root gets an [`after_resolve`](../design/dating-by-what-was-heard.md#runs-and-builds) only for a resolve of its own group.

**An attempt that failed.** We gave a derivation an `after_resolve` if its node had the resolve by the date of its newest parent, and made a conclusion at least that late. The case held.
But the old log, imported again after the resolve and derived from again, then reopened the fixed bug: its claim is new, though its run is not. That is plain use, so the attempt was not kept.

**Not fixed yet.** Left to try: at signing, walk to the roots and take each run's time from its own finding. The mark must then name its root, or it would outlast that root's retraction, so it needs a new field and a rule of the count.
We did not build the other way, to mark the crash itself for a resolve of any verdict of its subject. A right resolve of `reported` would then not close it before the false date.

**Fixed since:** [a resolve lists what it closes](../design/a-resolve-lists-what-it-closes.md).

Topic: Counting
