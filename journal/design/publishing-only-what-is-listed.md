# Publishing only what is listed

**The problem.** The importer published all of an address but what looked secret. [231](../bugs/231-passwords-in-urls.md), [809](../bugs/809-password-in-an-escaped-url.md), 890, 907 and 909 each added a pattern, and two of those fixes published other secrets.
`/in/sesame` is the same bytes whether it is a page or a token, so no further pattern could end that. Of 20,000 generated addresses, 1a5a7f9 published the secret of 9,992 in a message and 6,513 in a location. Now it is none.

**The rule.** A word of a message with a mark of an address is hidden, unless it has a listed form. Of a URL those are the scheme, the host, and the path on a site that the user or a built-in list calls public.
A location has a hash in place of what is hidden. `--no-messages` is for scanners that write secrets as prose.

| Choice | Taken | Why not the other |
| --- | --- | --- |
| A query on a listed site | Never shown | The prototype's plan kept plain values, and so kept the guess: `?x=quince` is plain. |
| What tells two queries apart | A hash of the names | With no hash, injections into `?id=` and `?name=` join. With the values, a session's id parts one bug by scan, and a weak password can be found. `?page=a` does join `?page=b`. |
| A host after a password | Shown only if no later `@` could end the password | The prototype hid it always, and `postgres://***@db` is most of what the reader needs. |
| Text from `//` to the line's last `@` | Hidden, unless a plain domain follows the slashes | Always hiding it took the prose between an advisory's link and `left@1.2.3`. |
| `lodash@4.17.20`, `&buf`, `#include` | Listed | Scanners of packages write little else. A version has three numbers, so `sa/pw@10.0.0.1` is none. |
| A logical location | Hashed only with `//`, a parameter, or `:` before `@` | The prototype hid any with a slash, which joins all functions of Go and Java. |

**What it costs.** In 33 reports of real tools and tutorials, no subject or run changed. Messages in six lost words, such as `crypto/md5`, `usr/bin/passwd` and `pull/build`. None of them is a web scanner's: those subjects all change without `--site`.

## Rules that hid each other's signs (914)

The old passes ran in turn, each on the last one's output. `Weak password in https://ann:ab quince x@db` became `Weak password in *** quince ***`: the first pass hid the start of the URL, and the second saw none.
The prototype kept that order. Turning it round would lose the label in `conf/password=ab quince` instead. So every rule now marks bytes of the message as it came, and the marks are joined (`redaction.go`).

## Time (915)

| A message of 1 MB | 1a5a7f9 | Now |
| --- | --- | --- |
| `//a:1;sig=b@c ` over and over | 36 s | 0.05 s |
| `//:;p=@ ` over and over | Over 60 s | 0.06 s |
| Prose about a password, with 20,000 arguments | 30 s | 0.1 s |
| Prose about a token, full of quotes | 1.1 s | 1.2 s |

By our reading of the code, the first two copied the rest of the message at each match. The third searched it once for each argument; past 64 million bytes of such searching the whole message is now hidden.
`BenchmarkLongMessage` shows the same speed at 16 KiB and 1 MiB: 45 MB/s or more for addresses, and 1.2 MB/s for the patterns about secrets.

A dry run of 200,000 results (50 MB, a quarter with URLs) took 5.2, 6.0 and 5.5 s on two cores of a busy machine, against 7.6, 7.6 and 7.9 s.

## The guesses that stay

We meant to delete all of the old patterns. But a report's run is a hash of its locations as they were masked. With the new spelling, one URL anywhere in a report would give all its results another run, and each copy of an old report would be a second witness.
A node cannot help, since the importer could not say which run to ask for. So `runplace.go` keeps the patterns for well-formed URLs, to spell the hash and nothing else.

For 5,000 generated well-formed URLs, as a target, a file and a logical location, every run is 1a5a7f9's. We left out the patterns for escaped slashes, missing schemes and spaces in passwords. Of 5,000 deliberately broken addresses, 261 as a target and 1,093 as a logical location
now give another run, so the copy of such a report counts once more. No report of a real tool that we have holds one.

## Tests

`FuzzSecretInAnAddress` puts a secret, with any text around it, in each part of an address and each part of a result. Its first run failed: a request's target with no scheme, `//host/in/TOKEN`, was shown whole. After that fix 238,000 cases passed.
`TestOnlyWhatIsListedIsPublished`, `TestAnOddAddressHidesNoSecret` and `TestProseAndCodeStay` hold both sides. The tests of the old guesses went with them.

**What no list can do.** A secret in a host's name shows, as does one after a space in a path or a query, and one that is a word of prose. An artifact's URI with no scheme is a file's path.

Topic: Importers, agents and the page
