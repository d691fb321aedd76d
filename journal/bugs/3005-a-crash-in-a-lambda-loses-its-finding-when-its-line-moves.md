# 3005. A crash in a lambda loses its finding when its line moves

Found by a model that tested from outside. A crash in or beneath a C++ lambda that a library calls becomes another finding when a line is added above
it.

**Steps:** import a real log of a crash beneath a std::thread's lambda. Import the log of the same program with one more line at the top of its file.

**Right:** one subject, or a manual that names the exception. The subjects end in `operator():39` and `operator():40`. So two agents a commit apart
never make a count of 2, and a regression misses its resolved finding. std::function, std::sort and thread pools all do this.

**Promise:** "So a crash keeps its finding when its line moves" (docs/import.md). Only journal/bugs/449 has the exception.

**Cause:** internal/tools/importer/crashlog/scope.go, sharedName, adds the line.

**Not fixed yet.** Left to try: name the lambda without its line, without joining two lambdas of one function.

Its case is `test/open/3005-a-crash-in-a-lambda-loses-its-finding-when-its-line-moves.py`.
