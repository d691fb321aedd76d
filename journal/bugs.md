# Bugs, by status and area

An entry is open while [the table of open bugs](measurements/open-bugs.md) links to it. That table also has the few that have no entry. A closed one was fixed, went with the rule that it was in, or is now a limit that the manual states.
A model sorted the older entries into areas, by their words and titles.

<!-- `go run ./journal/index` writes the rest. -->
