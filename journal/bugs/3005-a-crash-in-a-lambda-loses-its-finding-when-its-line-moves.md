# 3005. A crash in a lambda loses its finding when its line moves

Found by a model that tested from outside. A crash in or beneath a C++ lambda that a library calls becomes another finding when a line is added above
it.

**Steps:** import a real log of a crash beneath a std::thread's lambda. Import the log of the same program with one more line at the top of its file.

**Right:** one subject, or a manual that names the exception. The subjects end in `operator():39` and `operator():40`. So two agents a commit apart
never make a count of 2, and a regression misses its resolved finding. std::function, std::sort and thread pools all do this.

**Promise:** "So a crash keeps its finding when its line moves" (docs/import.md). Only journal/bugs/449 has the exception.

**Cause:** internal/tools/importer/crashlog/scope.go, sharedName, adds the line.

## Two histories

A program gives two lambdas, `a` at line 4 and `b` at line 5, to `std::function`. The lab holds a crash in `a`. Then comes a log of a crash at line 5.

| History | Right answer |
| --- | --- |
| `b` crashed. | Two findings |
| The two lines changed places, and `a` crashed again. | One finding |

We built both with gcc and with clang, under AddressSanitizer. With the process id, the build's id and the random parts of addresses masked, each compiler's two logs were equal, in all 52 lines.

| Name for the lambda | Why it fails |
| --- | --- |
| `operator()` alone | All lambdas of a file that a library calls are one finding, which invents witnesses. |
| With its maker, from the library's frame | gcc prints `main(int, char**)::<lambda()>` for both. |
| clang's `$_1` | It outlasts an added line, but not an added lambda. gcc has no such number, so every such crash would split by compiler. |

A split loses a witness and a join invents one, so the line stays. `echomem same` joins the two findings. The manual has it as a limit.

Topic: Importing
