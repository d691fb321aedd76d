# 11702, 11703, 11704 and 11706. Commands pass over copies, and over what stays open

A model testing real processes found it. `resolve --subject` skipped a crash that had only copies (11702), and did not say that a bug stayed open (11704). Repeating a resolve that had been retracted printed "stored" and closed nothing (11703). `explain` listed copies as witnesses, with no mark (11706).

**Cause.** The first asked only for findings with a witness. The others did not print what the node knew.

**Fix.** `resolve --subject` takes findings with copies, and warns of each that is still open. A resolve that is withdrawn fails. `explain` marks a copy.

**Cost.** One more read for each verdict.

**Test.** The script `resolve-effect`.

Topic: The API, clients and the page
