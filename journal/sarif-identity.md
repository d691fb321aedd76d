# What makes two SARIF results one finding

## The problem

A result has no verdict, so its finding is its subject and body, to the byte. Two errors are possible. Splitting one result in two
loses corroboration; joining two results invents it. The second is the worse, because the lab escalates on the count.

## Options (chosen in ce04e33)

| Question | Options | Choice and reason |
| --- | --- | --- |
| Identity | The report's `fingerprints`; tool, rule and location | The second. Fingerprints are optional and each tool's own, and an analyst cannot search by them. None of the eight tutorial reports from Microsoft that were tried has one. The price: a result that moves a line is a new finding. |
| Checkout folder | Keep the absolute URI; drop the outermost base; name the repository | Keep it, unless `versionControlProvenance` names the repository or `--rebase` does. Dropping the base joins two checkouts, but also `main.c:1` of two projects. |
| A base with no value | Put its name in the subject; leave it out | Leave it out. `%SRCROOT%`, `SRCROOT` and no base at all mean the same tree in practice. This is the one place where two projects can be joined, and the manual says to use `--rebase =name`. |
| Position | Line; line and column; the whole region | Line and column. Two results on a line are common; the end of a region adds nothing. Column 1 is left out, as the specification makes it the default. |
| Tool version | In the subject; not | Not. An upgrade would reset every count. |
| The report's hash as evidence | Yes; no | No, with regret. It would show two agents importing one file, but a byte-order mark or CRLF would change the claim. |
| `at` | The run's end time; now | Now. Many reports have no time, and a scanner's fast clock would get every result refused. Importing twice then adds messages, though no count. |

## Where the specification and real files part

- It says that literal braces are doubled in every message, and that `{n}` is always a placeholder. Tools quote code without
  escaping it. Doubled braces are always undone, and a placeholder without a value is left alone only in inline text that has no
  arguments. Elsewhere it is an error, because a half-filled template would join different results.
- It says that a rule's id takes no part in the lookup. Many tools give only the id, so it is the last resort.
- It defines the suppression statuses but not how several combine, and the tutorial's own sample disagrees with itself: a result with
  one suppression under review is described as visible, and one with that and a rejected one as hidden. The rule here is that some
  suppression must be accepted or have no status. It imports 4 of that sample's 9 results, where the sample's text says 3.

## What went wrong

- Bases were first resolved as URI references, so that `/etc/a` replaced the base's path. A test showed that to work for one base and
  not for a chain. Bases are now joined by plain concatenation.
- The format was first told from the first member alone. Reports saved with a comment or a Markdown fence on top were then read as
  JSON Lines and gave 97 and 98 errors, and an empty `.sarif` passed as no claims. The file's name now decides first.

## Reading the whole report

A run may list its rules and artifacts after its results, so one streaming pass cannot resolve them, and a pipe allows no second.
The report is parsed whole, up to 1 GiB. That also means that a truncated report publishes nothing.
