# What makes two SARIF results one finding

## The problem

Two errors are possible. Splitting one result in two loses corroboration; joining two results invents it. The second is the worse,
because the lab escalates on the count.

The first design (ce04e33) made the finding the tool, rule, first location and message, to the byte. Real scanners' reports broke it both
ways. Two services with a `Dockerfile` corroborated each other. One bug split by checkout, by a path or a rewording in the message, by the
tool's letter case, and by gcc's dialect. Forty agents that imported one file counted 40.

| The first design's guess | What was wrong with it |
| --- | --- |
| The manual can tell users to add `--rebase =name` when a lab scans several projects. | The default gave a false count, silently. Now a report with no project is refused. |
| The end of a region adds nothing. | Nested expressions and blocks share a start. |
| No tutorial report has a fingerprint, so they matter little. | Tutorials are not tools. clang, Semgrep, Flawfinder and Grype all write them. |
| A report's hash would change with CRLF, so copies cannot be told. | Hash the parsed content and not the bytes. |
| A base with no value is always the same tree. | Not when a run has two. |

## What real tools do

Seven were run on one small program in two checkouts; their reports are in `internal/tools/importer/testdata`. Each gave the same subjects in
both checkouts and none in common under two projects: 18 findings in all. Eleven public reports were read as well.

| Tool | Names its project | Paths | Same bytes in two checkouts |
| --- | --- | --- | --- |
| gcc 14 | No | Relative to a base `PWD`. The tool is `GNU C17` or `GNU C11` by `-std`. | No |
| clang 22, Ruff, ESLint | No | Absolute, with no base | No |
| Bandit | No | Relative | No: it writes the time |
| Cppcheck, gosec | No | Relative; gosec's start at the folder that it was given | Yes |

So `--project` is the usual case, and `--run` is needed. Two public Trivy reports of different services are also equal to the byte.

| Fingerprint | Evidence | Used |
| --- | --- | --- |
| `clang/issueHash/v1` | Run here: equal in two checkouts, and after two lines were added above. Also equal for two double frees in one function whose lines read alike. | Yes |
| Flawfinder's `contextHash/v1` | DefectDojo's sample report has one value at lines 1051 and 1059 of one file. | Yes |
| Semgrep's `matchBasedId/v1` | Many projects' tests record that it is the text `requires login` on every result, without an account. Not run here. | Unless it is that |
| Grype's `primaryLocationLineHash` | Its source hashes the package's path as scanned, and the image's name. | No |
| `primaryLocationLineHash` elsewhere | By its name and use, a hash of the line. Not run here. | Yes |
| Other `partialFingerprints` | Public code puts such things as a line number or a path in them. | No |

The wrong guess was that a fingerprint is either good or bad. clang's and Flawfinder's follow a moved line, which is what is wanted, and
also collide. An agent with a Semgrep account and one without still split; refusing its fingerprint would split every moved line instead.

## Options

| Question | Options | Choice and reason |
| --- | --- | --- |
| Colliding fingerprints | A list of tools to distrust; the order of occurrence; add the position where one run has a collision | The last. It needs no list, and order would hand one bug's count to the next when the first is fixed. The same step parts one CVE in two packages, and Cppcheck's results whose first location is the shared `free`. The price: a result is renamed when its twin appears or goes. Twins then split when their lines moved, so 39e457d writes the position as an order with the total, such as `2/3`. That handed a count on if one twin was fixed and another added, and was [replaced](#twins-that-swap). |
| The position of a CVE | Keep; drop | Drop. In the public reports Trivy and Grype say line 1 and OSV-Scanner says nothing, so leaving out the tool alone would not have made them meet. Grype's rule is `CVE-...-package`, which is cut to the id. |
| An image's tag | Keep; drop | Drop, as a commit is. Tags are often commit hashes, and every build would start at 1. An archive's name or an image id is no project: every job has an `image.tar`. |
| `automationDetails.id` as the project | Yes; no | No. It is a category, such as `nightly/`, that many projects share. |
| Which base is the root | Always the outermost; the only one that results use; by name | By name, else the only absolute one. "The only one used" depends on which bugs were found that day. Other bases keep their names in the path. |
| `..` | Collapse; keep | Keep, as the specification says, except at the start of a path under an absolute base. That is a compiler in a build folder, and without `--root` it is refused. |
| A path under no root | Refuse the result; refuse the report | The report. A wrong flag is then fixed before anything is signed. |
| `at` | The run's end time; now | Now. Many reports have no time, and a scanner's fast clock would get every result refused. |
| The run's hash | The bytes; the subjects alone; the whole run in canonical JSON | The last. With subjects alone, two honest scans would count 1. Varying the files showed that RFC 8785 is not enough: text in NFD and a time in another zone changed the hash, so both are normalised. |

## Secrets

Nothing in SARIF marks the value. Dropping the whole message would be safe, but "key" and "token" are common words in lint, and the analyst
loses the variable's name. So the mask takes everything that may be a value, and keeps prose. It masks too much: Ruff's "assigned to: "password""
loses the name. A quote runs to the last such mark, because Bandit does not escape a quote inside a password.

## Speed

Generated reports of 100,000 results (83 to 88 MB) were imported into one node, three times alternately, on a machine that others were using.

The first version hashed a run by reformatting it as RFC 8785, in a second pass beside the parser. It took 4.6 to 5.3 s against 9f18561's 5.2 to 6.0
with few results about secrets, and 6.1 to 6.2 against 5.5 to 6.1 with all. But it used 5 to 20% more CPU, and 619 MB against 377. Its first mask was all
regular expressions, and took a dry run of the second report from 3 s to 8.5 s. Scanning for quotes and plain words without them made that 3.7 s.

Two more steps followed, on other generated reports. The figures are the command's own, without the node's.

| Step | Secrets | CPU, s | 9f18561's | Time, s | 9f18561's | MB | 9f18561's |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before; dry run, twice | Few | 2.4 to 2.5 | 1.9 to 2.1 | 1.5 to 1.7 | 1.5 to 1.7 | 554 to 703 | 267 to 268 |
| | All | 2.9 to 3.2 | 1.6 | 2.1 to 2.2 | 1.4 | 688 to 690 | 360 to 361 |
| Hash in one walk of the tokens, and free results as they are read (0d2f013) | Few | 3.7 to 4.3 | 3.4 to 4.1 | 2.5 to 3.3 | 2.9 to 3.6 | 317 to 321 | 267 to 360 |
| | All | 4.3 to 4.4 | 3.8 to 4.5 | 2.9 to 3.0 | 3.1 to 3.5 | 324 to 325 | 270 to 272 |
| The client pins a time without decoding, and reads replies with the faster library | Few | 2.7 to 3.1 | 3.4 to 3.7 | 2.2 to 2.7 | 2.8 to 3.4 | 317 to 320 | 267 to 360 |
| | All | 3.1 to 3.2 | 3.4 to 3.6 | 2.4 to 2.8 | 3.0 to 3.3 | 322 to 326 | 360 to 362 |

The wrong guess was that the report's reader was the whole cost. After the first step a dry run was level with 9f18561's, and a real import
still was not. A profile put 47% of it in the client, which decoded each request into a map to add one member, and encoded it again.
`BenchmarkSARIF` times the reading alone.

## Two real scanners

Flawfinder 2.0.19 and Trivy (secrets and Dockerfile checks, with no database) scanned two checkouts of a small tree, one with a line added.
Trivy's six results met. Two of Flawfinder's four met. The other two are equal lines with one fingerprint, which were parted by position and so
split when they moved. With an absolute path Flawfinder's report needs `--root`, and says so. Trivy's token was masked, and so
were the word `GitHub` and a link. Semgrep was not to be had, and Grype needs its database, so only its public sample was read.

That split was a wrong count, so a fingerprint's twins are now parted by their order and their total, as `1/2` and `2/2`. The total answers the
objection to order alone: when one is fixed the rest are renamed, and none inherits its count. What is left is one twin fixed and another added
between two scans, which no report can tell from a move. This is held by a test on made-up reports; Flawfinder was not run again.

## Twins that swap

That remainder was a false count, so it was taken up again. A test gives eight histories of two scans, and knows which bug is which. On the code with `1/2` it failed in
six of them, and it showed two more ways to the same fault. CodeQL's `primaryLocationLineHash` ends in `:N` and Semgrep's `matchBasedId/v1` in `_N`, where N is the order of
occurrence (read in their public sources; neither was run). Those twins looked distinct, and merely fixing the first gave its count to the second. And the twins of one CVE
were parted by their bare lines, which an edit can hand from one to another.

Twins at lines 10 and 20, and later at 20 and 30, may both have moved, or the first was fixed and a third added. The two reports are equal, so no rule is right for both.

| A twin's name | Follows a move | Can pass to another bug |
| --- | --- | --- |
| Its position | No | Yes: a move puts it on the other's old line |
| Its order and the total | Yes | Whenever one is fixed and one added |
| Its order and the gaps between twins (not built) | If all move alike | If the new gaps equal the old, as above. On neighbouring lines that is likely. |
| **Its position and a hash of all their positions** | No | Only if every twin's position is as before, and then the report equals that of an unchanged tree |

We chose the last, because a false count is the worse error, and it is the only rule that errs just where every rule that joins two checkouts must. The price is that of any
tool without fingerprints: Flawfinder's two equal lines split again when they move. To keep what the report does tell, the function's name is now tried before the position.
A hash of the snippet around a twin would part more of them. It was left out: it depends on the scanner's flags, and may be a hash of a secret.

Flawfinder 2.0.19 was run on three trees of one file with three functions. Two checkouts with an unsafe copy in the first two functions met, before and after the change. A tree with it in
the last two had taken over both findings, and now shares none.

A lone fingerprint has the same doubt, since its line may be deleted and an equal one written elsewhere in the file. There we take the tool's word.

## Where the specification and real files part

- It says that literal braces are doubled in every message, and that `{n}` is always a placeholder. Tools quote code without
  escaping it. Doubled braces are always undone, and a placeholder without a value is left alone only in inline text that has no
  arguments. Elsewhere it is an error, because a half-filled template would join different results.
- It says that a rule's id takes no part in the lookup. Many tools give only the id, so it is the last resort.
- It defines the suppression statuses but not how several combine, and the tutorial's own sample disagrees with itself: a result with
  one suppression under review is described as visible, and one with that and a rejected one as hidden. The rule here is that some
  suppression must be accepted or have no status. It imports 4 of that sample's 9 results, where the sample's text says 3.

## What went wrong in the first design

- Bases were first resolved as URI references, so that `/etc/a` replaced the base's path. A test showed that to work for one base and
  not for a chain. Bases are now joined by plain concatenation.
- The format was first told from the first member alone. Reports saved with a comment or a Markdown fence on top were then read as
  JSON Lines and gave 97 and 98 errors, and an empty `.sarif` passed as no claims. The file's name now decides first.

## Reading the whole report

A run may list its rules and artifacts after its results, so one streaming pass cannot resolve them, and a pipe allows no second.
The report is parsed whole, up to 1 GiB. That also means that a truncated report publishes nothing.

Topic: Importers, agents and the page
