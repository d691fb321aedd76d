# 232: A secret was published although its rule said that it finds passwords

**Found by** a model that tested the importers.

**How it showed.** "Found Zq81xKw0 in the source" was published whole if the rule spoke of passwords only in its `fullDescription`, or shared its id
with a harmless rule that came first.

**Cause.** Only the name, short description and tags were read, and the answer was cached by id.

**Fix.** The cache is keyed by the rule itself. The full description, the `cwe` and `category` properties, a relationship to CWE-259, 321 or 798 and
the names of well-known secret scanners count too. A rule's help counts only for a phrase such as "hard-coded API key", because long help names keys
and passwords in passing.

**Test.** `TestEveryWayInWhichARuleSpeaksOfSecrets`. Without the fix the body was `Found Zq81xK`.

**Cost.** More messages may be masked. On the public reports of nine tools and the project's own 14 scans, no request changed.

Topic: The API, clients and the page
