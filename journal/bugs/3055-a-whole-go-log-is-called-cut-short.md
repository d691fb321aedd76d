# 3055. A whole Go log was called cut short

Found by a model that tested the unchanged program from outside. It was published, and the import exited with 1.

**Cause.** The goroutine quoted in the panic's message ended the report, and the true one seemed to have no heading.

**Fix.** One goroutine that follows a stack from `debug.Stack` belongs to that report.

**Test.** `TestAPanicThatIsRaisedAgainIsNamedByItsFirstStack`.

Topic: Importing
