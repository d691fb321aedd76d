# 230: A password in `--project` went into every subject

**Found by** a model that tested the importers.

**How it showed.** `--project "$(git remote get-url origin)"` with `https://ci:PASSWORD@git.example/org/png.git` gave subjects that began with the
whole address, if the password had one of `^ | % # / [ ?`. Subjects go to every node and cannot be withheld.

**Cause.** When `url.Parse` failed, `ProjectName` fell back to the text as typed.

**Fix.** The credentials come off before the parser sees the address (see [231](231-passwords-in-urls.md)), and the name is built from the parsed host
and path. An address that still does not parse is refused, by a message that does not quote it.

**What did not work.** Refusing what does not parse is not enough by itself. `https://ci:81/quince@git.example/png` parses well, as the host `ci` with
the port 81 and a path that holds the rest of the password.

**Test.** `TestAProjectNeverHoldsItsPassword` tries 48 passwords in three forms of address. Without the fix the first gave
`https://ci:quince^quince@git.example/org/png.git`.

**Cost.** A `--project` that looks like a URL and is none is now an error.

Topic: Importing
