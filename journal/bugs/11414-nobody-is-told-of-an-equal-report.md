# 11407, 11409 and 11414. Nobody is told of an equal report

A model testing real processes found it. Through a guest, `import --mine` succeeded for another agent's report (11414). On a node that was cut off, MCP's `report` gave no warning at all (11409). A piped report turned an equal one into a copy, and both imports succeeded (11407).

**Cause.** The import went only by `stands` in the reply to its publish. That is absent while a node catches up, and says nothing of other claims.

**Fix.** Where `stands` is absent, the import reads its claims back. A node that is behind is believed only if it says that they are copies, and otherwise the import warns that it cannot tell, as `report` now does too, with the coverage. A piped report that has displaced another fails, and says what the other agent must do.

Dating the piped report after the other was rejected: an agent that imports the pipe's log from a shared folder would then become a witness. An import that cannot tell still exits with 0, since a node that is cut off must take reports.

**Cost.** One or two more reads for each finding on a node that is catching up.

**Test.** `TestAnothersReportIsDismissedWhereAPublishCannotTell`, `TestMCPsReportWarnsOnANodeThatIsCutOff` and `TestAPipedReportThatDisplacesAnEqualOneSaysSo`.

Topic: Importing
